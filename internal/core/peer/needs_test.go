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
