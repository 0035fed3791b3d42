package seeder_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/known"
	"layermesh/internal/lab/script"
)

// need has children say that they cannot get some pieces of a segment.
func (s *fixture) need(seq uint32, pieces stream.Set, children ...mesh.Addr) {
	for _, child := range children {
		s.Say(child, &wire.Needs{Holdings: []wire.Holding{{Seq: seq, Pieces: pieces}}})
	}
}

// without returns the children who have not been sent a block.
func (s *fixture) without(ref wire.Ref, children []mesh.Addr) []mesh.Addr {
	return slices.DeleteFunc(slices.Clone(children), func(c mesh.Addr) bool { return slices.Contains(s.Blocks(c), ref) })
}

// It is always sent again, and twice in over half of the tellings. That turns on where a round of offers ends, so each has its own upload.
func TestARipeBlockIsSentAgainOnlyIfChildrenNeedIt(t *testing.T) {
	const tellings, fewestTwice = 60, 20
	twice := 0
	for luck := range uint64(tellings) {
		s := newFixture(t, 1.95+0.25*float64(luck)/tellings)
		*s.Rand = *script.Rand(luck, 2)
		crowd, seq := s.crowd(12), s.show.First+5
		s.run(7500 * time.Millisecond)
		top := s.show.Segment(seq).Manifest.Pieces() - 1
		lost, about := wire.Ref{Seq: seq, Piece: top}, wire.Ref{Seq: seq, Piece: top - 1}
		before := s.copies(crowd...)
		s.need(seq, stream.Only(top), s.without(lost, crowd)...)
		s.run(2 * time.Second)
		after := s.copies(crowd...)
		if after[lost] == before[lost] || after[about] != before[about] {
			t.Errorf("the lost block went from %d copies to %d, and the other from %d to %d", before[lost], after[lost], before[about], after[about])
		}
		if after[lost] >= before[lost]+2 {
			twice++
		}
	}
	if twice < fewestTwice {
		t.Errorf("the lost block was sent twice more in only %d of %d tellings", twice, tellings)
	}
}

// It must never be sent another layer.
func TestHowOftenOneChildIsNotSentALateBase(t *testing.T) {
	if (known.Rate{Bug: "test-7", Symptom: `it was sent 0,`, Failed: 15, Of: 1000, Few: 20}).Holds(t) {
		return
	}
	s := newFixture(t, 2)
	crowd, seq := s.crowd(12), s.show.First+5
	s.run(8 * time.Second)
	s.Wipe()
	s.run(2 * time.Second)
	// The needs of a child that chance has lately given over its share go unheard.
	slices.SortFunc(crowd, func(a, b mesh.Addr) int { return len(s.Blocks(a)) - len(s.Blocks(b)) })
	m := s.show.Segment(seq).Manifest
	s.Wipe()
	s.need(seq, m.Upto(stream.MaxLayers), crowd[0])
	s.run(time.Second)
	var sent stream.Set
	for _, ref := range s.Blocks(crowd[0]) {
		if ref.Seq == seq {
			sent |= stream.Only(ref.Piece)
		}
	}
	if sent == 0 || sent&^m.Upto(1) != 0 {
		t.Errorf("it was sent %b, of which %b is the base", sent, m.Upto(1))
	}
}

// hoard has eve pass nothing on for 40 s, so that the honest need whatever she is offered.
func (s *fixture) hoard(honest []mesh.Addr) {
	for range 80 {
		s.run(500 * time.Millisecond)
		var m wire.Needs
		live := s.show.Live(s.Now)
		for seq := max(live-2, s.show.First); seq <= live; seq++ {
			m.Holdings = append(m.Holdings, wire.Holding{Seq: seq, Pieces: s.Advertised(eve, seq)})
		}
		for _, child := range honest {
			s.Say(child, &m)
		}
	}
}

func TestAChildWhoseBlocksGoNoFurtherIsOfferedFew(t *testing.T) {
	s := newFixture(t, 2)
	honest := s.crowd(11)
	s.join(eve, 100_000)
	s.hoard(honest)
	others := 0
	for _, child := range honest {
		others += len(s.Blocks(child))
	}
	if liar, other := len(s.Blocks(eve)), others/len(honest); liar > other/3 {
		t.Errorf("eve was sent %d blocks, and the mean honest child %d", liar, other)
	}
}

func TestAChildWhoseBlocksGoNoFurtherLosesItsPlaceHoweverLongItHasServed(t *testing.T) {
	s := newFixture(t, 2)
	s.join(eve, 100_000)
	s.run(5 * time.Second)
	s.hoard(s.crowd(11))
	if s.join(ann, 100_000); !s.HungUp(eve) {
		t.Errorf("eve kept her place, and %v made way", s.Left)
	}
}

