package seeder_test

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

func TestOnStandingRequestsAWholeSegmentLeavesAsFastAsTheLineAllows(t *testing.T) {
	const copies = 15
	s := newCrowdFixture(t, 60*mesh.Mbps)
	crowd := s.crowd(90)
	for _, child := range crowd {
		s.Say(child, &wire.Needs{Standing: 250_000})
	}
	clear(s.children) // so that none asks for anything
	s.Wipe()
	s.Announce(s.Now, s.show.Segment(s.show.First))
	s.Run(s.show.Format.Segment / copies * 4 / 3) // with headers and manifests
	s.wantSeeded(s.show.First, 1, crowd...)
	for _, child := range crowd {
		if pieces := script.Heard[*wire.Piece](s.Scene, child); len(pieces) == 0 || pieces[0].Piece != stream.ManifestPiece {
			t.Fatalf("child %d was not sent the manifest first: %+v", child, pieces)
		}
	}
}

func TestNoMoreIsSentUnaskedThanAStandingRequestAllows(t *testing.T) {
	s := newFixture(t, 15)
	s.Say(ann, s.show.Subscribe(100_000))
	for _, allowed := range []int64{0, 40_000, 0} {
		before := s.Stats().Served
		s.Say(ann, &wire.Needs{Standing: float64(allowed)})
		if s.run(time.Second); s.Stats().Served-before > allowed || s.Stats().Served-before < allowed/2 {
			t.Errorf("ann allowed %d bytes, and was sent %d", allowed, s.Stats().Served-before)
		}
	}
}

func TestABlockThatAStandingRequestFailedToBringIsOfferedOnceItIsNeeded(t *testing.T) {
	s, seq := newFixture(t, 15), script.Final().First
	s.join(ann, 100_000)
	s.Say(ann, &wire.Needs{Standing: 1e6})
	if s.run(time.Second); s.Advertised(ann, seq).Has(1) {
		t.Error("ann was told of a block that was on its way, and might ask for it again")
	}
	s.need(seq, stream.Only(1), ann)
	if s.run(time.Second); s.copies(ann)[wire.Ref{Seq: seq, Piece: 1}] != 2 {
		t.Errorf("ann was sent %v", s.Blocks(ann))
	}
}

func TestABlockOfABacklogIsSentOnceToAChildWithAStandingRequest(t *testing.T) {
	s, oldest := returning(t, 15)
	s.Say(ann, s.show.Subscribe(100_000))
	base := s.show.Segment(oldest+2).Upto(1) &^ stream.Only(stream.ManifestPiece)
	for range 2 { // the second crosses with any blocks
		s.Say(ann, &wire.Needs{Standing: 1e6, Holdings: []wire.Holding{{Seq: oldest + 2, Pieces: base}}})
		s.run(200 * time.Millisecond)
	}
	s.Say(ann, script.Ask(oldest+2, 255, 1)) // and so does this
	if s.run(time.Second); s.copies(ann)[wire.Ref{Seq: oldest + 2, Piece: 1}] != 1 {
		t.Errorf("ann was sent %v", s.Blocks(ann))
	}
}
