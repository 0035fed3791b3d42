package peer_test

// A download with room for everything, on which every frame has begun to take longer: somebody else
// in the home has started a download, a phone has changed cells, or the host is short of CPU.

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/known"
	"layermesh/internal/lab/script"
)

func TestALongerWayDownWithAmpleRoomDoesNotCostTheBase(t *testing.T) {
	for _, longer := range []time.Duration{250 * time.Millisecond, 400 * time.Millisecond, 600 * time.Millisecond} {
		t.Run(fmt.Sprint(longer), func(t *testing.T) {
			v := newViewer(t, ann, bob, cat, dan, eve, script.Crowd, script.Crowd+1)
			v.show.Format.Ladder, v.cover = []int{400, 500, 700}, 8
			v.join(8).run(20 * time.Second)
			v.wantUnbroken()

			type answer struct {
				sent mesh.Time
				from mesh.Addr
				ref  wire.Ref
			}
			var coming []answer
			for _, q := range v.parents {
				q.late = longer
				q.serve = func(seg stream.Segment, piece int) []byte {
					coming = append(coming, answer{v.Now, q.addr, wire.Ref{Seq: seg.Seq, Piece: piece}})
					return nil
				}
			}
			from := len(v.picture)
			for range 120 * 20 {
				for v.run(50 * time.Millisecond); len(coming) > 0 && coming[0].sent+longer <= v.Now; coming = coming[1:] {
					a := coming[0]
					m := wire.Piece{Ref: a.ref, Sent: wire.StampAt(v.Now - longer)}
					v.Deliver(a.from, mesh.Frame{Head: m.Append(nil), Body: v.show.Segment(a.ref.Seq).Pieces[a.ref.Piece]})
				}
			}
			if got := v.picture[from:]; bytes.Count(got, []byte("0")) > 1 {
				t.Errorf("it skipped %d of %d, and takes its download for %.0f kbps: %q", bytes.Count(got, []byte("0")), len(got), v.Stats().Download/mesh.Kbps, got)
			}
		})
	}
}

// The same in a mesh, where there are other parents to be had.
func TestHowOftenALongerWayDownCostsTheBaseInAMesh(t *testing.T) {
	if (known.Rate{Bug: "test-7", Symptom: `one skipped [2-9] of`, Failed: 3, Of: 200, Few: 3}).Holds(t) {
		return
	}
	wantTheBaseInAMesh(t, 500*time.Millisecond)
}

func TestAWayDownOfTwoSecondsDoesNotCostTheBase(t *testing.T) {
	t.Parallel()
	wantTheBaseInAMesh(t, 2*time.Second)
}

// Handshakes now take nearly as long as they are usually allowed, so some new parents come, and others do not.
func TestAWayDownOfOverASecondDoesNotCostTheBase(t *testing.T) {
	t.Parallel()
	wantTheBaseInAMesh(t, 1500*time.Millisecond)
}

func wantTheBaseInAMesh(t *testing.T, longer time.Duration) {
	w := newTown(t, []int{400, 500, 700}, 20*mesh.Mbps)
	for range 40 {
		w.join(3.2 * mesh.Mbps)
		w.run(200 * time.Millisecond)
	}
	w.run(30 * time.Second)
	slowed := w.viewers[32:]
	for _, n := range slowed {
		n.longer = longer
	}
	w.watch(2 * time.Minute)
	for _, n := range slowed {
		if skips := bytes.Count(n.picture, []byte("0")); skips > 1 {
			t.Errorf("one skipped %d of %d: %q", skips, len(n.picture), n.picture)
		}
	}
}
