package peer_test

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
)

// The parents have no block for a second, by when they have all said how small their shares are.
func TestANewcomerGoesBackNoFurtherThanItsOwnLinksBearOut(t *testing.T) {
	v := newViewer(t, crowd(7)...)
	v.Now += 20 * time.Second
	v.cover = 5
	came := v.Now
	for _, q := range v.parents {
		q.report = func(r *wire.Report) { r.Share /= 3 }
		q.holds = func(stream.Segment) stream.Set {
			if v.Now < came+time.Second {
				return stream.Only(stream.ManifestPiece)
			}
			return everything
		}
	}
	v.join(10).run(3 * time.Second)
	oldest := mesh.Never
	for _, f := range v.Sent {
		if m, ok := f.Message().(*wire.Request); ok {
			for _, w := range m.Wants {
				if w.Piece != stream.ManifestPiece {
					oldest = min(oldest, v.show.Segment(w.Seq).Due)
				}
			}
		}
	}
	if left := oldest - came; oldest == mesh.Never || left < v.show.Format.Delay/2 {
		t.Errorf("it went back to a segment that had %v left", left)
	}
}
