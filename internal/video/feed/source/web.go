package source

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"layermesh/internal/video/feed/demux"
	"layermesh/internal/video/playlist"
)

// A server is asked again after askEvery.
const askEvery = time.Second

// place is how far a source that could repeat itself has been played.
type place struct {
	edition, played edition               // of a film: the one that was last opened, and the last that went on air
	followers       [2]*playlist.Follower // of a playlist: for its pictures, and any sound that is apart
	opened          [2]*playlist.Follower // copies of those, from before the last opening
	commentaries    map[string]*playlist.Follower
}

// Address returns the input as a URL if it is on the web, or else as it was named.
func (s *Source) Address() string {
	if address, err := s.address.url(); err == nil && strings.HasPrefix(address.Scheme, "http") {
		return address.String()
	}
	return strings.TrimPrefix(strings.TrimPrefix(s.Input, "file://"), "file:")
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
func (s *Source) openWeb(ctx context.Context, address *url.URL) (Opening, error) {
	o, err := s.openAnswer(ctx, address)
	if _, unread := errors.AsType[unreadError](err); unread && s.place.followers[demux.Picture] != nil {
		return s.resume(ctx) // a variant may outlive its master's token, or its server
	}
	return o, err
}

// unreadError is a failure to get anything that could be played from the source's own address.
type unreadError struct{ error }

func (e unreadError) Unwrap() error { return e.error }

// ask is for the whole of something, as a range, so that the answer says whether its server gives those. Some refuse that of a playlist.
func (s *Source) ask(ctx context.Context, address *url.URL) (*http.Response, error) {
	answer, err := s.Web.Get(ctx, address, "bytes=0-")
	switch status, _ := errors.AsType[playlist.StatusError](err); status {
	case http.StatusBadRequest, http.StatusRequestedRangeNotSatisfiable, http.StatusNotImplemented:
		return s.Web.Get(ctx, address, "")
	}
	return answer, err
}

func (s *Source) openAnswer(ctx context.Context, address *url.URL) (Opening, error) {
	answer, err := s.ask(ctx, address)
	if err != nil {
		return Opening{}, unreadError{err}
	}
	body := &download{ctx: ctx, source: s, address: address, body: answer.Body}
	o, err := s.openBody(ctx, answer, body)
	if err != nil || o.Read == nil || o.Pace == Playlist {
		body.body.Close()
	}
	return o, err
}

func (s *Source) openBody(ctx context.Context, answer *http.Response, body *download) (Opening, error) {
	r := bufio.NewReaderSize(body, longestHead)
	head, err := peek(r)
	seeks := answer.StatusCode == http.StatusPartialContent
	switch {
	case len(head) == 0:
		return Opening{}, unreadError{fmt.Errorf("its server sent nothing: %w", err)}
	case isLadder(head):
		s.place.edition = editionOf(answer)
		return s.openLadder(ctx, body.address, func(l *playlist.Ladder) error { return l.Take(answer, r) })
	case playlist.IsPage(head):
		return Opening{}, unreadError{errors.New("that is a web page; give the address of the video or playlist itself")}
	case isMessage(head, err):
		return Opening{}, unreadError{errors.New("its server sent a message in its place")}
	case s.Live || !s.Film && answer.ContentLength < 0 && !seeks:
		return stream(Pulled, r), nil
	case !s.Film && !seeks && answer.Header.Get("Last-Modified")+answer.Header.Get("ETag") == "":
		return Opening{}, Refusal{errors.New("its server does not say whether it is a film or live; add --film or --live")}
	}
	return s.openFilm(ctx, answer, body, r, seeks && !demux.IsTS(head))
}

// isMessage reports whether an answer is one line of text, a little JSON or XML, or the stump of a playlist, given what ended the look at it.
func isMessage(head []byte, end error) bool {
	text := bytes.TrimSpace(head)
	return end != nil && utf8.Valid(text) && (bytes.IndexAny(text, "{<#") == 0 || !bytes.ContainsFunc(text, unicode.IsControl))
}

// openFilm lends it to ffmpeg if that is to seek in it.
func (s *Source) openFilm(ctx context.Context, answer *http.Response, body *download, r io.Reader, lent bool) (Opening, error) {
	e := editionOf(answer)
	body.isFilm, body.edition, s.place.edition = true, e, e
	_, known := s.digests.Load(e)
	sameLength := e.length == s.place.played.length
	if answer.StatusCode == http.StatusPartialContent {
		if err := body.sample(e); err != nil && sameLength {
			return Opening{}, err
		}
	} else if !known && e != s.place.played && e.length >= 0 && sameLength {
		return s.openIfNew(ctx, body.address, e, r)
	}
	switch {
	case s.isSame(e, s.place.played):
		return Opening{}, io.EOF
	case lent:
		return s.lend(ctx, download{address: body.address, edition: e})
	}
	return stream(Film, s.digesting(e, r)), nil
}

// openIfNew reads the whole of a film that could be the last under another tag, and opens it again if it is not.
func (s *Source) openIfNew(ctx context.Context, address *url.URL, e edition, r io.Reader) (Opening, error) {
	if _, err := io.Copy(io.Discard, s.digesting(e, r)); err != nil {
		return Opening{}, err
	}
	if s.isSame(e, s.place.played) {
		return Opening{}, io.EOF
	}
	s.place.played = edition{}
	return s.openAnswer(ctx, address)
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
