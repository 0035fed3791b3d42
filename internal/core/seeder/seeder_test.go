package seeder_test

import (
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/seeder"
	"layermesh/internal/core/serving"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

func TestWithLittleUploadEveryBlockLeavesAndNoChildGetsThemAll(t *testing.T) {
	s := newFixture(t, 2)
	crowd := s.crowd(8)
	s.run(20 * time.Second)
	s.wantSeeded(s.show.First, 15, crowd...)
	all := len(s.copies(crowd...))
	for _, child := range crowd {
		if n := len(s.Blocks(child)); n == 0 || n > all/2 || n != len(s.copies(child)) {
			t.Errorf("a child was sent %d of %d blocks, %d of them different", n, all, len(s.copies(child)))
		}
	}
}

func TestTheUplinkIsFilledButNeverOverfilled(t *testing.T) {
	const seconds = 20
	for _, elsewhere := range []float64{0, 0.4} {
		s := newFixture(t, 4)
		s.crowd(12)
		for range seconds * 10 {
			s.Seeder.Spent(s.Now, int(elsewhere*s.upload/10))
			s.run(time.Second / 10)
		}
		if used := elsewhere + float64(s.Scene.Spent())/seconds/s.upload; used < 0.85 || used > 1.01 {
			t.Errorf("with %v of the uplink going elsewhere, %.3f of it was used", elsewhere, used)
		}
	}
}

func TestEveryChildHearsOfASegmentAtOnceButMayHaveOnlyWhatItIsOffered(t *testing.T) {
	s := newFixture(t, 4)
	s.Say(ann, &wire.Subscribe{Stream: s.show.Tag(), Aim: 1})
	seg := s.show.Segment(s.show.First)
	s.Announce(s.Now, seg)
	s.Wake(s.NextWake())
	if told := s.Advertised(ann, seg.Seq); told != seg.Upto(1) {
		t.Errorf("ann was told of %b", told)
	}
	s.Say(ann, script.Ask(seg.Seq, 255, 0, len(seg.Pieces)-1, len(seg.Pieces)-2))
	if pieces := script.Heard[*wire.Piece](s.Scene, ann); len(pieces) != 1 || len(s.Refused(ann)) != 2 {
		t.Errorf("ann was sent %+v", pieces)
	}
}

func TestASegmentThatComesBackOutOfOrderIsOfferedAndCostsNoLaterOne(t *testing.T) {
	s := newFixture(t, 4)
	s.Say(ann, s.show.Subscribe(0))
	first := s.show.First
	for _, seq := range []uint32{first + 1, first, first + 1 - uint32(serving.RingSize(s.show.Format))} {
		s.Announce(s.Now, s.show.Segment(seq))
	}
	for _, seq := range []uint32{first, first + 1} {
		if s.Say(ann, script.Ask(seq, 255, stream.ManifestPiece)); len(s.Refused(ann)) > 0 {
			t.Errorf("ann was refused %v", s.Refused(ann))
		}
	}
}

func TestManifestsAreWithheldOnlyWhileTheUplinkIsBehind(t *testing.T) {
	s := newFixture(t, 4)
	crowd, seq := s.crowd(3), s.show.First
	s.Announce(s.Now, s.show.Segment(seq))
	s.Seeder.Spent(s.Now, int(s.upload))
	for i, child := range crowd {
		if s.Say(child, script.Ask(seq, 255, stream.ManifestPiece)); len(s.Refused(child)) != i/2 {
			t.Errorf("child %d was refused %v", i, s.Refused(child))
		}
	}
	s.Now += 2 * time.Second
	if s.Say(crowd[2], script.Ask(seq, 255, stream.ManifestPiece)); len(script.Heard[*wire.Piece](s.Scene, crowd[2])) != 1 {
		t.Error("the third is still refused")
	}
}

func TestAChildIsOfferedOnlyTheLayersThatItWants(t *testing.T) {
	s := newFixture(t, 4)
	s.Say(ann, &wire.Subscribe{Stream: s.show.Tag(), Aim: 1})
	s.run(2 * time.Second)
	if seg := s.show.Segment(s.show.First); s.Advertised(ann, seg.Seq) != seg.Upto(1) {
		t.Errorf("ann was offered %b", s.Advertised(ann, seg.Seq))
	}
}

func TestAnOutrageousClaimOfSpeedBuysLittle(t *testing.T) {
	s := newFixture(t, 3)
	crowd := s.crowd(9)
	s.join(eve, 4e9)
	s.run(20 * time.Second)
	if hers, all := len(s.Blocks(eve)), len(s.Blocks(crowd[0]))*len(crowd); hers > all/4 {
		t.Errorf("eve was sent %d blocks, and the others about %d", hers, all)
	}
}

func TestChildrenCannotTalkTheOriginOutOfItsUpload(t *testing.T) {
	s := newFixture(t, 4)
	s.crowd(12)
	for range 20 * 4 {
		from := len(s.Sent)
		s.run(time.Second / 4)
		for _, f := range s.Sent[from:] {
			if m, ok := f.Message().(*wire.Piece); ok {
				s.Say(f.To, &wire.Request{Aim: 3, HasReceipt: true, Receipt: wire.Receipt{Sent: m.Sent, Delay: time.Minute}})
			}
		}
	}
	if used := float64(s.Scene.Spent()) / 20 / s.upload; used < 0.7 {
		t.Errorf("only %.2f of the uplink was used", used)
	}
	for _, m := range script.Heard[*wire.Advert](s.Scene, script.Crowd) {
		if m.HasReport && m.Report.Upload < 0.9*s.upload {
			t.Fatalf("it told its children that it can send %.2f of its upload", m.Report.Upload/s.upload)
		}
	}
}

// Each offer is drawn by lot, so it takes many runs to show what a newcomer can expect.
func TestLiarsThatTakeEveryPlaceDoNotKeepThem(t *testing.T) {
	newcomers, blocks := 0, 0
	for seed := range uint64(20) {
		s := newFixture(t, 2)
		*s.Rand = *script.Rand(seed, 2)
		for i := range mesh.Addr(500) {
			s.join(script.Crowd+i, 4e9)
		}
		s.join(ann, 50_000)
		if !s.Told(ann, wire.KindDismiss) || !s.HungUp(ann) {
			t.Fatalf("the origin took %d children", s.Stats().Children)
		}
		s.run(time.Minute)
		s.Wipe()
		var slow []mesh.Addr
		for i := range mesh.Addr(s.Stats().Children / 3) {
			slow = append(slow, script.Crowd+500+i)
			s.join(slow[i], 50_000)
		}
		if s.run(5 * time.Second); slices.ContainsFunc(slow, s.HungUp) {
			t.Fatalf("a minute later, it hung up on %v", s.Left)
		}
		newcomers, blocks = newcomers+len(slow), blocks+len(s.copies(slow...))
	}
	if 2*blocks < 3*newcomers {
		t.Errorf("it sent %d newcomers %d blocks", newcomers, blocks)
	}
}

func TestNothingIsServedOnceItIsDue(t *testing.T) {
	s := newFixture(t, 4)
	s.join(ann, 100_000)
	s.run(s.show.Format.Delay + time.Second)
	s.Wipe()
	s.Say(ann, script.Ask(s.show.First, 0, 0, 1))
	if len(s.Refused(ann)) != 2 {
		t.Errorf("ann was sent %v", s.Sent)
	}
}

func TestChildrenComeAndGo(t *testing.T) {
	s := newFixture(t, 4)
	crowd := s.crowd(4)
	s.Say(eve, script.NewBroadcast("the club", "semi").Subscribe(0))
	s.Say(crowd[0], wire.KindUnsubscribe)
	s.Closed(s.Now, crowd[1])
	delete(s.children, crowd[2]) // falls silent
	s.run(20 * time.Second)
	if n := s.Stats().Children; n != 1 || !s.HungUp(eve) || !s.HungUp(crowd[2]) || len(s.Dialled) > 0 {
		t.Errorf("%d children are left; it hung up on %v, and dialled %v", n, s.Left, s.Dialled)
	}
}

func TestOnlyTheBroadcastersOwnManifestsAreTakenAsProof(t *testing.T) {
	s := newFixture(t, 4)
	s.Give(ann, s.show.Segment(500), stream.ManifestPiece)
	s.Give(bob, s.show.Segment(400), stream.ManifestPiece)
	s.Give(eve, script.NewBroadcast("eve", "final").Segment(600), stream.ManifestPiece)
	s.Give(eve, script.NewBroadcast("the club", "semi").Segment(700), stream.ManifestPiece)
	if m := s.Shown(); len(m) == 0 || m[0].Seq != 500 || !s.HungUp(eve) || s.HungUp(bob) {
		t.Errorf("the origin believes in %+v, and hung up on %v", m, s.Left)
	}
}

func TestAfterAnOutageEveryBaseLeavesBeforeAnyOtherLayer(t *testing.T) {
	s := newFixture(t, 3)
	s.crowd(8)
	s.Now += 5 * time.Second
	for child := range s.children {
		s.join(child, 100_000)
	}
	backlog := s.show.Live(s.Now)
	s.run(3 * time.Second)
	left := map[wire.Ref]bool{}
	for _, f := range s.Sent {
		m, ok := f.Message().(*wire.Piece)
		if !ok || m.Piece == stream.ManifestPiece {
			continue
		}
		if left[m.Ref] = true; s.show.Segment(m.Seq).LayerOf(m.Piece) > 0 {
			break
		}
	}
	for seq := s.show.First; seq <= backlog; seq++ {
		for piece := range (s.show.Segment(seq).Upto(1) &^ stream.Only(stream.ManifestPiece)).All() {
			if !left[wire.Ref{Seq: seq, Piece: piece}] {
				t.Fatalf("an upper layer left before block %d of segment %d", piece, seq)
			}
		}
	}
}

func TestAChildThatMadeWayCannotDisplaceAnotherAtOnce(t *testing.T) {
	s := newFixture(t, 2)
	s.crowd(40)
	s.run(20 * time.Second)
	s.Wipe()
	s.join(ann, 100_000)
	displaced := s.Left[0]
	s.Wipe()
	s.run(time.Second)
	if s.join(displaced, 4e9); len(s.Left) != 1 || !s.HungUp(displaced) {
		t.Errorf("when %d came back, the origin hung up on %v", displaced, s.Left)
	}
}

func TestTheFirstSegmentPutsRightAGuessAtTheLadder(t *testing.T) {
	places := func(ladder []int) int {
		s := newFixture(t, 2)
		guess := s.show.Format
		guess.Ladder = ladder
		s.Seeder = seeder.NewSeeder(s.Now, seeder.Config{Stream: s.show.Identity, Format: guess, Upload: s.upload}, s.Scene, s.Rand)
		s.Machine = s.Seeder
		s.Announce(s.Now, s.show.Segment(s.show.First))
		s.crowd(100)
		return s.Stats().Children
	}
	if got, want := places([]int{100}), places(script.Final().Format.Ladder); got != want {
		t.Errorf("it took %d children, where the right ladder gives %d", got, want)
	}
}
