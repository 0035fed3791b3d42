package peer_test

// A queue that outlives the crowd that caused it.

import (
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/status"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
)

// queuedViewer has waited for 20 s in a full mesh.
func queuedViewer(t *testing.T) *viewer {
	v := newViewer(t, mesh.Origin, ann, bob)
	v.cover, v.refuses = 0.8, onStandby
	v.parent(mesh.Origin).report = func(r *wire.Report) { *r = wire.Report{Upload: 1e6, Share: r.Share} }
	v.join(0.7).run(20 * time.Second)
	return v
}

func TestAViewerThatWaitsInAFullMeshKeepsSayingThatThereIsNoRoom(t *testing.T) {
	v := queuedViewer(t)
	for waited := 20 * time.Second; waited < 3*time.Minute; waited += time.Second {
		if v.reason != status.NoRoom {
			t.Fatalf("after %v it says %v", waited, v.reason)
		}
		v.run(time.Second)
	}
}

// The viewer is queued in a full mesh. Then Bob leaves, Ann is queued too, and the origin has
// ten base layers for it alone.
func TestAViewerLeftWithAnIdleOriginAndAnotherWhoIsQueuedIsLetIn(t *testing.T) {
	v := queuedViewer(t)
	base := v.show.Format.Rate(1)
	v.wantReason(status.NoRoom)

	v.parent(mesh.Origin).report = func(r *wire.Report) { *r = wire.Report{Upload: 1e6, Share: 10 * base} }
	v.parent(ann).report = func(r *wire.Report) { r.Aim, r.Share = 0, 0 }
	v.parent(ann).holds = func(stream.Segment) stream.Set { return stream.Only(stream.ManifestPiece) }
	v.refuses = nothing
	v.Closed(v.Now, bob)
	v.parents = v.parents[:2]
	if v.run(10 * time.Minute); len(v.picture) == 0 {
		t.Errorf("ten minutes later it has had no picture, says %v, and believes in a supply of %.2f base layers", v.reason, v.Stats().Supply/base)
	}
}

// Sixty viewers of 0.3 Mbps fill a mesh. Its one fast viewer vanishes, and while the queue reads it as overfull, so do all
// but a few of the queue. Those find each other before the origin, which could send each the base twice over. Nobody lies.
func TestTheQueueIsLetInWhenEveryoneElseHasLeft(t *testing.T) {
	for _, few := range []int{2, 4} {
		w := newTown(t, []int{400, 500, 700}, 4*mesh.Mbps)
		vanish := func(n *townNode) {
			delete(w.nodes, n.addr)
			w.nodes[mesh.Tracker(0)].machine.Closed(w.now, n.addr)
		}
		fast := w.join(4 * mesh.Mbps)
		for i := range 60 {
			if n := w.join(0.3 * mesh.Mbps); i >= 30 {
				n.unreachable = mesh.Origin
			}
			w.run(200 * time.Millisecond)
		}
		w.run(30 * time.Second)
		vanish(fast)
		var left []*townNode
		for end := w.now + time.Minute; len(left) < few; w.run(100 * time.Millisecond) {
			if w.now > end {
				t.Fatal("too few were queued in an overfull mesh")
			}
			left = slices.DeleteFunc(slices.Clone(w.viewers[31:]), func(n *townNode) bool {
				return n.peer.Stats().Aim > 0 || n.peer.Stats().Supply > 1.05*w.show.Format.Rate(1)
			})
		}
		left = left[:few]
		for _, n := range w.viewers {
			if !slices.Contains(left, n) {
				vanish(n)
			}
		}
		w.run(30 * time.Second)
		for _, n := range left {
			n.unreachable = 0
		}
		if w.run(time.Minute); w.watch(10*time.Second) < 0.99 {
			t.Errorf("a minute later, of the %d who are left, one says %v and played %q", few, left[0].reason, left[0].picture)
		}
	}
}
