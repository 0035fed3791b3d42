package hls

import (
	"bytes"
	"errors"
	"net/http"
	"net/url"
	"path"
	"regexp"
	"strings"
	"sync/atomic"
	"time"

	"layermesh/internal/network/httpd"
	"layermesh/internal/network/objects"
	"layermesh/internal/network/streamlink"
)

const (
	// A request for a playlist that is not ready is held for up to longestHold, since players give up after a few
	// errors, but wait 10 s for an answer. That carries them over a restart. It is looked for every holdStep.
	longestHold = 8 * time.Second
	holdStep    = 50 * time.Millisecond

	playlistType = "application/vnd.apple.mpegurl"

	// There is no stale-if-error, or a cache would give its old playlist where it should ask for a last resort.
	briefly = "public, max-age=1"
	never   = "no-store"
)

// variantName is that of any playlist but the master, and variantAddress finds the ends of those in the master.
var variantName, variantAddress = regexp.MustCompile(`^([1-8]|(sound|text)-\d{1,9})\.m3u8$`), regexp.MustCompile(`\.m3u8"?\n`)

var segmentTypes = map[objects.Kind]string{objects.HLS: "video/mp2t", objects.WebVTT: "text/vtt; charset=utf-8"}

// ErrUnsure is wrapped by a [Guards.Admit] that cannot tell yet. Another server may.
var ErrUnsure = errors.New("try again in a moment")

// Guards decide who is served. Each is optional.
type Guards struct {
	// Admit is asked about the query of each request for a playlist, and returns the one for the variants'
	// addresses. Segments need no such care: only a playlist can tell a stranger their names.
	Admit func(query url.Values) (onward string, err error)
	// Allow is asked whether there is upload for a segment of so many bytes.
	Allow func(r *http.Request, bytes int) bool
	// Refund, which goes with Allow, is told how many of those were not sent after all.
	Refund func(bytes int)
}

// ServeHTTP serves the playlists and the segments, in the broadcast's folder.
func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Access-Control-Allow-Origin", "*") // for hls.js, and for casting
	if folder, name := path.Split(r.URL.Path); folder == s.folder && (name == streamlink.MasterPlaylist || variantName.MatchString(name)) {
		s.servePlaylist(w, r, name)
	} else {
		s.serveSegment(w, r)
	}
}

// awaitPlaylist is [Server.playlist], once there is no more to be gained by holding the request.
func (s *Server) awaitPlaylist(r *http.Request, name string) (list *playlist, doubt resort, exists bool) {
	for came := time.Now(); ; time.Sleep(holdStep) {
		list, doubt, exists = s.playlist(name)
		early := exists && resortOf(r) == evenStale
		if list != nil {
			early = doubt > firstTry && time.Since(came) < graceOf(r) || s.holds(r, list)
		}
		if !early || time.Since(came) >= longestHold || r.Context().Err() != nil {
			return list, doubt, exists
		}
	}
}

func (s *Server) servePlaylist(w http.ResponseWriter, r *http.Request, name string) {
	list, doubt, exists := s.awaitPlaylist(r, name)
	caching := briefly
	switch {
	case !exists:
		fail(w, "there is no such playlist", http.StatusNotFound)
		return
	case list == nil || resortOf(r) < doubt:
		w.Header().Set("Retry-After", "2")
		fail(w, s.excuse(), http.StatusServiceUnavailable)
		return
	case s.Admit != nil:
		onward, err := s.Admit(r.URL.Query())
		if errors.Is(err, ErrUnsure) {
			w.Header().Set("Retry-After", "2")
			fail(w, err.Error(), http.StatusServiceUnavailable)
			return
		} else if err != nil {
			fail(w, err.Error(), http.StatusForbidden)
			return
		}
		if caching = "private, " + never; name == streamlink.MasterPlaylist {
			list = newPlaylist(variantAddress.ReplaceAllFunc(list.plain, func(end []byte) []byte {
				return bytes.Replace(end, []byte(".m3u8"), []byte(".m3u8?"+onward), 1)
			}))
		}
	case doubt > firstTry:
		caching = never
	}
	body := list.plain
	w.Header().Set("Vary", "Accept-Encoding")
	if httpd.Accepts(r, "gzip") {
		w.Header().Set("Content-Encoding", "gzip")
		body = list.zipped()
	}
	r.Header.Del("Range") // the parts of a playlist could be of different moments
	serve(w, r, playlistType, caching, body)
}

// playlist returns one, if it is ready, and the resort at which it may be given.
func (s *Server) playlist(name string) (list *playlist, doubt resort, exists bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.advance()
	if s.lapsed() {
		return nil, evenStale, true
	}
	list = s.playlists[name]
	return list, s.doubt(), list != nil || len(s.playlists) == 0 || name == streamlink.MasterPlaylist
}

// serveSegment gives an address its own bytes, or none. A stand-in has another address, to which the player is sent.
func (s *Server) serveSegment(w http.ResponseWriter, r *http.Request) {
	names := s.Names()
	asked, ok := names.Parse(r.URL.Path)
	if !ok || r.URL.RawPath != "" {
		fail(w, "there is no such segment", http.StatusNotFound)
		return
	}
	best, read := s.find(asked)
	blank := isBlank(best) && !isBlank(asked)
	if read == nil || blank && resortOf(r) < makeDo {
		fail(w, "this relay does not have that segment", http.StatusNotFound)
		return
	}
	// With any query that it liked, a stranger could draw the same bytes past a cache again and again.
	if best != asked || r.URL.ForceQuery || r.URL.RawQuery != "" {
		w.Header().Set("Cache-Control", briefly)
		if blank {
			w.Header().Set("Cache-Control", never) // or a stranger could have that cached for everyone
			time.Sleep(graceOf(r))
		}
		name := names.Name(best)
		w.Header().Set("Location", strings.Repeat("../", strings.Count(name, "/"))+name) // relative, since a cache may have moved the folder
		w.WriteHeader(http.StatusTemporaryRedirect)
		return
	}
	switch data, err := read(); {
	case err != nil:
		fail(w, err.Error(), http.StatusInternalServerError)
	case s.Allow != nil && !s.Allow(r, len(data)):
		w.Header().Set("Retry-After", "1")
		fail(w, "this relay is full", http.StatusServiceUnavailable)
	default:
		counted := counter{ResponseWriter: w, sent: &s.sent}
		if serve(&counted, r, segmentTypes[best.Kind], s.names.CacheControl(), data); s.Allow != nil {
			s.Refund(len(data) - counted.written) // or a HEAD would use up the upload at no cost
		}
	}
}

func serve(w http.ResponseWriter, r *http.Request, kind, caching string, body []byte) {
	w.Header().Set("Cache-Control", caching)
	w.Header().Set("Content-Type", kind)
	if r.Header.Get("Range") != "" {
		r.Header.Del("If-Match") // its refusal would be cached as the answer is, for everyone
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(body))
	} else {
		httpd.Send(w, r, body)
	}
}

// fail is never cached, since another server may do better.
func fail(w http.ResponseWriter, why string, status int) {
	w.Header().Set("Cache-Control", never)
	http.Error(w, why, status)
}

// counter counts what is written.
type counter struct {
	http.ResponseWriter
	sent    *atomic.Int64
	written int
}

func (c *counter) Unwrap() http.ResponseWriter { return c.ResponseWriter }

func (c *counter) Write(b []byte) (int, error) {
	n, err := c.ResponseWriter.Write(b)
	c.sent.Add(int64(n))
	c.written += n
	return n, err
}
