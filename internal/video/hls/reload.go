package hls

import (
	"net/http"
	"time"
)

// Chromium's own player reloads its playlist as it starts to play, if it has fetched all that was listed by then, and
// stops for good unless that brings a new segment. So it is not sent the same playlist twice while the next is on its way.
// Its later reloads are a target duration apart, and are not held. See journal/hls-players.md.

// mostReaders bounds the connections that a playlist remembers. It is about as many as a relay's port keeps open.
const mostReaders = 8192

// holds reports whether a request should wait for the playlist after this one. If not, its connection is taken to have this one.
func (s *Server) holds(r *http.Request, list *playlist) bool {
	// That player asks for everything as a range. A cache asks for many players, and takes a wait for a failure.
	if r.Header.Get("Range") == "" || proxied(r) {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !time.Now().Before(list.replacedBy) {
		return false
	}
	had := list.readers[r.RemoteAddr]
	if len(list.readers) < mostReaders {
		list.readers[r.RemoteAddr] = true
	}
	return had
}
