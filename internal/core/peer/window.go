package peer

import (
	"layermesh/internal/core/serving"
	"layermesh/internal/core/stream"
)

// window is the segments from the next to be played onwards, and what parents
// hold of them. Only a signed manifest or the clock moves it, so no advert can.
type window struct {
	format   stream.Format
	next     uint32
	segments []segment // a ring; nil until the first manifest
}

// segment is what is to be fetched of one segment, and where it can be had.
type segment struct {
	aim     int                      // layers
	offered stream.Set               // pieces that some parent has advertised
	holders [stream.MaxPieces]uint32 // for each piece, the set of those parents
	open    stream.Set               // pieces with a request open, as of this round
	asked   stream.Set               // those of them that can be expected in time
}

func (w *window) known() bool { return w.segments != nil }

func (w *window) open(f stream.Format, next uint32) {
	*w = window{f, next, make([]segment, serving.RingSize(f))}
}

// end returns the first segment beyond the window.
func (w *window) end() uint32 { return w.next + uint32(len(w.segments)) }

// at returns a segment, or nil if it is outside the window.
func (w *window) at(seq uint32) *segment {
	if seq-w.next >= uint32(len(w.segments)) {
		return nil
	}
	return &w.segments[int(seq)&(len(w.segments)-1)]
}

func (w *window) advance() {
	*w.at(w.next) = segment{}
	w.next++
}

func (w *window) forgetHolder(parent int) {
	for i := range w.segments {
		seg := &w.segments[i]
		for piece := range seg.offered.All() {
			if seg.holders[piece] &^= 1 << parent; seg.holders[piece] == 0 {
				seg.offered &^= stream.Only(piece)
			}
		}
	}
}
