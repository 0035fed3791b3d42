package tracker

import (
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
)

// witness keeps the furthest manifest that an origin has sent, for one that has
// lost its disk or has a rival. It is signed, so a false tracker cannot move the numbers.
type witness struct {
	stream stream.Identity
	held   *stream.Manifest
	behind func() bool
}

// receive takes a frame from the origin: a manifest to keep, or a Subscribe that asks for it.
func (w *witness) receive(net mesh.Network, f mesh.Frame) {
	switch kind := wire.KindOf(f); {
	case kind == wire.KindPiece:
		if m, err := w.stream.Open(f.Body); err == nil && (w.held == nil || m.Seq > w.held.Seq) {
			w.held = m
		}
	case kind == wire.KindSubscribe && w.held != nil:
		piece := wire.Piece{Ref: wire.Ref{Seq: w.held.Seq}}
		if w.behind != nil && w.behind() {
			piece.Seq = 0 // the broadcast got this far, and perhaps further
		}
		net.Send(mesh.Origin, mesh.Frame{Head: piece.Append(nil), Body: w.held.Raw})
	}
}
