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

// busy fills the uplink for a moment, so that requests have to queue.
func (s *fixture) busy(d time.Duration) { s.up.Spend(s.Now, int64(s.up.Rate()*d.Seconds())) }

func (s *fixture) wantServed(children ...mesh.Addr) {
	s.T.Helper()
	var got []mesh.Addr
	for _, f := range s.Sent {
		if wire.Bulk(f.Frame) && f.Message().(*wire.Piece).Offset == 0 {
			got = append(got, f.To)
		}
	}
	if !slices.Equal(got, children) {
		s.T.Errorf("blocks went to %v, want %v", got, children)
	}
}

func TestTheMostUrgentRequestIsServedFirst(t *testing.T) {
	s := newFixture(t, 100_000, ann, bob, cat)
	s.busy(200 * time.Millisecond)
	s.Say(ann, script.Ask(s.seq, 10, 1))
	s.Say(bob, script.Ask(s.seq, 200, 2))
	s.Say(cat, script.Ask(s.seq, 100, 3))
	s.Run(time.Second)
	s.wantServed(bob, cat, ann)
}

func TestAmongEqualsThePieceSentLeastGoesFirst(t *testing.T) {
	s := newFixture(t, 100_000, ann, bob, cat)
	s.Say(ann, script.Ask(s.seq, 100, 1))
	s.busy(200 * time.Millisecond)
	s.Say(bob, script.Ask(s.seq, 100, 1))
	s.Say(cat, script.Ask(s.seq, 100, 2))
	s.Run(time.Second)
	s.wantServed(ann, cat, bob)
}

func TestAManifestDoesNotWaitItsTurn(t *testing.T) {
	s := newFixture(t, 100_000, ann)
	s.busy(time.Second)
	s.Say(ann, script.Ask(s.seq, 0, 1, stream.ManifestPiece))
	if pieces := script.Heard[*wire.Piece](s.Scene, ann); len(pieces) != 1 || pieces[0].Piece != stream.ManifestPiece {
		t.Errorf("ann was sent %+v", pieces)
	}
}

func TestWhatCannotBeServedIsRefused(t *testing.T) {
	s := newFixture(t, 100_000, ann, bob, cat)
	s.Say(ann, script.Ask(s.seq, 0, stream.MaxPieces-1))
	s.Say(ann, script.Ask(s.seq+1, 0, stream.ManifestPiece))
	if len(s.Refused(ann)) != 2 {
		t.Error("pieces that are not held should be refused at once")
	}

	s.busy(4 * time.Second)
	s.Say(bob, script.Ask(s.seq, 255, 1))
	s.Run(2 * time.Second)
	if m := script.Heard[*wire.Refusal](s.Scene, bob); len(m) != 1 || m[0].Wait < time.Second {
		t.Errorf("a request behind a long queue was answered with %+v", m)
	}

	s.Run(1900 * time.Millisecond)
	s.Say(cat, script.Ask(s.seq, 255, 1))
	s.Drop(s.seq)
	if s.Run(time.Second); len(s.Refused(cat)) != 1 {
		t.Error("a request for a segment that has since been dropped should be refused")
	}
	s.wantServed()
}

func TestAChildThatLeavesOrFallsSilentIsForgotten(t *testing.T) {
	s := newFixture(t, 100_000, ann, bob, cat)
	s.busy(200 * time.Millisecond)
	s.Say(ann, script.Ask(s.seq, 0, 1))
	s.Forget(ann)
	for range 15 {
		s.Say(bob, script.Ask(s.seq, 0))
		s.Run(time.Second)
	}
	s.wantServed()
	if !slices.Equal(s.gone, []mesh.Addr{cat}) || len(s.Children()) != 1 {
		t.Errorf("%v went, and %d are left", s.gone, len(s.Children()))
	}
}

func TestASilentChildStopsCountingBeforeItIsForgotten(t *testing.T) {
	s := newFixture(t, 100_000, ann)
	if s.Run(7 * time.Second); s.Watching() != 0 || len(s.gone) > 0 {
		t.Errorf("%d are watching, and %v went", s.Watching(), s.gone)
	}
	s.Say(ann, script.Ask(s.seq, 0))
	if s.Run(time.Second); s.Watching() != 1 {
		t.Error("it does not count again")
	}
}

func TestAFloodAtTopPriorityLeavesTheOthersTheirBlocks(t *testing.T) {
	honest := []mesh.Addr{ann, bob, cat}
	s := newFixture(t, 100_000, append(honest, eve)...)
	const rounds = 20
	for range rounds {
		for _, child := range honest {
			s.Say(eve, script.Ask(s.seq, 255, slices.Repeat([]int{1}, serving.MaxOpen)...))
			s.askHonestly(child, script.Ask(s.seq, 1, 2))
			s.Run(200 * time.Millisecond)
		}
	}
	for _, child := range honest {
		if n := len(s.Blocks(child)); n < rounds-1 {
			t.Errorf("an honest child got %d of %d blocks, and eve %d", n, rounds, len(s.Blocks(eve)))
		}
	}
}