// Offers are drawn by lot, so one run says little: the liars' part varies by one or two hundredths.
func TestFalseNeedsWinLittleMoreThanAFairShare(t *testing.T) {
	const runs = 48
	for story, c := range map[string]struct {
		back       []uint32 // from the newest segment
		mean, most float64  // of the blocks, for the quarter of the children who lie: on average, and in three runs of four
	}{
		"of the newest segment": {[]uint32{0}, 0.265, 0.3},
		"of those nearly due":   {[]uint32{7, 6, 5, 4}, 0.46, 0.47},
	} {
		t.Run(story, func(t *testing.T) {
			t.Parallel()
			mean, over := 0.0, 0
			for seed := range uint64(runs) {
				s := newFixture(t, 2)
				*s.Rand = *script.Rand(seed, 2)
				part := s.liarsPart(c.back...)
				if mean += part / runs; part > c.most {
					over++
				}
			}
			if mean > c.mean || over > runs/4 {
				t.Errorf("the liars were sent %.3f of the blocks, and over %v in %d runs of %d", mean, c.most, over, runs)
			}
		})
	}
}

func TestHowOftenFalseNeedsOfTheNewestSegmentWinOverThreeTenths(t *testing.T) {
	if (known.Rate{Bug: "test-7", Symptom: `the liars were sent 0\.3`, Failed: 13, Of: 1000, Few: 20}).Holds(t) {
		return
	}
	newFixture(t, 2).wantLiarsHeldTo(0.3, 0)
}

// Known issue test-7 (hostile): Some attacks exceed their usual limits in a few runs. In one run of ten, a dishonest quarter of
// the origin's children gets nearly half of its blocks. In one of twenty, false delay reports lower the origin's upload. In one
// of thirty, parents that advertise video and have none cost newcomers a few segments, or get one of them queued. In about one
// of six, children who ask without end get the only copy of an upper block. Eleven other faults, some with no attacker, each
// appear in 1.5% of runs or fewer. Each test records its rate.

func TestHowOftenFalseNeedsOfSegmentsNearlyDueWinNearlyHalf(t *testing.T) {
	if (known.Rate{Bug: "test-7", Symptom: `the liars were sent 0\.(4|5[01])`, Failed: 100, Of: 1000, Few: 10}).Holds(t) {
		return
	}
	newFixture(t, 2).wantLiarsHeldTo(0.47, 7, 6, 5, 4)
}

func (s *fixture) wantLiarsHeldTo(most float64, back ...uint32) {
	if part := s.liarsPart(back...); part > most {
		s.T.Errorf("the liars were sent %.3f of the blocks", part)
	}
}

// liarsPart has three children of twelve say that they need all of some segments, counted back from the newest.
// It returns their part of the blocks.
func (s *fixture) liarsPart(back ...uint32) float64 {
	crowd := s.crowd(12)
	liars := crowd[:3]
	for range 2000 {
		s.run(20 * time.Millisecond)
		var m wire.Needs
		for _, n := range back {
			m.Holdings = append(m.Holdings, wire.Holding{Seq: s.show.Live(s.Now) - n, Pieces: ^stream.Set(0)})
		}
		for _, liar := range liars {
			s.Say(liar, &m)
		}
	}
	sent := func(children []mesh.Addr) (blocks float64) {
		for _, child := range children {
			blocks += float64(len(s.Blocks(child)))
		}
		return blocks
	}
	return sent(liars) / sent(crowd)
}

// The small origin can send six copies of the base, which is too few to owe it to anyone.
const smallOrigin, owingOrigin = 2, 7 // copies of the stream

func TestFalseNeedsCannotKeepTheBaseFromChildrenWhoSayWhatTheyLack(t *testing.T) {
	for liars, spare := range map[int]time.Duration{5: 4 * time.Second, 6: 4 * time.Second, 7: 2 * time.Second} {
		falseNeeds(t, smallOrigin, liars, spare, 32, 0)
	}
	for _, liars := range []int{7, 8, 11} {
		falseNeeds(t, owingOrigin, liars, 3*time.Second, 4, 0)
	}
}

func TestFalseNeedsOfMostChildrenCannotKeepTheBaseFromASmallOriginsOthers(t *testing.T) {
	falseNeeds(t, smallOrigin, 7, 4*time.Second, 4, 0)
	falseNeeds(t, smallOrigin, 8, 4*time.Second, 32, 4)
	falseNeeds(t, smallOrigin, 8, 3*time.Second, 32, 0)
}

