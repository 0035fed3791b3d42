package intake

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"

	"layermesh/internal/video/media"
)

// The dashboard's picture is the base of each segment, as soon as it is signed. Between
// matches it is what an encoder is sending, so that the operator can check that before it goes out.

const (
	// PreviewPath serves it as fragmented MP4, on the admin port and to other members.
	PreviewPath = "/preview"
	// cursorHeader says how far an answer goes, as SOURCE-COUNT. Given back in the query "after", it draws
	// only what has come since. An answer from another source begins with a header, on a timeline of its own.
	cursorHeader = "Layermesh-Cursor"
	// previewSpan is how much is kept, for a page that asks about twice a second.
	previewSpan = 3 * time.Second
	// askWithin bounds the wait for another member's.
	askWithin = time.Second
	// onAir names the feed of the signed segments. No encoder's name is empty.
	onAir = ""
)

// preview holds the last few segments. They are packaged only when somebody looks.
type preview struct {
	mu      sync.Mutex
	feed    string
	lapses  time.Time // when that is taken to have stopped
	source  string
	count   int // of segments from that source
	waiting [][]byte
	muxer   media.Muxer
	made    []media.Fragment // those before the waiting ones
}

// add takes a base. Of two encoders it keeps to one.
func (p *preview) add(feed string, base []byte, length time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Now().After(p.lapses) {
		p.source, p.count, p.waiting, p.muxer, p.made = rand.Text(), 0, nil, media.Muxer{}, nil
	} else if feed != p.feed && feed != onAir && p.feed != onAir {
		return
	}
	p.feed, p.lapses, p.count, p.waiting = feed, time.Now().Add(length+previewSpan), p.count+1, append(p.waiting, base)
	if len(p.made)+len(p.waiting) <= int(previewSpan/length)+1 {
		return
	} else if len(p.made) > 0 {
		p.made = p.made[1:]
	} else {
		p.waiting = p.waiting[1:]
	}
}

// since returns the video after a cursor, and the next cursor, which is empty if there is no picture.
func (p *preview) since(cursor string) (video []byte, next string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Now().After(p.lapses) {
		return nil, ""
	}
	for ; len(p.waiting) > 0; p.waiting = p.waiting[1:] {
		f, _ := p.muxer.Mux(p.waiting[:1]) // one that is not video stays empty
		p.made = append(p.made, f)
	}
	newest := p.made[len(p.made)-1]
	if newest.Data == nil {
		return nil, ""
	}
	source, count, _ := strings.Cut(cursor, "-")
	had, err := strconv.Atoi(count)
	if err != nil || source != p.source || had > p.count || had < p.count-len(p.made) {
		had, video = p.count-1, append(video, newest.Init...)
	}
	for _, f := range p.made[len(p.made)-(p.count-had):] {
		video = append(video, f.Data...)
	}
	return video, fmt.Sprint(p.source, "-", p.count)
}

// serve answers, and reports whether it had a picture to answer with.
func (p *preview) serve(w http.ResponseWriter, r *http.Request) bool {
	video, next := p.since(r.FormValue("after"))
	if next != "" {
		w.Header().Set(cursorHeader, next)
		w.Header().Set("Content-Type", "video/mp4")
		w.Write(video) // a page that misses it asks again
	}
	return next != ""
}

// Members are the others of a group.
type Members interface {
	Self() string
	Client() *http.Client
	Handle(pattern string, h http.Handler)
}

// Preview serves the picture. Between matches only the member that the encoder calls has one, so the others ask it.
func (in *Intake) Preview(members Members) http.Handler {
	members.Handle("GET "+PreviewPath, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { in.preview.serve(w, r) }))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Cache-Control", "no-store")
		w.Header().Set("Cross-Origin-Resource-Policy", "same-origin")
		if in.preview.serve(w, r) {
			return
		}
		for _, m := range in.Status().Members {
			if m.InTouch && m.Address != members.Self() && passOnPreview(w, r, members.Client(), m.Address) {
				return
			}
		}
		w.WriteHeader(http.StatusNoContent)
	})
}

func passOnPreview(w http.ResponseWriter, r *http.Request, members *http.Client, member string) bool {
	ctx, cancel := context.WithTimeout(r.Context(), askWithin)
	defer cancel()
	ask, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+member+PreviewPath+"?after="+url.QueryEscape(r.FormValue("after")), nil)
	if err != nil {
		return false
	}
	reply, err := members.Do(ask)
	if err != nil {
		return false
	}
	video, err := io.ReadAll(reply.Body)
	if cmp.Or(err, reply.Body.Close()) != nil || reply.Header.Get(cursorHeader) == "" {
		return false
	}
	maps.Copy(w.Header(), reply.Header)
	w.Write(video)
	return true
}
