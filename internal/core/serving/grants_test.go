package serving_test

import (
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

// withRoomFor returns a server that offers every stripe, and can grant so many lanes.
func withRoomFor(t *testing.T, lanes float64, children ...mesh.Addr) *fixture {
	s := newFixture(t, 50_000, children...)
	for k := range s.Newest().Stripes().All() {
		s.OfferStripe(k, 0.1)
	}
	s.ReviewGrants(s.Now, (lanes+0.5)*s.Newest().StripeRate())
	return s
}

// want has a child ask for some lanes from the next segment on, and returns those that it then holds.
func (s *fixture) want(child mesh.Addr, stripes stream.Stripes, reach uint8) (held stream.Stripes) {
	m := &wire.Request{Aim: 1, HasLanes: true, Lanes: wire.Lanes{Stripes: stripes, From: s.seq + 1}}
	for k := range stripes.All() {
		m.Lanes.Reach[k] = reach
	}
	s.askHonestly(child, m)
	for k := range stream.MaxStripes {
		if s.Feeds(child, k) {
			held |= stream.Stripe(k)
		}
	}
	return held
}

// pass stocks the next segment, and returns to whom each block of it then went, in order.
func (s *fixture) pass() (to []mesh.Addr) {
	s.Wipe()
	s.seq++
	s.stock(s.seq)
	s.Serve(s.Now)
	s.Run(time.Second)
	for _, f := range s.Sent {
		if m, ok := f.Message().(*wire.Piece); ok && m.Offset == 0 && m.Piece != stream.ManifestPiece {
			to = append(to, f.To)
		}
	}
	return to
}

func TestNoMoreLanesAreGrantedThanTheUploadCarriesAndNoneIsTakenForAnother(t *testing.T) {
	s := withRoomFor(t, 3, ann, bob, cat)
	if anns, cats := s.want(ann, 0b11, 0), s.want(cat, 0b11111, 0); anns != 0b11 || cats != 0b1 {
		t.Errorf("ann holds %b, and cat %b", anns, cats)
	}
	if held := s.want(bob, 0b1, 255); held != 0 {
		t.Errorf("bob holds %b", held)
	}
	told := script.Heard[*wire.Advert](s.Scene, bob)
	if len(told) != 1 || !told[0].HasGrant || told[0].Grant.Stripes != 0 || told[0].Grant.Room != 0 {
		t.Errorf("bob was told %+v", told)
	}
	if to := s.pass(); !slices.Equal(slices.Sorted(slices.Values(to)), []mesh.Addr{ann, ann, cat}) {
		t.Errorf("blocks went to %v", to)
	}
}

func TestAFullParentMakesWayOnlyForAFarLargerTree(t *testing.T) {
	for _, c := range []struct {
		anns, bobs uint8
		moves      bool
	}{{0, 2, false}, {0, 3, true}, {10, 20, false}, {10, 21, true}} {
		s := withRoomFor(t, 1, ann, bob)
		s.Now += 5 * time.Second
		s.want(ann, 1, c.anns)
		if held := s.want(bob, 1, c.bobs); (held == 1) != c.moves || s.Feeds(ann, 0) == c.moves {
			t.Errorf("%+v: bob holds %b, and the stripe has %d lanes", c, held, s.Fed(0))
		}
	}
}

func TestARepairOfTheBaseTakesItsTurnAmongTheLanes(t *testing.T) {
	s := withRoomFor(t, 3, ann, bob, cat)
	s.want(ann, 0b011, 0)
	s.want(cat, 0b100, 0)
	s.Wipe()
	old := s.seq
	s.seq++
	s.stock(s.seq)
	s.askHonestly(bob, &wire.Request{Aim: 1, Wants: []wire.Want{{Ref: wire.Ref{Seq: old, Piece: 1}}}})
	s.Run(300 * time.Millisecond)
	if got := s.Blocks(bob); len(got) != 1 {
		t.Errorf("bob was sent %v", got)
	}
}

func TestAFullParentStillChangesOneStripeForAnother(t *testing.T) {
	s := withRoomFor(t, 2, ann)
	s.want(ann, 0b011, 0)
	if held := s.want(ann, 0b110, 0); held != 0b110 {
		t.Errorf("ann holds %b", held)
	}
}

func TestOneChildOfManyCannotTakeEveryLane(t *testing.T) {
	var children []mesh.Addr
	for i := range mesh.Addr(12) {
		children = append(children, script.Crowd+i)
	}
	s := withRoomFor(t, 9, children...)
	if held := s.want(children[0], s.Newest().Stripes(), 255); held.Len() > 2 {
		t.Errorf("it holds %b", held)
	}
}

func TestAChildThatCameFirstGivesBackWhatIsOverItsShareWhateverItSaysThatItReaches(t *testing.T) {
	s := withRoomFor(t, 6, eve)
	if held := s.want(eve, 0b111111, 255); held.Len() != 6 {
		t.Fatalf("alone, eve holds %b", held)
	}
	for _, child := range []mesh.Addr{ann, bob} {
		s.Adopt(s.Now, child, *s.show.Subscribe(0))
	}
	for range 4 {
		for _, child := range []mesh.Addr{ann, bob} {
			s.ReviewGrants(s.Now, 7*s.Newest().StripeRate())
			s.want(child, 0b11, 0)
		}
	}
	if anns, bobs := s.want(ann, 0b11, 0), s.want(bob, 0b11, 0); anns.Len()+bobs.Len() < 3 {
		t.Errorf("ann holds %b, and bob %b", anns, bobs)
	}
}

func TestALanesBlockGoesFirstToTheChildThatReachesMost(t *testing.T) {
	s := withRoomFor(t, 3, ann, bob, cat)
	s.want(ann, 1, 0)
	s.want(bob, 1, 40)
	s.want(cat, 1, 2)
	if to := s.pass(); !slices.Equal(to, []mesh.Addr{bob, cat, ann}) {
		t.Errorf("it went to %v", to)
	}
	if s.Reach(0) != 45 {
		t.Errorf("the server reaches %d", s.Reach(0))
	}
}

func TestALaneLeavesOutABlockThatIsCancelled(t *testing.T) {
	s := withRoomFor(t, 3, ann)
	s.want(ann, 1, 0)
	for piece := range s.show.Segment(s.seq + 1).Blocks(1).All() {
		s.askHonestly(ann, &wire.Request{Aim: 1, Wants: []wire.Want{{Ref: wire.Ref{Seq: s.seq + 1, Piece: piece}, Cancel: true}}})
	}
	if to := s.pass(); len(to) != 0 {
		t.Errorf("it went to %v", to)
	}
	if to := s.pass(); len(to) != 1 {
		t.Errorf("the next went to %v", to)
	}
}

func TestALaneThatEndsBringsOnlyTheSegmentsUnderWayAndFreesItsRoom(t *testing.T) {
	for name, end := range map[string]func(*fixture){
		"given up": func(s *fixture) { s.want(ann, 0, 0) },
		"given up from far ahead": func(s *fixture) {
			s.askHonestly(ann, &wire.Request{Aim: 1, HasLanes: true, Lanes: wire.Lanes{From: stream.MaxSeq}})
		},
		"queued":    func(s *fixture) { s.Discount(s.Child(ann)); s.ReviewGrants(s.Now, 1e4) },
		"forgotten": func(s *fixture) { s.Forget(ann) },
	} {
		s := withRoomFor(t, 1, ann, bob)
		s.want(ann, 1, 0)
		end(s)
		if held := s.want(bob, 1, 0); held != 1 {
			t.Errorf("%s: bob holds %b", name, held)
		}
		s.pass()
		s.pass()
		if to := s.pass(); !slices.Equal(to, []mesh.Addr{bob}) {
			t.Errorf("%s: blocks went to %v", name, to)
		}
	}
}

func TestAnUplinkThatHasFallenTakesBackTheLaneThatReachesFewest(t *testing.T) {
	s := withRoomFor(t, 6, ann, bob, cat)
	s.want(ann, 0b11, 0)
	s.want(bob, 0b11, 9)
	s.want(cat, 0b11, 9)
	s.up.SetLimit(5000)
	for range 3 {
		s.pass()
		s.ReviewGrants(s.Now, 5000)
	}
	if held := s.want(bob, 0b11, 9) & s.want(cat, 0b11, 9); held != 0b11 || s.Fed(0)+s.Fed(1) == 6 {
		t.Errorf("bob and cat hold %b, of %d lanes in all", held, s.Fed(0)+s.Fed(1))
	}
}

func TestWhateverChildrenAskTheLanesStayWithinTheUpload(t *testing.T) {
	children := []mesh.Addr{ann, bob, cat}
	s := withRoomFor(t, 5, children...)
	rng := s.Scene.Rand
	for range 2000 {
		m := wire.Lanes{Stripes: stream.Stripes(rng.Uint32()), From: s.seq + rng.Uint32N(8) - 4}
		m.Reach[rng.IntN(stream.MaxStripes)] = uint8(rng.Uint32())
		cancel := wire.Want{Ref: wire.Ref{Seq: s.seq + rng.Uint32N(3), Piece: rng.IntN(stream.MaxPieces)}, Cancel: true}
		s.Say(children[rng.IntN(len(children))], &wire.Request{Aim: 1, HasLanes: true, Lanes: m, Wants: []wire.Want{cancel}})
		if granted, upload := s.Granted(); granted > upload || granted < 0 {
			t.Fatalf("%v of %v is granted", granted, upload)
		}
		if rng.IntN(20) == 0 {
			s.pass()
		}
	}
}