func TestHowOftenEightLiarsInTwelveKeepABlockForHalfOfItsDelay(t *testing.T) {
	if (known.Rate{Bug: "test-7", Symptom: `only liars had a block with \[3(\.\d+)?s\]`, Failed: 5, Of: 1000, Few: 20}).Holds(t) {
		return
	}
	falseNeeds(t, smallOrigin, 8, 4*time.Second, 1, 0)
}

func TestHowOftenNineLiarsInTwelveKeepABlockForThreeQuartersOfItsDelay(t *testing.T) {
	if (known.Rate{Bug: "test-7", Symptom: `only liars had a block with \[(1(\.\d+)?s|\d+ms)\]`, Failed: 5, Of: 1000, Few: 20}).Holds(t) {
		return
	}
	falseNeeds(t, smallOrigin, 9, 2*time.Second, 1, 0)
}

// Nobody has claimed anything yet, so there are no turns to go by.
func TestASwallowedBlockOfTheFirstBaseDoesNotWaitForLaterSegmentsOtherLayers(t *testing.T) {
	const runs = 400
	slow := 0
	for seed := range uint64(runs) {
		s := newFixture(t, smallOrigin)
		*s.Rand = *script.Rand(seed, 2)
		crowd := s.crowd(12)
		if s.contend(5*time.Second, crowd[:8], crowd[8:], func(base, about stream.Set) stream.Set { return base & about }) < 4*time.Second {
			slow++
		}
	}
	if slow > runs/40 {
		t.Errorf("in %d runs of %d, only liars had a block at half of its delay", slow, runs)
	}
}

// falseNeeds has the first so many of twelve children lie, in each of two ways. The honest must have all of the base
// with so much to spare, but for some unlucky runs, in which it may be a second less.
func falseNeeds(t *testing.T, copies float64, liars int, spare time.Duration, seeds uint64, unlucky int) {
	for story, claim := range map[string]func(base, about stream.Set) stream.Set{
		"all of the base":             func(base, _ stream.Set) stream.Set { return base },
		"all but what they swallowed": func(base, about stream.Set) stream.Set { return base & about },
	} {
		t.Run(fmt.Sprint("with ", copies, " copies, ", liars, " of 12 claim ", story), func(t *testing.T) {
			t.Parallel()
			var short []time.Duration
			for seed := range seeds {
				s := newFixture(t, copies)
				*s.Rand = *script.Rand(seed, 2)
				crowd := s.crowd(12)
				if left := s.contend(100*time.Second, crowd[:liars], crowd[liars:], claim); left < spare {
					short = append(short, left)
				}
			}
			if len(short) > unlucky || len(short) > 0 && slices.Min(short) < spare-time.Second {
				t.Errorf("in %d runs, only liars had a block with %v left", seeds, short)
			}
		})
	}
}

// contend has liars claim to need some of each base and pass nothing on, while the honest say
// what they lack. It returns the least that was left of its 8 s while only liars had a base block.
func (s *fixture) contend(d time.Duration, liars, honest []mesh.Addr, claim func(base, about stream.Set) stream.Set) time.Duration {
	least := s.show.Format.Delay
	about := map[uint32]stream.Set{} // what any honest child has, and so all can get
	for range d / (250 * time.Millisecond) {
		s.run(250 * time.Millisecond)
		for ref := range s.copies(honest...) {
			about[ref.Seq] |= stream.Only(ref.Piece)
		}
		s.Wipe()
		var lie, truth wire.Needs
		live := s.show.Live(s.Now)
		for seq := max(live-7, s.show.First); seq <= live; seq++ {
			m := s.show.Segment(seq).Manifest
			left := m.Due - s.Now
			lie.Holdings = append(lie.Holdings, wire.Holding{Seq: seq, Pieces: claim(m.Upto(1), about[seq])})
			if left < s.show.Format.Delay*4/5 { // as a viewer does
				truth.Holdings = append(truth.Holdings, wire.Holding{Seq: seq, Pieces: m.Upto(stream.MaxLayers) &^ about[seq]})
			}
			if lost := m.Upto(1) &^ stream.Only(stream.ManifestPiece) &^ about[seq]; lost != 0 {
				least = min(least, left)
			}
		}
		for _, child := range liars {
			s.Say(child, &lie)
		}
		for _, child := range honest {
			s.Say(child, &truth)
		}
	}
	return least
}

