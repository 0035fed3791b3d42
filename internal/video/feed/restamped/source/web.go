package source

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"
	"time"

	"layermesh/internal/video/feed/restamped/demux"
	"layermesh/internal/video/playlist"
)

// askEvery is how often a server is asked again.
const askEvery = time.Second

// place is how far a source that could repeat itself has been played.
type place struct {
	edition, played string                // of a film: the one that was last opened, and the last that went on air
	followers       [2]*playlist.Follower // of a playlist: for its pictures, and any sound that is apart
	over            bool                  // the log has said so
}

func (s *Source) prepareWeb() error {
	address, err := s.address.url()
	if format := s.options.value("-f"); format == "hls" || format == "dash" { // what it holds says so too
		s.options.take("-f")
	}
	s.open = func(ctx context.Context) (Opening, error) {
		for {
			o, err := s.openWeb(ctx, address)
			if err != io.EOF {
				s.place.over = false
				return o, err
			} else if !s.place.over {
				s.Log.Info("the input is over, and will be opened again once it changes", "input", s.Name)
			}
			if s.place.over = true; !pause(ctx) {
				return o, ctx.Err()
			}
		}
	}
	return err
}

func pause(ctx context.Context) bool {
	select {
	case <-time.After(askEvery):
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
	body := &download{ctx: ctx, source: s, address: address, body: answer.Body, edition: edition(answer)}
	r := bufio.NewReader(body)
	head, err := r.Peek(demux.HeadLen)
	defer func() {
		if err != nil || o.Read == nil || o.Pace == Playlist {
			answer.Body.Close()
		}
	}()
	seeks, isDASH := answer.StatusCode == http.StatusPartialContent, bytes.Contains(head, []byte("<MPD"))
	switch {
	case len(head) == 0:
		return o, fmt.Errorf("its server sent nothing: %w", err)
	case isPlaylist(head):
		return s.openPlaylist(ctx, address.String())
	case strings.HasPrefix(http.DetectContentType(head), "text/html"):
		return o, errors.New("that is a web page; give the address of the video or playlist itself")
	case isDASH && bytes.Contains(head, []byte("dynamic")):
		return s.lend(ctx, Opening{Pace: Playlist}, answer.Request.URL, "")
	case !isDASH && (s.Live || !s.Film && answer.ContentLength < 0 && !seeks):
		return s.stream(Pulled, r), nil
	case !isDASH && !s.Film && !seeks && answer.Header.Get("Last-Modified")+answer.Header.Get("ETag") == "":
		return o, Refusal{errors.New("its server does not say whether it is a film or live; add --film or --live")}
	}
	if s.place.edition = body.edition; s.place.played == body.edition {
		return o, io.EOF
	} else if o = (Opening{Pace: Film, Finite: true}); isDASH {
		return s.lend(ctx, o, answer.Request.URL, "")
	} else if seeks && !demux.Knows(head) {
		return s.lend(ctx, o, address, body.edition)
	} else if bytes.Contains(head, []byte("mdat")) && !bytes.Contains(head, []byte("moov")) {
		return o, Refusal{errors.New("its index is at its end, and its server sends only whole files; download it, and name the file")}
	}
	o, body.resumes = s.stream(Film, r), true
	o.Finite = true
	return o, nil
}

// edition tells one film from the next at the same address.
func edition(answer *http.Response) string {
	_, length, _ := strings.Cut(answer.Header.Get("Content-Range"), "/")
	return answer.Header.Get("Last-Modified") + answer.Header.Get("ETag") + cmp.Or(length, fmt.Sprint(answer.ContentLength))
}

// download reads an answer. If that is a film's, it goes on after any break from the byte that it had reached.
type download struct {
	ctx      context.Context
	source   *Source
	address  *url.URL
	edition  string
	resumes  bool
	body     io.ReadCloser
	at, want int64 // where the body has come to, and the reader
}

func (d *download) Read(b []byte) (int, error) {
	for {
		body := d.body
		limit := time.AfterFunc(2*silenceLimit, func() { body.Close() })
		n, err := body.Read(b)
		limit.Stop()
		d.at += int64(n)
		if fresh := d.at - d.want; fresh > 0 {
			d.want = d.at
			return copy(b, b[int64(n)-fresh:n]), nil
		} else if err == nil {
			continue
		} else if body.Close(); err == io.EOF || !d.resumes || d.ctx.Err() != nil {
			return 0, err
		}
		d.source.Log.Warn("the film has broken off, and will go on from there", "why", err)
		for err != nil {
			if !pause(d.ctx) {
				return 0, d.ctx.Err()
			}
			var answer *http.Response
			if answer, err = d.source.Web.Get(d.ctx, d.address, fmt.Sprintf("bytes=%d-", d.want)); err != nil {
				continue
			} else if d.body, d.at = answer.Body, 0; edition(answer) != d.edition {
				answer.Body.Close()
				return 0, errors.New("another film has taken its place")
			} else if answer.StatusCode == http.StatusPartialContent {
				d.at = d.want
			}
		}
	}
}

// lend lets ffmpeg seek in one edition of a film or, with none, fetch what is beside a DASH manifest. It does so
// through a server on this machine, which has the real address and adds the secrets.
func (s *Source) lend(ctx context.Context, o Opening, address *url.URL, only string) (Opening, error) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return o, err
	}
	go closing(ctx, &http.Server{ReadHeaderTimeout: silenceLimit, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		target := address
		if r.URL.Path != "/feed" && only == "" {
			target = address.ResolveReference(&url.URL{Path: "." + path.Clean(r.URL.Path), RawQuery: r.URL.RawQuery})
		}
		answer, err := s.Web.Get(r.Context(), target, r.Header.Get("Range"))
		if err != nil {
			status, _ := errors.AsType[playlist.StatusError](err)
			w.WriteHeader(cmp.Or(int(status), http.StatusBadGateway))
			return
		}
		defer answer.Body.Close()
		if only != "" && edition(answer) != only {
			w.WriteHeader(http.StatusGone)
			return
		}
		w.Header()["Content-Range"], w.Header()["Content-Length"] = answer.Header["Content-Range"], answer.Header["Content-Length"]
		w.WriteHeader(answer.StatusCode)
		io.Copy(w, answer.Body)
	})}).Serve(l)
	o.Args = slices.Concat(strings.Fields("-protocol_whitelist http,https,tcp,tls -rw_timeout 12000000 -reconnect 1 -reconnect_on_http_error 5xx,408,429"),
		slices.Concat(s.options...), []string{"-i", "http://" + l.Addr().String() + "/feed"})
	return o, nil
}
