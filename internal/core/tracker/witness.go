package tracker

import (
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
)

// witness keeps the furthest manifest that an origin has sent, for one that has
// an old disk or a rival. It is signed, so a false tracker cannot move the numbers.
type witness struct {
	stream stream.Identity
	held   *stream.Manifest
}

// keep takes a manifest from an origin. Two rivals may be in step, so that neither is ever behind. One that has given
// the same number another time is therefore shown the first at once.
func (w *witness) keep(net mesh.Network, raw []byte) {
	m, err := w.stream.Open(raw)
	switch {
	case err != nil:
	case w.held == nil || m.Seq > w.held.Seq:
		w.held = m
	case m.Seq == w.held.Seq && m.Mark() != w.held.Mark():
		w.show(net, m.Seq)
	}
}

// Segment returns the length of a segment, or 0 until an origin has sent a manifest.
func (t *Tracker) Segment() time.Duration {
	if t.witness.held == nil {
		return 0
	}
	return t.witness.held.Format.Segment
}

// show answers an origin that has none from the given number on.
func (w *witness) show(net mesh.Network, beyond uint32) {
	if w.held != nil && w.held.Seq >= beyond {
		piece := wire.Piece{Ref: wire.Ref{Seq: w.held.Seq}}
		net.Send(mesh.Origin, mesh.Frame{Head: piece.Append(nil), Body: w.held.Raw})
	}
}
