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

func TestANewcomerToATightMeshGoesBackOnStandbyAndStartsOnlyWhenItCanGoOn(t *testing.T) {
	for _, spread := range []time.Duration{2 * time.Second, 5500 * time.Millisecond} {
		v := newViewer(t, crowd(7)...)
		v.Now += 20 * time.Second
		came, delay := v.Now, v.show.Format.Delay
		v.cover, v.refuses = 1.25, func(w wire.Want) bool {
			if w.Piece != stream.ManifestPiece && !w.Standby && len(v.picture) == 0 && v.show.Segment(w.Seq).Due-came < delay*3/4 {
				t.Errorf("it asked for old segment %d ahead of those who are watching", w.Seq)
			}
			return false
		}
		for _, q := range v.parents {
			q.holds = func(seg stream.Segment) stream.Set {
				if seg.Due-v.Now > delay-spread {
					return stream.Only(stream.ManifestPiece) | stream.Only(1)
				}
				return everything
			}
		}
		if v.join(1.2).run(delay/2 + time.Second/2); len(v.picture) == 0 && spread < delay/2 {
			t.Errorf("where a base takes %v to spread, it soon played %q", spread, v.picture)
		}
		v.run(delay)
		v.wantUnbroken()
	}
}