func TestOnlyTheOlderHalfOfTheBaseMayBeShoutedFor(t *testing.T) {
	s := newFixture(t, 200_000, ann, bob, cat, eve)
	young := s.seq + uint32(s.show.Format.Window()) - 1
	s.stock(young)
	for range 100 { // ann and eve each ask for about twice their share
		s.Say(eve, script.Ask(young, 255, 1))
		s.askHonestly(ann, script.Ask(s.seq, 255, 1))
		s.Say(bob, script.Ask(s.seq, 0))
		s.Say(cat, script.Ask(s.seq, 0))
		s.Run(45 * time.Millisecond)
	}
	if s.Child(ann).Throttled || !s.Child(eve).Throttled {
		t.Errorf("ann is throttled: %v; eve is: %v", s.Child(ann).Throttled, s.Child(eve).Throttled)
	}
}

func TestAChildThatAlwaysClaimsTopPrioritySoonGetsNothing(t *testing.T) {
	s := newFixture(t, 200_000, ann, bob, cat, eve)
	upper := s.show.Segment(s.seq).Upto(1).Len()
	const rounds = 100 // in which ann and eve each ask for about twice their share
	for range rounds {
		s.Say(eve, script.Ask(s.seq, 255, upper))
		s.askHonestly(ann, script.Ask(s.seq, 140, upper))
		s.Say(bob, script.Ask(s.seq, 0))
		s.Say(cat, script.Ask(s.seq, 0))
		s.Run(45 * time.Millisecond)
	}
	if a, e := len(s.Blocks(ann)), len(s.Blocks(eve)); a < rounds*9/10 || !s.Child(eve).Throttled {
		t.Errorf("ann got %d of %d blocks, and eve %d", a, rounds, e)
	}
}

func TestAChildHearsOnceOfEachPieceInTheLayersThatItWants(t *testing.T) {
	s := newFixture(t, 100_000, ann)
	s.Say(ann, &wire.Request{Aim: 1, Upload: 100_000})
	advertised := func(seq uint32) stream.Set {
		s.Run(serving.Heartbeat / 4) // no child is sent adverts closer together
		s.Wipe()
		s.Advertise(s.Now)
		return s.Advertised(ann, seq)
	}
	advertised(s.seq)

	seg := s.show.Segment(s.seq + 1)
	s.stock(seg.Seq)
	if got := advertised(seg.Seq); got != seg.Upto(1) {
		t.Errorf("wanting the base, ann was told of %b", got)
	}
	if advertised(seg.Seq); len(s.Sent) > 0 {
		t.Errorf("with no news, ann was sent %v", s.Sent)
	}
	s.Run(serving.Heartbeat)
	if advertised(seg.Seq); len(s.Sent) != 1 || !s.Sent[0].Message().(*wire.Advert).HasReport {
		t.Errorf("for a heartbeat, ann was sent %v", s.Sent)
	}
	s.Say(ann, &wire.Request{Aim: 2, Upload: 100_000})
	if got := advertised(seg.Seq); got != seg.Upto(2)&^seg.Upto(1) {
		t.Errorf("wanting a layer more, ann was told of %b", got)
	}
}

func TestAChildThatSharesNothingHearsOfPiecesWithTheHeartbeat(t *testing.T) {
	s := newFixture(t, 100_000, ann)
	s.Say(ann, &wire.Request{Aim: 1})
	s.Tell(s.Now, s.Child(ann))
	s.stock(s.seq + 1)
	for _, want := range []stream.Set{0, s.show.Segment(s.seq + 1).Upto(1)} {
		s.Run(serving.Heartbeat / 2)
		if s.Advertise(s.Now); s.Advertised(ann, s.seq+1) != want {
			t.Errorf("ann was told of %b, and not %b", s.Advertised(ann, s.seq+1), want)
		}
	}
}

func TestTheCacheKeepsOnlyTheLatestSegments(t *testing.T) {
	s := newFixture(t, 0)
	for seq := s.seq; seq <= s.seq+40; seq++ {
		s.stock(seq)
	}
	var held []uint32
	for slot := range s.All() {
		held = append(held, slot.Seq)
	}
	if n := len(held); !slices.IsSorted(held) || n <= s.show.Format.Window() || n > 32 || held[n-1] != s.Newest().Seq || s.Slot(s.seq) != nil {
		t.Errorf("the cache holds %v", held)
	}
}

func TestOnlyAFarMoreUrgentBlockInterruptsAnother(t *testing.T) {
	for priority, first := range map[uint8]mesh.Addr{110: script.Ann, 200: script.Bob} {
		s := newFixture(t, 30_000, script.Ann, script.Bob)
		s.busy(100 * time.Millisecond)
		s.askHonestly(script.Ann, script.Ask(s.seq, 100, 1))
		for len(script.Heard[*wire.Piece](s.Scene, script.Ann)) == 0 {
			s.Run(time.Millisecond)
		}
		s.Wipe()
		s.askHonestly(script.Bob, script.Ask(s.seq, priority, 2))
		s.Run(time.Second)
		var to []mesh.Addr
		for _, f := range s.Sent {
			if wire.Bulk(f.Frame) {
				to = append(to, f.To)
			}
		}
		if to = slices.Compact(to); len(to) != 2 || to[0] != first {
			t.Errorf("with a priority of %d against 100, slices went to %v", priority, to)
		}
	}
}
