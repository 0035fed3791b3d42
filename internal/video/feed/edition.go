package feed

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	// askLimit is how long a server has to say what it holds.
	askLimit = 5 * time.Second
	// mostListLen is days of segments.
	mostListLen = 16 << 20
)

var (
	firstVariant   = regexp.MustCompile(`(?m)^#EXT-X-STREAM-INF.*\n(?:\s*#.*\n)*\s*(\S+)`)
	soundList      = regexp.MustCompile(`#EXT-X-MEDIA:.*(TYPE=AUDIO.*URI=|URI=.*TYPE=AUDIO)`)
	targetDuration = regexp.MustCompile(`#EXT-X-TARGETDURATION:(\d+)`)
	firstNumber    = regexp.MustCompile(`#EXT-X-MEDIA-SEQUENCE:(\d+)`)
	segmentLength  = regexp.MustCompile(`#EXTINF: *([\d.]*)`)
	playlistType   = regexp.MustCompile(`(?i)mpegurl|dash\+xml`)
	// A playlist of HLS or DASH that may grow.
	mayGrow = regexp.MustCompile(`#EXT-X-TARGETDURATION|\stype=["']dynamic`)
	// A query may have a token that is new each time.
	anyQuery = regexp.MustCompile(`\?\S*`)
)

// awaitNews returns at once, unless the source is over: then it waits until there is something else at its address. To open
// it would be to fetch it all again, and a live playlist that has ended would begin before the part that was broadcast.
func (c Config) awaitNews(ctx context.Context, log *slog.Logger) {
	if c.past == nil || !c.past.whole && !c.past.live {
		return
	}
	if c.Loop && !c.past.live {
		c.past.marks = nil
		return
	}
	played, _ := c.edition(ctx)
	if played == "" {
		return
	}
	log.Info("the input is over, and will be opened again once it changes", "input", c.name())
	for pause(ctx) {
		if now, err := c.edition(ctx); err == nil && now != played {
			return
		}
	}
}

// movesOn reports whether the source would begin somewhere else, if it were opened again.
func (c Config) movesOn(ctx context.Context) bool {
	if c.past == nil {
		return true
	}
	edition, err := c.edition(ctx)
	return edition == "" && (err == nil || c.either) // a live feed may take only one caller
}

// isFilm reports whether a source with a film's ending has a length. A live one may have that ending
// too, and may hang up on one caller to take another, so once it is known it is asked no more.
func (c Config) isFilm(ctx context.Context) bool {
	if c.playlist || c.either || c.past.endless {
		return false
	}
	edition, _ := c.edition(ctx)
	c.past.endless = edition == "" && ctx.Err() == nil // or it has had no time to answer
	return !c.past.endless
}

// edition tells one finished film or playlist from the next at the same address. It is empty for what is live. ffmpeg does not say which it has.
func (c Config) edition(ctx context.Context) (string, error) {
	if c.playlist {
		l, err := c.readList(ctx)
		return l.edition, err
	}
	ctx, stop := context.WithTimeout(ctx, askLimit)
	defer stop()
	answer, err := c.ask(ctx, c.Input)
	if err != nil {
		return "", err
	}
	answer.Body.Close()
	h := answer.Header
	// A playlist that was not known for one says nothing, by its length, of those that it names.
	if answer.ContentLength < 0 || playlistType.MatchString(h.Get("Content-Type")) || slices.Contains(playlists, strings.ToLower(filepath.Ext(answer.Request.URL.Path))) {
		return "", nil
	}
	return fmt.Sprint(h.Get("Last-Modified"), h.Get("ETag"), h.Get("Content-Range"), answer.ContentLength), nil
}

// list is what a playlist says of itself.
type list struct {
	edition string
	// If it is a finished one of HLS:
	first, segments int64 // the number of its first, and one more than that of its last
	seconds         float64

	fragment int64 // the most seconds in a segment, if those are of MP4 and there are no others for the sound
}

// readList reads the playlist, or its first variant.
func (c Config) readList(ctx context.Context) (l list, err error) {
	ctx, stop := context.WithTimeout(ctx, askLimit)
	defer stop()
	text, beside, err := c.fetch(ctx, c.Input)
	apart := soundList.MatchString(text)
	if named := firstVariant.FindStringSubmatch(text); err == nil && named != nil {
		text, _, err = c.fetch(ctx, beside(named[1]))
	}
	switch ended := strings.Contains(text, "#EXT-X-ENDLIST"); {
	case err != nil:
		return l, err
	case mayGrow.MatchString(text) && !ended:
	case ended || strings.Contains(text, "<MPD"):
		l.edition = fmt.Sprint(sha256.Sum256([]byte(anyQuery.ReplaceAllString(text, ""))))
	default:
		return l, errors.New("not a playlist")
	}
	if lengths := segmentLength.FindAllStringSubmatch(text, -1); len(lengths) > 0 && l.edition != "" {
		if first := firstNumber.FindStringSubmatch(text); first != nil {
			l.first, _ = strconv.ParseInt(first[1], 10, 64)
		}
		l.segments = l.first + int64(len(lengths))
		for _, length := range lengths {
			seconds, _ := strconv.ParseFloat(length[1], 64)
			l.seconds += seconds
		}
	}
	if most := targetDuration.FindStringSubmatch(text); most != nil && !apart && strings.Contains(text, "#EXT-X-MAP") {
		l.fragment, _ = strconv.ParseInt(most[1], 10, 32)
	}
	return l, nil
}

// fetch returns a playlist, and a function that gives the address of anything that it names.
func (c Config) fetch(ctx context.Context, address string) (text string, beside func(string) string, err error) {
	var body io.ReadCloser
	if c.scheme() == "" {
		path := fileNames(address)[0]
		beside = func(name string) string { return filepath.Join(filepath.Dir(path), name) }
		body, err = os.Open(path)
	} else if answer, failure := c.ask(ctx, address); failure != nil {
		err = failure
	} else {
		body = answer.Body
		beside = func(name string) string {
			if next, err := answer.Request.URL.Parse(name); err == nil {
				return next.String()
			}
			return name
		}
	}
	if err != nil {
		return "", nil, err
	}
	defer body.Close()
	all, err := io.ReadAll(io.LimitReader(body, mostListLen))
	return string(all), beside, err
}

// ask calls the source as ffmpeg does.
func (c Config) ask(ctx context.Context, address string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return nil, err
	}
	if maps.Copy(request.Header, c.headers); !c.playlist {
		request.Header.Set("Range", "bytes=0-0")
	}
	answer, err := http.DefaultClient.Do(request)
	if err == nil && answer.StatusCode >= http.StatusMultipleChoices {
		answer.Body.Close()
		return nil, errors.New(answer.Status)
	}
	return answer, err
}

// webHeaders returns those that the options have ffmpeg send.
func (c Config) webHeaders() http.Header {
	headers := http.Header{}
	value := func(option string) string { v, _ := c.option(option); return strings.TrimSpace(v) }
	if name, rest, ok := strings.Cut(value("-headers"), ":"); ok {
		headers.Set(name, strings.TrimSpace(rest))
	}
	for name, option := range ownOptions {
		if value(option) != "" {
			headers.Set(name, value(option))
		}
	}
	if cookie, _, _ := strings.Cut(value("-cookies"), ";"); cookie != "" {
		headers.Add("Cookie", cookie)
	}
	return headers
}
