package seeder_test

import (
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/serving"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/known"
	"layermesh/internal/lab/script"
)

func TestOneChildCannotSpendTheUplinkOnManifests(t *testing.T) {
	for name, pester := range map[string]func(*fixture){
		"by asking": func(s *fixture) {
			s.Say(eve, script.Ask(s.show.First, 0, slices.Repeat([]int{stream.ManifestPiece}, wire.MaxWants)...))
		},
		"by subscribing": func(s *fixture) { s.Say(eve, s.show.Subscribe(0)) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newFixture(t, 4)
			crowd := s.crowd(8)
			s.run(time.Millisecond)
			s.Say(eve, s.show.Subscribe(0))
			for i := 0; i < 10_000 && !s.HungUp(eve); i++ {
				pester(s)
			}
			s.run(10 * time.Second)
			s.wantSeeded(s.show.First, 6, crowd...)
		})
	}
}

func TestAStrangerCannotKeepTheOriginCheckingSignatures(t *testing.T) {
	s := newFixture(t, 4)
	for range 200 {
		s.Give(eve, s.show.Segment(s.show.First), stream.ManifestPiece)
	}
	if !s.HungUp(eve) {
		t.Error("the origin is still listening to eve")
	}
}

// Pests have their turns like anyone, so about seven blocks go to them alone in forty runs. They must never stop the seeding, or take the base.
func TestHowOftenThoseWhoAskAgainAndAgainKeepBlocksToThemselves(t *testing.T) {
	if (known.Rate{Bug: "test-7", Symptom: `\b([7-9]|1\d|2[0-4]) blocks went to pests alone`, Failed: 58, Of: 100, Few: 3}).Holds(t) {
		return
	}
	const runs, segments, mostMissed = 40, 6, 6
	missed := 0
	for seed := range uint64(runs) {
		s := newFixture(t, 4)
		*s.Rand = *script.Rand(seed, 2)
		crowd, pests := s.crowd(16), []mesh.Addr{script.Cat, script.Dan, eve}
		s.askAgainAndAgain(pests)
		s.wantSeeded(s.show.First, segments, slices.Concat(crowd, pests)...)
		copies := s.copies(crowd...)
		for ref := range s.copies(pests...) {
			if ref.Seq < s.show.First+segments && copies[ref] == 0 {
				if missed++; s.show.Segment(ref.Seq).Manifest.LayerOf(ref.Piece) == 0 {
					t.Errorf("%v is of the base, and went to pests alone", ref)
				}
			}
		}
	}
	if missed > mostMissed {
		t.Errorf("%d blocks went to pests alone", missed)
	}
}

// askAgainAndAgain has pests join, and keep the origin's queue full between them for
// ten seconds. None asks for enough to be throttled.
func (s *fixture) askAgainAndAgain(pests []mesh.Addr) {
	for _, pest := range pests {
		s.join(pest, 1e9)
	}
	for range 50 {
		s.run(200 * time.Millisecond)
		for _, pest := range pests {
			if had := s.Blocks(pest); len(had) > 0 {
				again := &wire.Request{Aim: 3}
				for range serving.MaxOpen / 4 {
					again.Wants = append(again.Wants, wire.Want{Ref: had[len(had)-1]})
				}
				s.Say(pest, again)
			}
		}
	}
}

func TestABlockLostOnItsWayMayBeAskedForAgain(t *testing.T) {
	s := newFixture(t, 4)
	s.join(ann, 100_000)
	s.run(900 * time.Millisecond)
	s.Wipe()
	s.Say(ann, script.Ask(s.show.First, 0, 1))
	if len(s.Blocks(ann)) != 1 {
		t.Errorf("ann was refused %v", s.Refused(ann))
	}
}

func TestABlockOfTheBaseMayBeLostTwiceButIsNotSentAFourthTime(t *testing.T) {
	s := newFixture(t, 4)
	s.join(ann, 100_000)
	for range 5 {
		s.run(300 * time.Millisecond)
		s.Say(ann, script.Ask(s.show.First, 0, 1))
	}
	sent := 0
	for _, m := range script.Heard[*wire.Piece](s.Scene, ann) {
		if m.Ref == (wire.Ref{Seq: s.show.First, Piece: 1}) && m.Offset == 0 {
			sent++
		}
	}
	if sent != 3 {
		t.Errorf("it was sent %d times", sent)
	}
}

func TestARequestMayRideWithAnotherFrame(t *testing.T) {
	s := newFixture(t, 4)
	s.join(ann, 100_000)
	s.run(900 * time.Millisecond)
	s.Wipe()
	frame := new(wire.Needs).Append(wire.AppendPiggyback(nil, script.Ask(s.show.First, 0, 1).Append(nil)))
	s.Receive(s.Now, ann, wire.Split(frame))
	if len(s.Blocks(ann)) != 1 {
		t.Error("the origin did not hear it")
	}
}
