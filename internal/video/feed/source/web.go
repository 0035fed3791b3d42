package source

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"golang.org/x/net/html/charset"

	"layermesh/internal/video/feed/demux"
	"layermesh/internal/video/playlist"
)

// A server is asked again after askEvery. A playlist that gives no segment within firstLimit is opened again, in case its variants have moved.
const askEvery, firstLimit = time.Second, 30 * time.Second

// place is how far a source that could repeat itself has been played.
type place struct {
	edition, played edition               // of a film: the one that was last opened, and the last that went on air
	followers       [2]*playlist.Follower // of a playlist: for its pictures, and any sound that is apart
	opened          [2]*playlist.Follower // copies of those, from before the last opening
}

func (s *Source) prepareWeb() error {
	address, err := s.address.url()
	s.Open = s.onceChanged(func(ctx context.Context) (Opening, error) { return s.openWeb(ctx, address) })
	return err
}

// onceChanged makes an opening wait for as long as it finds only what has been played, which it says with [io.EOF].
func (s *Source) onceChanged(open func(context.Context) (Opening, error)) func(context.Context) (Opening, error) {
	return func(ctx context.Context) (Opening, error) {
		o, err := open(ctx)
		if err != io.EOF || !s.Remote {
			return o, err
		}
		for s.Log.Info("the input is over, and will be opened again once it changes", "input", s.Name); err == io.EOF && Pause(ctx, askEvery); {
			o, err = open(ctx)
		}
		return o, err
	}
}

