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

// The viewer is queued in a full mesh. Then Bob leaves, Ann is queued too, and the origin has
// ten base layers for it alone.
func TestAViewerLeftWithAnIdleOriginAndAnotherWhoIsQueuedIsLetIn(t *testing.T) {
	v := newViewer(t, mesh.Origin, ann, bob)
	base := v.show.Format.Rate(1)
	v.cover = 0.8
	v.parent(mesh.Origin).report = func(r *wire.Report) { *r = wire.Report{Upload: 1e6, Share: r.Share} }
	v.join(0.7).run(20 * time.Second)
	v.wantReason(status.NoRoom)

	v.parent(mesh.Origin).report = func(r *wire.Report) { *r = wire.Report{Upload: 1e6, Share: 10 * base} }
	v.parent(ann).report = func(r *wire.Report) { r.Aim, r.Share = 0, 0 }
	v.parent(ann).holds = func(stream.Segment) stream.Set { return stream.Only(stream.ManifestPiece) }
	v.Closed(v.Now, bob)
	v.parents = v.parents[:2]
	if v.run(10 * time.Minute); len(v.picture) == 0 {
		t.Errorf("ten minutes later it has had no picture, says %v, and believes in a supply of %.2f base layers", v.reason, v.Stats().Supply/base)
	}
}

// Sixty viewers of 0.3 Mbps fill a mesh, and then all vanish but a few who are queued.
// The origin alone could send each of those the base twice over. Nobody lies.
func TestTheQueueIsLetInWhenEveryoneElseHasLeft(t *testing.T) {
	for _, c := range []struct {
		few   int
		after time.Duration
	}{{2, 41840 * time.Millisecond}, {4, 33700 * time.Millisecond}} {
		w := newTown(t, []int{400, 500, 700}, 4*mesh.Mbps)
		for range 60 {
			w.join(0.3 * mesh.Mbps)
			w.run(200 * time.Millisecond)
		}
		w.run(c.after)
		var left []*townNode
		for _, n := range slices.Backward(w.viewers) {
			if n.reason == status.NoRoom && n.peer.Stats().Aim == 0 && len(left) < c.few {
				left = append(left, n)
			} else if delete(w.nodes, n.addr); c.few == 4 {
				w.nodes[mesh.Tracker(0)].machine.Closed(w.now, n.addr)
			}
		}
		if len(left) == 0 {
			continue
		}
		if w.run(10 * time.Minute); w.watch(10*time.Second) < 0.99 {
			t.Errorf("ten minutes later, of the %d who are left, one says %v and played %q", len(left), left[0].reason, left[0].picture)
		}
	}
}
