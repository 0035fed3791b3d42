package seeder_test

import (
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/seeder"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

// rooted is an origin at a short delay, whose children want only the base, and take every lane that they are offered.
type rooted struct {
	*fixture
	lanes map[mesh.Addr]stream.Stripes
	reach map[mesh.Addr]wire.ByStripe
	gone  mesh.Addr
}

func newRooted(t *testing.T, children int) *rooted {
	s := &rooted{fixture: newFixture(t, 1), lanes: map[mesh.Addr]stream.Stripes{}, reach: map[mesh.Addr]wire.ByStripe{}}
	s.show.Format.Delay = 3 * time.Second
	s.Seeder = seeder.NewSeeder(s.Now, seeder.Config{Stream: s.show.Identity, Format: s.show.Format, Upload: s.upload}, s.Scene, s.Rand)
	s.Machine, s.Hear = s.Seeder, s.answer
	s.crowd(children)
	return s
}

func (s *rooted) answer(f script.Sent) {
	m := wire.Request{Aim: 1, Upload: s.children[f.To]}
	switch heard := f.Message().(type) {
	case *wire.Piece:
		m.HasReceipt, m.Receipt = true, wire.Receipt{Sent: heard.Sent}
	case *wire.Advert:
		if heard.HasGrant {
			s.lanes[f.To] = heard.Grant.Ages.Stripes()
		}
		m.HasLanes, m.Lanes = true, wire.Lanes{Stripes: s.lanes[f.To], From: s.next, Reach: s.reach[f.To]}
	default:
		return
	}
	if f.To != s.gone {
		s.Say(f.To, &m)
	}
}

// roots returns the children that are sent a stripe's block of the next whole segment.
func (s *rooted) roots(stripe int) (roots []mesh.Addr) {
	s.Wipe()
	seg := s.show.Segment(s.next)
	s.run(2 * time.Second)
	for child := range s.children {
		for piece := range seg.Blocks(stream.Stripe(stripe)).All() {
			if slices.Contains(s.Blocks(child), wire.Ref{Seq: seg.Seq, Piece: piece}) {
				roots = append(roots, child)
			}
		}
	}
	slices.Sort(roots)
	return roots
}

// Known issue lim-20 (hostile): At a delay of 4 s or less, the origin gives the first copies of each block to the same children
// in every segment. This helps an attacker who holds most of its places, so run a relay at such a delay.

func TestAStripeKeepsItsRootsUntilOneFallsSilent(t *testing.T) {
	s := newRooted(t, 12)
	s.run(20 * time.Second)
	first := s.roots(0)
	s.run(10 * time.Second)
	if later := s.roots(0); len(first) < 2 || len(first) > 6 || !slices.Equal(first, later) {
		t.Fatalf("its roots were %v, and then %v", first, later)
	}
	s.gone = first[0]
	s.run(3 * time.Second)
	if later := s.roots(0); len(later) != len(first) || slices.Contains(later, s.gone) {
		t.Errorf("its roots were %v, and are %v without the first", first, later)
	}
}

func TestANewOriginRootsEachStripeWhereItsTreeAlreadyIs(t *testing.T) {
	s := newRooted(t, 12)
	for k := range s.show.Segment(s.next).Stripes().All() {
		var reach wire.ByStripe
		reach[k] = 200
		s.reach[script.Crowd+mesh.Addr(k)] = reach
	}
	s.run(10 * time.Second)
	for k := range s.show.Segment(s.next).Stripes().All() {
		if roots := s.roots(k); !slices.Contains(roots, script.Crowd+mesh.Addr(k)) {
			t.Errorf("the roots of stripe %d are %v", k, roots)
		}
	}
}

func TestARootWithATreeDoesNotGiveWayToFasterChildren(t *testing.T) {
	s := newRooted(t, 12)
	s.run(20 * time.Second)
	first := s.roots(0)
	for child := range s.children {
		s.children[child] = 1e6
	}
	for _, root := range first {
		s.reach[root], s.children[root] = wire.ByStripe{200}, 2000
	}
	s.run(20 * time.Second)
	if later := s.roots(0); !slices.Equal(first, later) {
		t.Errorf("its roots were %v, and then %v", first, later)
	}
}

// amongLiars returns each child's lanes at an origin that has two roots for each of many stripes.
// The first few of its twelve children say that they are the fastest, and that every tree hangs from them.
func amongLiars(t *testing.T, liars mesh.Addr) (stripes map[mesh.Addr]stream.Stripes, all stream.Stripes) {
	show := script.Final()
	show.Format.Ladder, show.Format.Delay = []int{400, 400, 400}, 3*time.Second
	s := &rooted{fixture: newFixtureOf(t, show, 1.2), lanes: map[mesh.Addr]stream.Stripes{}, reach: map[mesh.Addr]wire.ByStripe{}}
	s.Hear = s.answer
	s.crowd(12)
	for i := range liars {
		s.reach[script.Crowd+i] = wire.ByStripe(slices.Repeat([]uint8{255}, stream.MaxStripes))
		s.children[script.Crowd+i] = 1e8
	}
	s.run(10 * time.Second)
	return s.lanes, show.Segment(s.next).Stripes()
}

func TestAFalseReachDoesNotMakeAChildTheRootOfMostStripes(t *testing.T) {
	if lanes, all := amongLiars(t, 1); 2*lanes[script.Crowd].Len() > all.Len() {
		t.Errorf("it has %b of %b", lanes[script.Crowd], all)
	}
}

func TestFalseReachesDoNotWinEveryRoot(t *testing.T) {
	lanes, _ := amongLiars(t, 6)
	var honest stream.Stripes
	for i := range mesh.Addr(6) {
		honest |= lanes[script.Crowd+6+i]
	}
	if honest == 0 {
		t.Errorf("only liars have lanes: %b", lanes)
	}
}
