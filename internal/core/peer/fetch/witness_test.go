package fetch_test

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

func TestTheOriginIsShownAManifestThatItHasNotNamed(t *testing.T) {
	v := newViewer(t)
	v.add(origin, plenty, 0)
	v.add(ann, plenty, 0)
	v.offerOf(origin, v.seg.Seq+1, stream.Only(stream.ManifestPiece))
	v.Now += time.Minute
	for later, want := range []int{0, 1, 0} { // named; not named; too soon after that
		seq, before := v.seg.Seq+1+uint32(later), len(script.Heard[*wire.Piece](v.Scene, origin))
		piece := wire.Piece{Ref: wire.Ref{Seq: seq}, Sent: wire.StampAt(v.Now)}
		v.Receive(v.Now, ann, mesh.Frame{Head: piece.Append(nil), Body: v.show.Segment(seq).Raw})
		if got := len(script.Heard[*wire.Piece](v.Scene, origin)) - before; got != want {
			t.Errorf("the origin was shown segment %d %d times, want %d", seq, got, want)
		}
	}
}
