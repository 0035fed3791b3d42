package source

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"layermesh/internal/video/playlist"
)

var errReplaced = errors.New("another film has taken its place")

// download reads an answer. If that is a film's, it goes on after any break from the byte that it had reached.
type download struct {
	ctx     context.Context
	source  *Source
	address *url.URL
	isFilm  bool
	edition edition // once that is known
	body    io.ReadCloser
	at      int64
}

// Waiting reports whether a server is keeping the source waiting.
func (s *Source) Waiting() bool { return s.waiting.Load() > 0 }

// open asks for a range. For a film, it asks until the server is back.
func (d *download) open(byteRange string) (*http.Response, error) {
	d.source.waiting.Add(1)
	defer d.source.waiting.Add(-1)
	fmt.Sscanf(byteRange, "bytes=%d", &d.at) // or it is from the start
	for tried := 0; ; tried++ {
		answer, err := d.try(byteRange)
		status, _ := errors.AsType[playlist.StatusError](err)
		switch {
		case err == nil, !d.isFilm, err == errReplaced, d.ctx.Err() != nil, status == http.StatusRequestedRangeNotSatisfiable:
			return answer, err
		case tried == 1:
			d.source.Log.Warn("the film's server is failing, and is waited for", "why", err)
		}
		if tried > 0 {
			Pause(d.ctx, askEvery)
		}
	}
}

func (d *download) try(byteRange string) (answer *http.Response, err error) {
	if answer, err = d.source.Web.Get(d.ctx, d.address, byteRange); err != nil {
		return nil, err
	}
	body := bufio.NewReader(answer.Body)
	defer closeSoon(answer.Body).Stop()
	if head, _ := body.Peek(playlist.PageLen); editionOf(answer) != d.edition && playlist.IsPage(head) {
		err = playlist.ErrPage
	} else if d.edition = cmp.Or(d.edition, editionOf(answer)); editionOf(answer) != d.edition && !d.isMirror(answer) {
		err = errReplaced
	}
	if d.body = (buffered{body, answer.Body}); err != nil {
		d.body.Close()
	} else if answer.StatusCode != http.StatusPartialContent {
		d.at = 0
	}
	return answer, err
}

type buffered struct {
	io.Reader
	io.Closer
}

// closeSoon ends an answer that has fallen silent, unless the timer is stopped.
func closeSoon(body io.Closer) *time.Timer {
	return time.AfterFunc(2*silenceLimit, func() { body.Close() })
}

func (d *download) Read(b []byte) (int, error) {
	d.source.waiting.Add(1)
	defer d.source.waiting.Add(-1)
	for reached := d.at; ; {
		limit := closeSoon(d.body)
		n, err := d.body.Read(b)
		limit.Stop()
		if d.at += int64(n); d.at > reached { // a server that cannot seek begins again
			return copy(b, b[n-int(d.at-reached):n]), nil
		} else if err == nil {
			continue
		} else if err == io.EOF || !d.isFilm || d.ctx.Err() != nil {
			return 0, err
		}
		d.body.Close()
		d.source.Log.Warn("the film has broken off, and will go on from there", "why", err)
		Pause(d.ctx, askEvery)
		if _, err := d.open(fmt.Sprintf("bytes=%d-", reached)); err != nil {
			return 0, err
		}
	}
}
