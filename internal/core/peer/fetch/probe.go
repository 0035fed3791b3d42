package fetch

import "layermesh/internal/core/wire"

// Open is for the probe.
func (f *Fetcher) Open(seq uint32, piece int) bool {
	return f.requests.askedOf(wire.Ref{Seq: seq, Piece: piece}) != 0
}

// Depth is for the probe.
func (f *Fetcher) Depth() float64 { return f.depth.age.Seconds() }
