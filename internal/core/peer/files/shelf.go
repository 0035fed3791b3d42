package files

// The files that are held, and those that the player waits for.

import (
	"math/rand/v2"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/clock"
	"layermesh/internal/core/peer/window"
	"layermesh/internal/core/stream"
)

// A player may be further behind than the mesh. So a file that has fallen due is kept until keptSegments more have,
// and beyond that for keptFor, while all come to under keptBytes.
const (
	keptSegments = 3
	keptFor      = 30 * time.Second
	keptBytes    = 16 << 20
)

// A whole file that matches vouches for so many more, since a CDN may begin to mark a viewer's files at any time.
// Buying the next whole costs 1.6% of the saving, where the mesh brings all.
const vouched = 63

// Config is what a [Shelf] works with.
type Config struct {
	Driver   Driver
	Verifier stream.Verifier
	Rand     *rand.Rand
	Clock    *clock.Clock
	Window   *window.Window
	Fetched  func(now, asked mesh.Time, body []byte) // counts an answer against the download
}

// Shelf is one viewer's files.
type Shelf struct {
	Config
	files   []*file // in the order of their manifests' coming
	wants   []*want // oldest first
	heardAt mesh.Time
	missed  string // the latest file that was waited for in vain, until a manifest names it or the player asks for one that is held
	trust   int    // how many more files may be made from the mesh, before one must come whole from the CDN
	useless bool   // the CDN differs, or ignores ranges
	seeds   bool
	pressed mesh.Time // when a file last came late, or not all from the mesh
	lot     float64   // from 0 to 1: it places the tide at which the viewer stops seeding
	speed   speed
	wake    mesh.Time
	stats   Stats
}

// New returns the shelf of a viewer that has just arrived.
func New(cfg Config) *Shelf { return &Shelf{Config: cfg, wake: mesh.Never} }

// Stats returns a summary.
func (s *Shelf) Stats() Stats { return s.stats }

// Add takes in a manifest that has been put in the window.
func (s *Shelf) Add(now mesh.Time, m *stream.Manifest) {
	if s.heardAt == 0 {
		s.lot = s.Rand.Float64()
	}
	if m == s.Window.Newest() {
		s.heardAt = now
	}
	if m.File() != "" && m.Pieces() > 1 {
		f := &file{Segment: stream.Segment{Manifest: m, Pieces: make([][]byte, m.Pieces())}, tail: stream.FileTail(m.Extras)}
		s.files = append(s.files, f)
		s.prune(m.Format)
		if m.File() == s.missed {
			s.missed = ""
		}
		if s.Window.SetElsewhere(m.Seq, f.tailBlocks()&^f.edge()); s.seeds {
			s.Window.SetElsewhere(m.Seq, f.blocks())
		}
	}
}

func (s *Shelf) prune(f stream.Format) {
	bytes := 0
	for _, held := range s.files {
		bytes += held.Offset(held.Manifest.Pieces())
	}
	for len(s.files) > f.Window()+keptSegments+1 && (bytes > keptBytes || len(s.files) > f.Window()+int(keptFor/f.Segment)) {
		bytes -= s.files[0].Offset(s.files[0].Manifest.Pieces())
		s.files = slices.Delete(s.files, 0, 1)
	}
}

// Keep takes what the mesh has brought of a segment that is about to leave the window.
func (s *Shelf) Keep(seq uint32) {
	for _, f := range s.files {
		if f.Seq == seq {
			s.gather(f)
		}
	}
}

// gather brings a file up to date, and reports whether the mesh may yet bring more of it.
func (s *Shelf) gather(f *file) (inFlight bool) {
	slot := s.Window.Slot(f.Seq)
	if slot == nil || slot.Manifest != f.Manifest {
		return false
	}
	for piece := range (slot.Have &^ f.have).All() {
		f.put(piece, slot.Pieces[piece])
	}
	return true
}

// find returns the newest file of a name, or nil.
func (s *Shelf) find(name string) (found *file) {
	for _, f := range s.files {
		if f.File() == name && (found == nil || f.Seq > found.Seq) {
			found = f
		}
	}
	return found
}

