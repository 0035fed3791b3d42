// Package serving is the serving half of a node, which viewers and the origin
// have in common: what it holds, who its children are, which request it serves
// next, and how fast it may send.
package serving

import (
	"iter"
	"math/bits"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
)

// Cache holds the verified pieces of the segments in flight. Its zero value is
// empty, and takes its size from the manifests.
type Cache struct {
	slots    []Slot // a ring, indexed by segment number
	last     uint32 // the number of newest
	places   int    // that count back from there to the oldest segment held
	newest   *stream.Manifest
	gains    int        // pieces, ever
	arrivals []wire.Ref // the latest of them, until the server has looked for standing requests
	servers  []*Server
	spare    [][]byte // the Pieces of the last segment to be dropped
}

// Slot is what a node holds of one segment.
type Slot struct {
	held    bool // this and seq spare a lookup the trip to the manifest
	seq     uint32
	Came    mesh.Time // its manifest
	Backlog bool      // it was old by then, so lanes do not carry it
	Have    stream.Set
	Asked   [stream.MaxLayers]uint16 // requests for its base and upper blocks, since its owner last cleared the count
	cache   *Cache
	stream.Segment
	copies [stream.MaxPieces]uint8
}

// RingSize returns the length of a ring, a power of two, with a place for every
// segment in flight and some to spare for clocks that disagree.
func RingSize(f stream.Format) int { return 1 << bits.Len(uint(f.Window()+3)) }

// Newest returns the newest manifest that the cache has ever held, or nil.
func (s *Cache) Newest() *stream.Manifest { return s.newest }

// Slot returns what is held of a segment, or nil if not even its manifest is.
func (s *Cache) Slot(seq uint32) *Slot {
	if s.slots == nil {
		return nil
	}
	if slot := s.place(seq); slot.held && slot.seq == seq {
		return slot
	}
	return nil
}

func (s *Cache) place(seq uint32) *Slot { return &s.slots[int(seq)&(len(s.slots)-1)] }

// Open makes a slot for a verified manifest, in place of an older segment's.
func (s *Cache) Open(m *stream.Manifest) *Slot {
	if old := s.slots; len(old) < RingSize(m.Format) {
		s.slots = make([]Slot, RingSize(m.Format))
		for i := range old {
			if old[i].held {
				*s.place(old[i].seq) = old[i]
				old[i].held = false // queued requests still point at it
			}
		}
	}
	if s.newest == nil || m.Seq > s.newest.Seq {
		s.newest, s.last = m, m.Seq
	}
	slot := s.place(m.Seq)
	if slot.held {
		s.Drop(slot.seq)
	}
	pieces := append(s.spare[:0], make([][]byte, m.Pieces())...)
	*slot, s.spare = Slot{held: true, seq: m.Seq, cache: s, Segment: stream.Segment{Manifest: m, Pieces: pieces}}, nil
	slot.Put(stream.ManifestPiece, m.Raw)
	s.places = len(s.slots)
	s.trim()
	return slot
}

// Drop lets go of a segment.
func (s *Cache) Drop(seq uint32) {
	if slot := s.Slot(seq); slot != nil {
		clear(slot.Pieces)
		s.spare = slot.Pieces
		slot.held, slot.Segment = false, stream.Segment{}
		s.trim()
	}
}

// trim spares [Cache.All] the empty places before the oldest segment, which are commonly half of the ring.
func (s *Cache) trim() {
	for s.places > 0 && s.Slot(s.last-uint32(s.places-1)) == nil {
		s.places--
	}
}

// All yields the segments held, oldest first.
func (s *Cache) All() iter.Seq[*Slot] {
	return func(yield func(*Slot) bool) {
		for back := s.places - 1; back >= 0; back-- {
			if slot := s.Slot(s.last - uint32(back)); slot != nil && !yield(slot) {
				return
			}
		}
	}
}

// Put stores a verified piece.
func (slot *Slot) Put(piece int, data []byte) {
	if slot.Have.Has(piece) {
		return
	}
	slot.Pieces[piece] = data
	slot.Have |= stream.Only(piece)
	slot.cache.gains++
	slot.cache.arrivals = append(slot.cache.arrivals, wire.Ref{Seq: slot.seq, Piece: piece})
}

// Copies returns how many times a piece has been sent, up to 255.
func (slot *Slot) Copies(piece int) int { return int(slot.copies[piece]) }

// Bytes returns the size of the blocks among some pieces.
func (slot *Slot) Bytes(pieces stream.Set) (n int64) {
	for piece := range (pieces &^ stream.Only(stream.ManifestPiece)).All() {
		n += int64(slot.Len(piece))
	}
	return n
}
