package peer_test

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

func TestTheOriginIsToldOfABlockThatOnlyALiarHas(t *testing.T) {
	v := watching(t, mesh.Origin, ann, bob, cat)
	if needs := script.Heard[*wire.Needs](v.Scene, mesh.Origin); len(needs) > 0 && len(needs[len(needs)-1].Holdings) > 0 {
		t.Errorf("with every block to be had, it needs %+v", needs[len(needs)-1])
	}
	lost := stream.Only(v.live().Manifest.Pieces() - 1)
	for _, q := range v.parents {
		q.holds = func(stream.Segment) stream.Set { return everything &^ lost }
	}
	v.wipe()
	v.run(4 * time.Second)
	v.Say(eve, &wire.Invite{Stream: v.show.Tag(), Share: 1e7})
	v.Say(eve, &wire.Advert{Sent: wire.StampAt(v.Now), Holdings: []wire.Holding{{Seq: v.live().Seq - 2, Pieces: lost}}})
	v.run(300 * time.Millisecond)
	needs := script.Heard[*wire.Needs](v.Scene, mesh.Origin)
	if len(needs) == 0 || len(needs[len(needs)-1].Holdings) < 2 {
		t.Fatalf("the origin was told %+v", needs)
	}
	for _, h := range needs[len(needs)-1].Holdings {
		if h.Pieces != lost || h.Seq == v.live().Seq {
			t.Errorf("it needs %b of segment %d, and %d is the newest", h.Pieces, h.Seq, v.live().Seq)
		}
	}
	if v.Told(ann, wire.KindNeeds) {
		t.Error("a viewer was told too")
	}
}

func TestAChildOfTheOriginIsSentItsFirstBlocksWithoutARoundTrip(t *testing.T) {
	w := newTown(t, []int{400, 500, 700}, 12*mesh.Mbps)
	n := w.join(3.2 * mesh.Mbps)
	w.run(20*time.Second - time.Millisecond)
	before := n.peer.Stats()
	w.run(time.Millisecond + 2*(n.away+w.nodes[mesh.Origin].away))
	if after := n.peer.Stats(); after.FromOrigin == before.FromOrigin || after.DuplicateBytes > 0 {
		t.Errorf("a round trip after a segment came out, it had %d bytes of it, and had wasted %d", after.FromOrigin-before.FromOrigin, after.DuplicateBytes)
	}
}