// Want begins the wait for a file, or moves its deadline: the local time by which the player needs all of it.
func (s *Shelf) Want(now mesh.Time, name string, deadline mesh.Time) {
	if w := s.wanted(name); w != nil {
		w.move(deadline)
	} else {
		s.wants = append(s.wants, &want{name: name, asked: now, deadline: deadline})
	}
}

// Unwant ends the wait for a file, with no result.
func (s *Shelf) Unwant(name string) {
	if w := s.wanted(name); w != nil {
		s.drop(w)
	}
}

// Close ends every wait, and carries no more files.
func (s *Shelf) Close() {
	for s.useless = true; len(s.wants) > 0; {
		s.finish(s.wants[0], Result{Verdict: NotCarried})
	}
}

func (s *Shelf) wanted(name string) *want {
	if i := slices.IndexFunc(s.wants, func(w *want) bool { return w.name == name }); i >= 0 {
		return s.wants[i]
	}
	return nil
}

func (s *Shelf) drop(w *want) {
	s.wants = slices.DeleteFunc(s.wants, func(other *want) bool { return other == w })
	for _, r := range w.open {
		s.Driver.CancelRange(r.Range)
		s.stats.Drawn.Base += uint64(s.Driver.Cost(r.Range)) // it may all have been sent
	}
}

func (s *Shelf) finish(w *want, r Result) {
	s.drop(w)
	if r.FromMesh > 0 {
		s.trust--
	}
	if r.Verdict == Whole {
		s.stats.Drawn.Files += uint64(s.Driver.Cost(w.span(w.blocks())))
	}
	r.Name, r.FromCDN = w.name, w.fromCDN
	s.Driver.Done(r)
}

// Answer ends a request.
func (s *Shelf) Answer(now mesh.Time, to Range, outcome Outcome, body []byte) {
	w := s.wanted(to.Name)
	if w == nil {
		return
	}
	cost := len(body)
	if outcome == Partial && cost == to.To-to.From {
		cost = s.Driver.Cost(to)
	}
	r, open := w.answered(to, cost)
	if !open {
		return
	} else if outcome == Failed {
		s.finish(w, Result{Verdict: Unanswered})
		return
	}
	s.Fetched(now, r.at, body)
	s.speed.measure(now-r.at, len(body))
	s.stats.Drawn.Base += uint64(cost)
	switch whole := r.blocks == w.blocks(); {
	case outcome == Entire && !whole:
		s.finish(w, Result{Verdict: NoRanges}) // the body may be the file, or only the range
		s.Close()
	case !s.take(w, r, body):
		s.differ(w)
	case whole:
		s.trust = vouched
	}
}

// take keeps the blocks of an answer, and reports whether they are as signed. Part of the edge is left for [Shelf.settle].
func (s *Shelf) take(w *want, r request, body []byte) bool {
	if len(body) != r.To-r.From {
		return false
	}
	body = w.setAside(r, body)
	s.gather(w.file)
	s.stats.Duplicate += int64(w.size(r.blocks & w.have))
	for piece := range r.blocks.All() {
		if !s.keep(w.file, piece, body[:w.Len(piece)]) {
			return false
		}
		body = body[w.Len(piece):]
	}
	return true
}

// settle follows a want's last answer. It reports whether what the CDN has sent of the edge is as signed.
func (s *Shelf) settle(w *want) bool {
	if !w.trimmed {
		return true
	}
	piece := w.edge().First()
	if w.bought.Has(piece) {
		return s.keep(w.file, piece, w.before, w.within)
	}
	s.stats.Duplicate += int64(len(w.within))
	return !w.edgeDiffers()
}

// keep takes a block from the CDN, for the player and for children, and reports whether it is as signed.
func (s *Shelf) keep(f *file, piece int, parts ...[]byte) bool {
	block := s.Verifier.Join(f.Manifest, piece, parts)
	if !s.Verifier.Check(f.Manifest, piece, block) {
		return false
	}
	if f.put(piece, block); s.gather(f) {
		s.Window.Put(f.Seq, piece, block)
	}
	return true
}