// Pause waits, and reports whether the context has outlasted that.
func Pause(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// openWeb returns [io.EOF] if the source has only what has been played.
func (s *Source) openWeb(ctx context.Context, address *url.URL) (o Opening, err error) {
	answer, err := s.Web.Get(ctx, address, "bytes=0-")
	if err != nil {
		return o, err
	}
	body := &download{ctx: ctx, source: s, address: address, body: answer.Body}
	r := bufio.NewReaderSize(body, longestHead)
	head, err := peek(r)
	defer func() {
		if err != nil || o.Read == nil || o.Pace == Playlist {
			body.body.Close()
		}
	}()
	seeks := answer.StatusCode == http.StatusPartialContent
	switch {
	case len(head) == 0:
		return o, fmt.Errorf("its server sent nothing: %w", err)
	case isPlaylist(head):
		return s.openPlaylist(ctx, address)
	case isDASH(head):
		s.place.edition = editionOf(answer)
		return s.openPlaylist(ctx, playlist.DASH(address))
	case playlist.IsPage(head):
		return o, errors.New("that is a web page; give the address of the video or playlist itself")
	case s.Live || !s.Film && answer.ContentLength < 0 && !seeks:
		return stream(Pulled, r), nil
	case !s.Film && !seeks && answer.Header.Get("Last-Modified")+answer.Header.Get("ETag") == "":
		return o, Refusal{errors.New("its server does not say whether it is a film or live; add --film or --live")}
	}
	e := editionOf(answer)
	body.isFilm, body.edition, s.place.edition = true, e, e
	if _, known := s.digests.Load(e); seeks {
		if err = body.sample(e); err != nil && e.length == s.place.played.length {
			return o, err
		}
	} else if !known && e != s.place.played && e.length >= 0 && e.length == s.place.played.length {
		if _, err = io.Copy(io.Discard, s.digesting(e, r)); err != nil {
			return o, err
		} else if !s.isSame(e, s.place.played) {
			s.place.played = edition{}
			return s.openWeb(ctx, address)
		}
	}
	if s.isSame(e, s.place.played) {
		return o, io.EOF
	} else if seeks && !demux.IsTS(head) {
		return s.lend(ctx, download{address: address, edition: e})
	}
	return stream(Film, s.digesting(e, r)), nil
}

// longestHead allows for comments and namespaces before a manifest says what it is.
const longestHead = 64 << 10

// peek returns enough of an input to tell what it is.
func peek(r *bufio.Reader) ([]byte, error) {
	if head, err := r.Peek(demux.HeadLen); !bytes.HasPrefix(bytes.TrimLeft(head, "\ufeff \t\r\n"), []byte("<")) || err != nil {
		return head, err
	}
	return r.Peek(longestHead)
}

func isDASH(head []byte) bool {
	d := xml.NewDecoder(bytes.NewReader(head))
	for d.Strict, d.CharsetReader = false, charset.NewReaderLabel; ; {
		token, err := d.Token()
		if root, found := token.(xml.StartElement); found || err != nil {
			return root.Name.Local == "MPD"
		}
	}
}

func isPlaylist(head []byte) bool {
	return bytes.HasPrefix(bytes.TrimLeft(head, "\ufeff \r\n"), []byte("#EXTM3U"))
}

// openPlaylist goes on from wherever the last opening had come to, in the best variant.
func (s *Source) openPlaylist(ctx context.Context, address *url.URL) (Opening, error) {
	s.options.take("-f") // which is not that of its segments
	variants, err := s.Web.Open(ctx, address)
	if err != nil {
		return Opening{}, err
	}
	for kind, f := range s.place.followers {
		if f != nil {
			s.place.opened[kind] = new(*f)
		}
	}
	best := slices.MaxFunc(variants, func(a, b playlist.Variant) int { return cmp.Compare(a.Bandwidth, b.Bandwidth) })
	if best.Whole {
		return s.openTracks(ctx, best)
	}
	limited, stop := context.WithTimeoutCause(ctx, firstLimit, errors.New("its playlist has no new segment"))
	defer stop()
	first, err := s.follower(demux.Picture, best.Address).Resume(limited)
	if !s.Remote && (first.Live || limited.Err() != nil) {
		s.Remote = true
	}
	if err != nil {
		return Opening{}, cmp.Or(context.Cause(limited), err)
	}
	return Opening{Pace: Playlist, Finite: !first.Live, Stride: first.Longest, Into: first.Into, Read: func(to demux.Sink) error {
		tracks, segments := tracksOf(best), demux.Together()
		var apart sync.WaitGroup
		defer apart.Wait()
		if i := to.Choose(tracks); i >= 0 && best.Sound[i].Address != nil {
			// The pictures wait a little for the first of it, and after that the two lists are read apart.
			f, sound := s.follower(demux.Sound, best.Sound[i].Address), only(demux.Sound, to)
			limited, stop := context.WithTimeout(ctx, silenceLimit)
			defer stop()
			first, _ := f.Beside(limited, s.place.followers[demux.Picture])
			pictures, heard := demux.Apart(ctx)
			apart.Go(func() { follow(ctx, f, first, heard, sound) })
			segments, to = pictures, only(demux.Picture, to)
		} else if len(tracks) > 0 {
			to.Choose = firstTrack
		}
		return follow(ctx, s.place.followers[demux.Picture], first, segments, to)
	}}, nil
}

func tracksOf(v playlist.Variant) (tracks []demux.Track) {
	for _, r := range v.Sound {
		tracks = append(tracks, demux.Track{Name: r.Name, Language: r.Language, Default: r.Default})
	}
	return tracks
}

// openTracks is for a film that has a file for each track.
func (s *Source) openTracks(ctx context.Context, v playlist.Variant) (Opening, error) {
	if s.place.edition != (edition{}) && s.place.played == s.place.edition {
		return Opening{}, io.EOF
	}
	open := func(address *url.URL) (Opening, error) {
		if address.Scheme == "file" {
			return s.seeking("file", "file:"+address.Host+address.Path), nil
		}
		return s.lend(ctx, download{address: address})
	}
	o, err := open(v.Address)
	for _, r := range v.Sound {
		sound, failure := open(r.Address)
		o.Sounds, err = append(o.Sounds, sound), cmp.Or(err, failure)
	}
	o.Tracks = tracksOf(v)
	return o, err
}

func (s *Source) follower(kind demux.Kind, address *url.URL) *playlist.Follower {
	f := cmp.Or(s.place.followers[kind], &playlist.Follower{Client: s.Web, Live: s.Live, From: s.Part().From, Warn: func(err error) { s.Log.Warn(err.Error()) }})
	s.place.followers[kind], f.Address = f, address
	return f
}

func follow(ctx context.Context, f *playlist.Follower, segment playlist.Segment, segments *demux.Segments, to demux.Sink) (err error) {
	for ; err == nil; segment, err = f.Next(ctx) {
		segments.Read(segment, to)
	}
	segments.End()
	return demux.Ended(err)
}

func firstTrack(tracks []demux.Track) int { return min(0, len(tracks)-1) }

func only(wanted demux.Kind, to demux.Sink) demux.Sink {
	if wanted != demux.Picture { // or both lists would give the same
		to.Cues, to.Came = nil, nil
	}
	return demux.Sink{Choose: firstTrack, Cues: to.Cues, Came: to.Came, Put: func(kind demux.Kind, coding *demux.Coding, data []byte) {
		if kind == wanted {
			to.Put(kind, coding, data)
		}
	}}
}
