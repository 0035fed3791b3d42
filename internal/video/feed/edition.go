package feed

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"regexp"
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
	firstVariant = regexp.MustCompile(`(?m)^#EXT-X-STREAM-INF.*\n(?:\s*#.*\n)*\s*(\S+)`)
	// A playlist of HLS or DASH that may grow.
	mayGrow = regexp.MustCompile(`#EXT-X-TARGETDURATION|\stype=["']dynamic`)
	// A query may have a token that is new each time.
	anyQuery = regexp.MustCompile(`\?\S*`)
)

// awaitNews returns at once, unless the source is over: then it waits until there is something else at its address. To open
// it would be to fetch it all again, and a live playlist that has ended would begin before the part that was broadcast.
func (c Config) awaitNews(ctx context.Context, log *slog.Logger) {
	if c.past == nil || !c.past.whole && !c.past.live.Load() {
		return
	}
	if c.Loop && !c.past.live.Load() {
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

// edition tells one finished film or playlist from the next at the same address. It is empty for what is live. ffmpeg does not say which it has.
func (c Config) edition(ctx context.Context) (string, error) {
	ctx, stop := context.WithTimeout(ctx, askLimit)
	defer stop()
	for address, variant := c.Input, false; ; variant = true {
		answer, err := c.ask(ctx, address)
		if err != nil {
			return "", err
		}
		defer answer.Body.Close()
		changed := answer.Header.Get("Last-Modified")
		if !c.playlist {
			if answer.ContentLength < 0 {
				return "", nil
			}
			return fmt.Sprint(changed, answer.Header.Get("ETag"), answer.Header.Get("Content-Range"), answer.ContentLength), nil
		}
		body, err := io.ReadAll(io.LimitReader(answer.Body, mostListLen))
		list := string(body)
		switch named := firstVariant.FindStringSubmatch(list); {
		case err != nil:
			return "", err
		case named != nil && !variant:
			next, err := answer.Request.URL.Parse(named[1])
			if err != nil {
				return "", err
			}
			address = next.String()
		case mayGrow.MatchString(list) && !strings.Contains(list, "#EXT-X-ENDLIST"):
			return "", nil
		case strings.Contains(list, "#EXT-X-ENDLIST") || strings.Contains(list, "<MPD"):
			return fmt.Sprint(changed, sha256.Sum256(anyQuery.ReplaceAll(body, nil))), nil
		default:
			return "", errors.New("not a playlist")
		}
	}
}

// ask calls the source as ffmpeg does.
func (c Config) ask(ctx context.Context, address string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return nil, err
	}
	if request.Header = c.headers.Clone(); !c.playlist {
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
