package serving_test

import (
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/serving"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

// stand has a child make standing requests from the next segment on, and returns the pieces that it is then sent of that.
func (s *fixture) stand(aim int, pieces ...int) []int {
	s.seq++
	s.askHonestly(script.Ann, standing(s.seq, aim, pieces...))
	s.Wipe()
	return s.sentOf(s.seq)
}

func standing(from uint32, aim int, pieces ...int) *wire.Request {
	m := &wire.Request{Aim: aim}
	for _, piece := range pieces {
		m.Standing = append(m.Standing, wire.Want{Ref: wire.Ref{Seq: from, Piece: piece}})
	}
	return m
}

// sentOf stocks a segment, unless it is held, and returns the pieces that the child has then been sent of it.
func (s *fixture) sentOf(seq uint32) (pieces []int) {
	if s.Slot(seq) == nil {
		s.stock(seq)
	}
	s.Run(time.Second)
	for _, m := range script.Heard[*wire.Piece](s.Scene, script.Ann) {
		if m.Seq == seq && m.Offset == 0 {
			pieces = append(pieces, m.Piece)
		}
	}
	return pieces
}

// withOldChild returns a server whose child has earned all the requests that it may have open.
func withOldChild(t *testing.T) *fixture {
	s := newFixture(t, 1e6, script.Ann)
	for piece := 1; piece <= serving.MaxOpen; piece++ {
		s.askHonestly(script.Ann, &wire.Request{Aim: 3, Wants: []wire.Want{{Ref: wire.Ref{Seq: s.seq, Piece: piece}}}})
		s.Run(100 * time.Millisecond)
	}
	return s
}

func TestAStandingRequestLastsUntilItIsLeftOut(t *testing.T) {
	s := withOldChild(t)
	if got := s.stand(3, 0, 2, 20); !slices.Equal(got, []int{0, 2, 20}) {
		t.Errorf("of the first segment it was sent %v", got)
	}
	s.seq++
	if got := s.sentOf(s.seq); !slices.Equal(got, []int{0, 2, 20}) {
		t.Errorf("of the next, with no further request, it was sent %v", got)
	}
	if got := s.stand(1, 2, 20); !slices.Equal(got, []int{2}) {
		t.Errorf("having left out manifests, and aiming only for the base, it was sent %v", got)
	}
}

func TestANewChildsStandingRequestsBringOnlyManifests(t *testing.T) {
	if got := newFixture(t, 1e6, script.Ann).stand(3, 0, 1, 2, 3); !slices.Equal(got, []int{0}) {
		t.Errorf("it was sent %v", got)
	}
}

func TestRepeatingAStandingRequestBringsNoSecondCopy(t *testing.T) {
	if got := withOldChild(t).stand(3, 0, 0, 2, 2); !slices.Equal(got, []int{0, 2}) {
		t.Errorf("it was sent %v", got)
	}
}

func TestAStandingRequestThatCrossesWithItsFirstBlockBringsItOnce(t *testing.T) {
	s := withOldChild(t)
	s.stock(s.seq + 1)
	for range 2 {
		s.askHonestly(script.Ann, standing(s.seq+1, 3, 2))
	}
	if got := s.sentOf(s.seq + 1); !slices.Equal(got, []int{2}) {
		t.Errorf("it was sent %v", got)
	}
}