func TestIdleChildrenCannotKeepTheBaseFromLeaving(t *testing.T) {
	const idlers, first, segments = 300, 12, 20
	s := newFixture(t, 15)
	crowd := s.crowd(4)
	s.run(2 * time.Second)
	for range 4 * (first + segments + 8) {
		for i := range mesh.Addr(idlers) {
			if idler := script.Crowd + 1000 + i; s.Stats().Children <= idlers {
				s.Say(idler, s.show.Subscribe(1e6))
			} else {
				s.Say(idler, &wire.Request{Aim: 1, Upload: 1e6})
			}
		}
		var needs wire.Needs
		copies := s.copies(crowd...)
		for seq := max(s.next-6, s.show.First); seq < s.next-2; seq++ {
			h := wire.Holding{Seq: seq}
			for piece := range s.show.Segment(seq).Manifest.Upto(1).All() {
				if copies[wire.Ref{Seq: seq, Piece: piece}] == 0 {
					h.Pieces |= stream.Only(piece)
				}
			}
			needs.Holdings = append(needs.Holdings, h)
		}
		for _, child := range crowd {
			s.Say(child, &needs)
		}
		s.run(250 * time.Millisecond)
	}
	copies := s.copies(crowd...)
	for seq := s.show.First + first; seq < s.show.First+first+segments; seq++ {
		for piece := range (s.show.Segment(seq).Manifest.Upto(1) &^ stream.Only(stream.ManifestPiece)).All() {
			if copies[wire.Ref{Seq: seq, Piece: piece}] == 0 {
				t.Fatalf("block %d of segment %d never left the origin", piece, seq)
			}
		}
	}
}

func TestABaseThatOnlyTheVanishedWereOfferedComesFirstOnceAnyoneNeedsIt(t *testing.T) {
	s := newFixture(t, 4)
	gone := s.crowd(24)
	s.run(2990 * time.Millisecond)
	seq := s.next
	clear(s.children)
	s.run(time.Second)
	for _, child := range gone {
		s.Closed(s.Now, child)
	}
	live := s.crowd(24)
	s.run(1100 * time.Millisecond)
	base := s.show.Segment(seq).Upto(1) &^ stream.Only(stream.ManifestPiece)
	s.need(seq, base, live...)
	s.run(500 * time.Millisecond)
	for piece := range base.All() {
		if s.copies(live...)[wire.Ref{Seq: seq, Piece: piece}] == 0 {
			t.Errorf("block %d has still not left the origin", piece)
		}
	}
}

// Those behind strict NATs may reach little but the origin, and need far more than a fair share of it.
func TestChildrenWhoClaimNothingLeaveTheBaseOwedToLaterOnes(t *testing.T) {
	s := newFixture(t, owingOrigin)
	cutOff := s.crowd(40)[36:]
	for range 160 {
		s.run(250 * time.Millisecond)
		var m wire.Needs
		for seq := s.show.Live(s.Now) - 7; seq <= s.show.Live(s.Now); seq++ {
			m.Holdings = append(m.Holdings, wire.Holding{Seq: seq, Pieces: ^stream.Set(0)})
		}
		for _, child := range cutOff {
			s.Say(child, &m)
		}
	}
	for _, child := range cutOff {
		copies := s.copies(child)
		for seq := s.show.First; seq < s.show.First+30; seq++ {
			for piece := range (s.show.Segment(seq).Upto(1) &^ stream.Only(stream.ManifestPiece)).All() {
				if copies[wire.Ref{Seq: seq, Piece: piece}] == 0 {
					t.Fatalf("child %d was not sent block %d of segment %d", child, piece, seq)
				}
			}
		}
	}
}

func TestAThirdWhoNeedALateBaseStopTheUpperLayersOnlyIfTheRestAreSlow(t *testing.T) {
	for bases, stops := range map[float64]bool{1: true, 5: false} {
		s := newFixture(t, 10)
		var crowd []mesh.Addr
		for i := range mesh.Addr(60) {
			crowd = append(crowd, script.Crowd+i)
			s.join(crowd[i], bases*s.show.Format.Rate(1))
		}
		s.run(10 * time.Second)
		late := s.show.Segment(s.next - 6)
		s.need(late.Seq, late.Upto(1)&^stream.Only(stream.ManifestPiece), crowd[:20]...)
		s.Wipe()
		fresh := s.show.Segment(s.next)
		s.Announce(s.Now, fresh)
		s.Run(700 * time.Millisecond)
		upper := 0
		for _, child := range crowd {
			for seq := late.Seq; seq <= fresh.Seq; seq++ {
				upper += (s.Advertised(child, seq) &^ fresh.Upto(1)).Len()
			}
		}
		if (upper == 0) != stops {
			t.Errorf("where each can send %v bases, %d upper blocks were offered", bases, upper)
		}
	}
}
