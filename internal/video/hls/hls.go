// Package hls serves a broadcast as standard HLS, with a variant for each rendition.
//
//	live.m3u8          the variants
//	2.m3u8             the latest segments of the second
//	2/1234-DIGEST.ts   one of them
//
// A segment's name and bytes follow from what the origin signed and nothing else, so any number of
// servers may stand behind one cache. The digest is the manifest's, and cannot be guessed.
package hls

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/video/media"
)

const (
	// A playlist lists the last span of the broadcast, and at least leastListed segments. Twice as many
	// again are kept, for a player that has an older copy of it (RFC 8216, 6.2.2).
	span        = 12 * time.Second
	leastListed = 6
	// A segment that is asked for up to mostAhead early is waited for, up to earlyWait: behind a
	// cache, the playlist may have come from a server that is a moment ahead.
	mostAhead = 2
	earlyWait = 3 * time.Second

	playlistType = "application/vnd.apple.mpegurl"

	immutable = "public, max-age=31536000, immutable"
	briefly   = "public, max-age=1"
)

// segment is one number of the broadcast.
type segment struct {
	seq        uint32
	name       string
	renditions []media.Transport // from the base up; none if it was skipped
}

// Server holds the latest segments. Its methods may be called from any goroutine.
type Server struct {
	// Admit, if set before serving, is asked about the query of each request for a playlist, and returns the one for
	// the variants' addresses. Segments need no such care: only a playlist can tell a stranger their names.
	Admit func(query url.Values) (onward string, err error)

	sent atomic.Int64

	mu        sync.Mutex
	format    stream.Format
	kept      []segment         // with no gap in their numbers
	latest    []media.Transport // of each rendition that has been seen, to describe it
	playlists map[string][]byte
	added     chan struct{} // closed by the next segment
}

// NewServer returns a server with nothing to serve yet.
func NewServer() *Server { return &Server{added: make(chan struct{})} }

// Sent returns the bytes of the segments that have been sent.
func (s *Server) Sent() int64 { return s.sent.Load() }

// Add packages the lowest layers of the next segment. With none, it is a gap, and may have no manifest.
func (s *Server) Add(seq uint32, signed stream.Segment, layers int) (err error) {
	seg := gap(seq)
	if signed.Manifest != nil {
		digest := sha256.Sum256(signed.Raw)
		seg.name = fmt.Sprintf("%d-%x.ts", seq, digest[:16])
	}
	for whole := media.Layers(signed, layers); len(seg.renditions) < layers && err == nil; {
		var t media.Transport
		if t, err = media.MuxTransport(whole[:len(seg.renditions)+1], seq, signed.Format.Segment); err == nil {
			seg.renditions = append(seg.renditions, t)
		}
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	if len(seg.renditions) > 0 {
		s.format = signed.Format
		s.latest = slices.Concat(seg.renditions, s.latest[min(len(seg.renditions), len(s.latest)):])
	}
	if s.latest == nil { // a playlist cannot begin with a gap
		return err
	}
	most := 3 * s.listed()
	if n := len(s.kept); n > 0 {
		for missed := max(s.kept[n-1].seq+1, seq-min(seq, uint32(most))); missed < seq; missed++ {
			s.kept = append(s.kept, gap(missed))
		}
	}
	s.kept = append(s.kept, seg)
	s.kept = slices.Delete(s.kept, 0, max(len(s.kept)-most, 0))
	// A shorter playlist than another server's would seem, behind a cache, to go backwards.
	if len(s.kept) >= s.listed() || s.kept[0].seq <= 1 {
		s.playlists = s.write()
	}
	close(s.added)
	s.added = make(chan struct{})
	return err
}

func gap(seq uint32) segment { return segment{seq: seq, name: fmt.Sprintf("%d.ts", seq)} }

func (s *Server) listed() int { return max(int(span/s.format.Segment), leastListed) }

// Playlists serves the playlist that the last part of a path names.
func (s *Server) Playlists() http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		onward, refusal := "", error(nil)
		if s.Admit != nil {
			onward, refusal = s.Admit(r.URL.Query())
		}
		s.mu.Lock()
		playlists := s.playlists
		s.mu.Unlock()
		switch body := playlists[path.Base(r.URL.Path)]; {
		case playlists == nil:
			w.Header().Set("Retry-After", "2")
			fail(w, "there is too little of the broadcast here yet", http.StatusServiceUnavailable)
		case refusal != nil:
			fail(w, refusal.Error(), http.StatusForbidden)
		case body == nil:
			fail(w, "there is no such playlist", http.StatusNotFound)
		case s.Admit != nil:
			serve(w, r, playlistType, "private, no-store", bytes.ReplaceAll(body, []byte(".m3u8\n"), []byte(".m3u8?"+onward+"\n")))
		default:
			serve(w, r, playlistType, briefly, body)
		}
	})
}

// Segments serves the segment that the last two parts of a path name. If this server has
// only a lower rendition, it redirects to that: other bytes must never go by the same name.
func (s *Server) Segments() http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		folder, name := path.Split(r.URL.Path)
		variant, err := strconv.Atoi(path.Base(folder))
		seg := s.await(r, name)
		switch held := len(seg.renditions); {
		case err != nil || variant < 1 || variant > stream.MaxLayers || held == 0 || seg.name != name:
			fail(w, "there is no such segment", http.StatusNotFound)
		case variant > held:
			allow(w, briefly)
			w.Header().Set("Location", fmt.Sprintf("../%d/%s", held, name)) // relative, since a cache may have moved the folder
			w.WriteHeader(http.StatusTemporaryRedirect)
		default:
			w.Header().Set("Etag", fmt.Sprintf(`"%d-%s"`, variant, name))
			serve(counter{w, &s.sent}, r, "video/mp2t", immutable, seg.renditions[variant-1].Data)
		}
	})
}

// await returns the segment whose number a name begins with, or an empty one.
func (s *Server) await(r *http.Request, name string) segment {
	var seq uint32
	if _, err := fmt.Sscanf(name, "%d-", &seq); err != nil {
		return segment{}
	}
	for timeout := time.After(earlyWait); ; {
		seg, soon := s.find(seq)
		if soon == nil {
			return seg
		}
		select {
		case <-soon:
		case <-timeout:
			return segment{}
		case <-r.Context().Done():
			return segment{}
		}
	}
}

// find returns a segment or, if it is about to come, a way to wait for the next.
func (s *Server) find(seq uint32) (seg segment, soon <-chan struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch n := int64(len(s.kept)); {
	case n == 0 || seq < s.kept[0].seq:
	case int64(seq-s.kept[0].seq) < n:
		return s.kept[seq-s.kept[0].seq], nil
	case int64(seq-s.kept[0].seq) < n+mostAhead:
		return seg, s.added
	}
	return seg, nil
}

func allow(w http.ResponseWriter, caching string) {
	w.Header().Set("Access-Control-Allow-Origin", "*") // for hls.js, and for casting
	w.Header().Set("Cache-Control", caching)
}

func serve(w http.ResponseWriter, r *http.Request, kind, caching string, body []byte) {
	allow(w, caching)
	w.Header().Set("Content-Type", kind)
	http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(body))
}

// fail is never cached, since another server may do better.
func fail(w http.ResponseWriter, why string, status int) {
	allow(w, "no-store")
	http.Error(w, why, status)
}

// counter counts what is written.
type counter struct {
	http.ResponseWriter
	sent *atomic.Int64
}

func (c counter) Write(b []byte) (int, error) {
	n, err := c.ResponseWriter.Write(b)
	c.sent.Add(int64(n))
	return n, err
}
