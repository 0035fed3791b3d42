package serving_test

import (
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/serving"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

func TestASlowUplinkKeepsTheRequestThatItNeedsNext(t *testing.T) {
	s := newFixture(t, 5000, ann, bob)
	s.Run(time.Second)
	top := s.Newest().Pieces() - 1
	s.Say(ann, script.Ask(s.seq, 0, top))
	s.Say(bob, script.Ask(s.seq, 0, top))
	s.Run(3 * time.Second)
	s.wantServed(ann, bob)
}

func TestANewChildThatIsCatchingUpDoesNotMakeTheMeshSeemLate(t *testing.T) {
	s := newFixture(t, 100_000, ann)
	lateness := func() float64 {
		s.askHonestly(ann, script.Ask(s.seq, 0, 1))
		d := serving.NewDemand(s.Server)
		d.Review(func(*stream.Manifest) float64 { return 1 })
		return d.Lateness()
	}
	atFirst := lateness()
	if s.Run(4500 * time.Millisecond); atFirst > 0 || lateness() == 0 {
		t.Errorf("at first the lateness was %v, and later %v", atFirst, lateness())
	}
}

func TestAChildThatAsksForManySharesGivesWayBeforeItIsThrottled(t *testing.T) {
	s := newFixture(t, 200_000, ann, eve)
	for i := range mesh.Addr(100) { // which makes a share small
		s.Adopt(s.Now, script.Crowd+i, *s.show.Subscribe(0))
	}
	for s.Run(time.Second); s.Greed(s.Child(eve)) < 5; s.Run(30 * time.Millisecond) {
		s.askHonestly(eve, script.Ask(s.seq, 0, 1))
	}
	s.Wipe()
	s.busy(100 * time.Millisecond)
	s.Say(eve, script.Ask(s.seq, 100, 2))
	s.Say(ann, script.Ask(s.seq, 80, 3))
	s.Run(300 * time.Millisecond)
	s.wantServed(ann, eve)
}

func TestTakingWhatWasOfferedIsNoFaultWhileTheUplinkIsIdle(t *testing.T) {
	s := newFixture(t, 1_000_000, ann)
	for i := range mesh.Addr(400) {
		s.Adopt(s.Now, script.Crowd+i, *s.show.Subscribe(0))
	}
	c := s.Child(ann)
	c.Offered = make([]serving.Offer, serving.RingSize(s.show.Format))
	c.Offer(s.seq).Pieces = s.Slot(s.seq).Have
	for piece := 1; piece < s.Newest().Pieces(); piece++ {
		s.askHonestly(ann, script.Ask(s.seq, 0, piece))
		s.Run(30 * time.Millisecond)
	}
	if refused := s.Refused(ann); len(refused) > 0 {
		t.Errorf("ann was refused %v", refused)
	}
}

func TestOneThatOpensTooManyRequestsCannotComeStraightBack(t *testing.T) {
	s := newFixture(t, 100_000, eve)
	s.Say(eve, script.Ask(s.seq, 0, slices.Repeat([]int{1}, serving.MaxOpen)...))
	s.Forget(eve)
	if s.Run(time.Minute); s.ChargeAnswer(s.Now, eve) == nil {
		t.Error("it is answered a minute later")
	}
}

func TestANewcomerIsSentTheManifestThatItMayPlayFirst(t *testing.T) {
	s := newFixture(t, 100_000)
	s.stock(s.seq + uint32(s.show.Format.Window()) - 2)
	s.Adopt(s.Now, ann, *s.show.Subscribe(0))
	if got := script.Heard[*wire.Piece](s.Scene, ann); len(got) != 2 || got[1].Seq != s.seq {
		t.Errorf("ann was sent %+v", got)
	}
}

func TestAnIdleServerGathersAChildsNewsIntoFewAdverts(t *testing.T) {
	s := newFixture(t, 1_000_000, ann)
	seg := s.show.Segment(s.seq + 1)
	slot := s.Open(seg.Manifest)
	for piece := 1; piece <= 10; piece++ {
		slot.Put(piece, seg.Pieces[piece])
		s.Run(50 * time.Millisecond)
		s.Advertise(s.Now)
	}
	if n := len(script.Heard[*wire.Advert](s.Scene, ann)); n > 4 {
		t.Errorf("ann was sent %d adverts in half a second", n)
	}
}

func TestABlockJustLongerThanASliceLeavesNoRunt(t *testing.T) {
	s := newFixture(t, 100_000)
	block := make([]byte, s.up.SliceLen())
	if n := s.up.SendPiece(s.Now, ann, wire.Piece{Ref: wire.Ref{Seq: s.seq, Piece: 1}}, block); n != len(block) {
		t.Errorf("%d of its %d bytes were sent", n, len(block))
	}
}

func TestAnUplinkThatIsFullOfOverheadStillHasAGoodput(t *testing.T) {
	s := newFixture(t, 10_000)
	for range 60 {
		s.busy(2 * time.Second)
		s.Run(time.Second)
	}
	if s.up.Goodput() <= 0 {
		t.Errorf("it has %v, by which every wait is divided", s.up.Goodput())
	}
}

func TestOfferedBlocksLeaveInTheOriginsOrderWhateverTheChildClaims(t *testing.T) {
	s := newFixture(t, 100_000, ann)
	c, newest := s.Child(ann), s.seq+3
	s.Run(3 * time.Second)
	s.stock(newest)
	c.Offered = make([]serving.Offer, serving.RingSize(s.show.Format))
	for piece := 1; piece <= 4; piece++ {
		(*serving.Offerer)(s.Server).Offer(s.Now, c, s.Slot(newest), piece, 0.5, false)
	}
	(*serving.Offerer)(s.Server).Offer(s.Now, c, s.Slot(s.seq), 1, 0.25, false)
	s.Say(ann, script.Ask(newest, 255, 1, 2, 3, 4))
	s.Say(ann, script.Ask(s.seq, 0, 1))
	s.Run(time.Second)
	if sent := s.Blocks(ann); len(sent) != 5 || slices.Index(sent, wire.Ref{Seq: s.seq, Piece: 1}) > 2 {
		t.Errorf("it sent %v", sent)
	}
}

func TestARequestQueuesForAsLongAsItSaysAndNoOtherWaitsForThat(t *testing.T) {
	s := newFixture(t, 100_000, ann, bob, cat)
	s.up.Hold(s.Now + 1500*time.Millisecond)
	for child, patience := range map[mesh.Addr]time.Duration{ann: 1600 * time.Millisecond, cat: 1200 * time.Millisecond} {
		m := script.Ask(s.seq, 0, 1)
		m.Patience = patience
		s.Say(child, m)
	}
	s.Say(bob, script.Ask(s.seq, 0, 1))
	if s.Run(time.Second); len(s.Refused(bob)) != 1 || len(s.Refused(cat)) != 0 {
		t.Errorf("after a second, bob was refused %v, and cat %v", s.Refused(bob), s.Refused(cat))
	}
	if s.Run(time.Second); len(s.Refused(cat)) != 1 {
		t.Error("cat was not refused")
	}
	s.wantServed(ann)
}

func TestTheOriginKeepsARequestNoLongerForItsPatience(t *testing.T) {
	s := newFixture(t, 100_000, ann)
	c := s.Child(ann)
	c.Offered = make([]serving.Offer, serving.RingSize(s.show.Format))
	c.Offer(s.seq).Pieces = s.Slot(s.seq).Have
	s.up.Hold(s.Now + 1500*time.Millisecond)
	m := script.Ask(s.seq, 0, 1)
	m.Patience = 1600 * time.Millisecond
	s.Say(ann, m)
	if s.Run(time.Second); len(s.Refused(ann)) != 1 {
		t.Error("it was not refused")
	}
}
