package peer_test

import (
	"bytes"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/known"
	"layermesh/internal/lab/script"
)

// Quality returns after a long queue, which may have been somebody else's.
func TestHowOftenOneLongQueueIsTakenForMany(t *testing.T) {
	if (known.Rate{Failed: 0, Of: 1000, Few: 20}).Holds(t) {
		return
	}
	v := watching(t, ann, bob)
	v.parent(ann).late, v.parent(bob).late = 400*time.Millisecond, 400*time.Millisecond
	v.run(11 * time.Second)
	v.parent(ann).late, v.parent(bob).late = 0, 0
	v.run(30 * time.Second)
	v.wantLately("333")
	v.wantUnbroken()
}

func TestAFewParentsCannotFeignAQueue(t *testing.T) {
	v := watching(t, ann, bob, cat, dan, eve)
	v.parent(dan).late, v.parent(eve).late = time.Second, time.Second
	v.run(15 * time.Second)
	v.wantLately("333")
}

// The machine of its only parent is frozen for a moment, clock and all, so every later stamp is that much older.
func TestAParentWhoseClockStoodStillIsNotTakenForAQueue(t *testing.T) {
	v := watching(t, ann)
	q := v.parent(ann)
	q.late = 1300 * time.Millisecond
	q.serve = func(seg stream.Segment, piece int) []byte {
		m := wire.Piece{Ref: wire.Ref{Seq: seg.Seq, Piece: piece}, Sent: wire.StampAt(v.Now - q.late)}
		v.Deliver(ann, mesh.Frame{Head: m.Append(nil), Body: seg.Pieces[piece]})
		return nil
	}
	v.run(30 * time.Second)
	v.wantLately("33333333333333333333")
	v.wantUnbroken()
}

// Each loss is shorter than the round trip, so no block seems to have been sent before it was asked for.
func TestADistantParentWhoseClockLostALittleIsNotTakenForAQueue(t *testing.T) {
	const ms = time.Millisecond
	for _, losses := range [][]time.Duration{{0}, {160 * ms}, {280 * ms}, {90 * ms, 90 * ms}} {
		w := newTown(t, []int{400, 500, 700}, 12*mesh.Mbps)
		n := w.join(3.2 * mesh.Mbps)
		n.longer = 300 * ms
		w.run(40 * time.Second)
		for _, loss := range losses {
			for range loss / ms {
				w.run(ms)
				w.nodes[mesh.Origin].lost += ms
			}
			w.run(5 * time.Second)
		}
		if w.run(30 * time.Second); !bytes.HasSuffix(n.picture, []byte("3333333333")) {
			t.Errorf("after losses of %v it played %s", losses, n.picture)
		}
	}
}

func TestClocksThatDriftApartAreNotTakenForAQueue(t *testing.T) {
	v := watching(t, ann)
	q := v.parent(ann)
	v.offAir = v.Now
	for range 24 { // two minutes, at 200 parts in a million
		q.late += time.Millisecond
		v.run(5 * time.Second)
	}
	v.wipe()
	m := wire.Piece{Ref: wire.Ref{Seq: v.live().Seq, Piece: 1}, Sent: wire.StampAt(v.Now - q.late)}
	v.Deliver(ann, mesh.Frame{Head: m.Append(nil), Body: v.live().Pieces[1]})
	v.run(3 * time.Second)
	if told := script.Heard[*wire.Request](v.Scene, ann)[0]; !told.HasReceipt || told.Receipt.Delay > 5*time.Millisecond {
		t.Errorf("of a block that met no queue, its parent was told %+v", told)
	}
}

// Nobody offers that block, so the rule for one that could be asked for does not apply.
func TestNoOtherLayerIsAskedForWhileABaseIsLate(t *testing.T) {
	v := watching(t, ann, bob)
	late := v.show.Segment(v.live().Seq + 1)
	for _, q := range v.parents {
		q.holds = func(seg stream.Segment) stream.Set {
			if seg.Seq == late.Seq {
				return everything &^ stream.Only(1)
			}
			return everything
		}
	}
	v.runUntil(late.Due - late.Format.Delay/4)
	v.wipe()
	v.runUntil(late.Due - time.Second)
	for _, q := range v.parents {
		for _, m := range script.Heard[*wire.Request](v.Scene, q.addr) {
			for _, w := range m.Wants {
				if layer := v.show.Segment(w.Seq).LayerOf(w.Piece); layer > 0 {
					t.Fatalf("it asked for layer %d of segment %d", layer, w.Seq)
				}
			}
		}
	}
}
