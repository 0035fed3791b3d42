// Package objectserver serves a broadcast as plain HTTP objects, at the addresses of package objects. An origin and a relay both use it.
//
// It is written for a cache that knows nothing of the broadcast. A request that comes a little too soon is held
// until its object exists, so that the cache can answer everyone who asked meanwhile with that one reply.
package objectserver

import (
	"bytes"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"layermesh/internal/core/peer/cdn"
	"layermesh/internal/core/stream"
	"layermesh/internal/network/objects"
)

// A segment is kept for afterDue beyond its delay, for clocks that disagree.
const afterDue = 2 * time.Second

// Server holds the segments in flight. It checks nothing that it is given. Its methods may be called from any goroutine.
type Server struct {
	cfg    Config
	folder string
	sent   atomic.Int64

	mu        sync.Mutex
	names     objects.Names
	segments  map[uint32]*segment
	newest    stream.Mark
	format    stream.Format
	came      time.Time // when the newest did
	notice    stream.Notice
	bulletins [stream.Topics]*stream.Bulletin
	awaited   map[objects.Object]*wait
}

type segment struct {
	stream.Segment
	have   stream.Set
	layers [stream.MaxLayers][]byte // each is joined when it is first asked for
	video  []byte                   // and so is this
	came   time.Time
}

// wait is shared by the requests that are held for one object.
type wait struct {
	ready    chan struct{}
	requests int
}

// New returns a server with nothing to serve yet.
func New(cfg Config) *Server {
	return &Server{
		cfg: cfg, folder: cfg.Names.Folder(objects.Manifest), names: cfg.Names,
		segments: map[uint32]*segment{}, awaited: map[objects.Object]*wait{},
	}
}

// Sent returns the bytes of the bodies that have been served.
func (s *Server) Sent() int64 { return s.sent.Load() }

// SetSecret replaces that of [Config.Names]. Viewers then ask for new passes.
func (s *Server) SetSecret(secret []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.names.Secret = secret
}

// Add takes a segment's manifest, and whichever of its blocks are not nil.
func (s *Server) Add(signed stream.Segment) {
	s.mu.Lock()
	defer s.mu.Unlock()
	held := s.open(signed.Manifest)
	for piece, data := range signed.Pieces {
		if data != nil {
			held.Pieces[piece], held.have = data, held.have|stream.Only(piece)
		}
	}
	s.wake()
}

// AddBlock takes one block of a segment.
func (s *Server) AddBlock(m *stream.Manifest, piece int, data []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	held := s.open(m)
	held.Pieces[piece], held.have = data, held.have|stream.Only(piece)
	s.wake()
}

// Announce says how far the broadcast has got, at a server that has no video and only serves [Server.ServeNow].
func (s *Server) Announce(newest stream.Mark, segment time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.newest, s.format.Segment = newest, segment
}

// Notice takes the latest notice of a pause.
func (s *Server) Notice(n stream.Notice) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.notice = n
}

// Post takes the latest bulletin of its topic.
func (s *Server) Post(b stream.Bulletin) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.bulletins[b.Topic] = &b
}

// Held yields each segment's manifest, in no order, and how many of its layers can be played. The caller must not call back.
func (s *Server) Held(yield func(m *stream.Manifest, layers int) bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, held := range s.segments {
		if !yield(held.Manifest, held.Playable(held.have)) {
			return
		}
	}
}

// Holds reports whether an address is that of a part of a segment that is here.
func (s *Server) Holds(address string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	o, named := s.names.Parse(address)
	return named && o.Kind != objects.News && s.segments[o.Seq] != nil
}

// The rest need the lock.

func (s *Server) open(m *stream.Manifest) *segment {
	held := s.segments[m.Seq]
	if held != nil && bytes.Equal(held.Raw, m.Raw) {
		return held
	}
	held = &segment{Segment: stream.Segment{Manifest: m, Pieces: make([][]byte, m.Pieces())}, have: stream.Only(stream.ManifestPiece), came: time.Now()}
	maps.DeleteFunc(s.segments, func(_ uint32, old *segment) bool {
		return time.Since(old.came) > old.Format.Delay+old.Format.Segment+afterDue
	})
	if s.segments[m.Seq] = held; m.Seq > s.newest.Seq || m.Due > s.newest.Due {
		s.newest, s.format, s.came = m.Mark(), m.Format, held.came
	}
	return held
}

func (s *Server) wake() {
	for o, w := range s.awaited {
		if _, _, ok := s.find(o); ok {
			close(w.ready)
			delete(s.awaited, o)
		}
	}
}

// find returns an object if it is whole, and its highest layer, counting the base as 1.
func (s *Server) find(o objects.Object) (body []byte, layer int, ok bool) {
	switch held := s.segments[o.Seq]; {
	case held == nil:
	case o.Kind == objects.Manifest:
		return held.Raw, 0, true
	case o.Kind == objects.Video && held.Playable(held.have) == len(held.Sizes):
		if held.video == nil {
			held.video = held.Joined()
		}
		return held.video, len(held.Sizes), true
	case o.Kind == objects.Layer && o.Layer <= len(held.Sizes) && held.Upto(o.Layer)&^held.Upto(o.Layer-1)&^held.have == 0:
		if held.layers[o.Layer-1] == nil {
			held.layers[o.Layer-1] = bytes.Join(held.Layer(o.Layer-1), nil)
		}
		return held.layers[o.Layer-1], o.Layer, true
	}
	return nil, 0, false
}

// furthest returns the newest segment, even if only a notice has told of it because the server was away.
func (s *Server) furthest() stream.Mark {
	if s.format.Segment > 0 && s.notice.Newest.Seq > s.newest.Seq {
		return s.notice.Newest
	}
	return s.newest
}

func (s *Server) news() (e cdn.Edition) {
	if e.Notice = s.notice; s.newest != (stream.Mark{}) {
		e.Next = s.furthest().Seq + 1
	}
	for _, b := range s.bulletins {
		if b != nil {
			e.Bulletins = append(e.Bulletins, *b)
		}
	}
	return e
}
