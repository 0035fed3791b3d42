package seeder_test

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

// subscribe has n children come who want so many layers, and who take no offer.
func (s *fixture) subscribe(first mesh.Addr, n, aim int) {
	m := s.show.Subscribe(100_000)
	m.Aim = aim
	for i := range mesh.Addr(n) {
		s.Say(first+i, m)
	}
}

func TestMoreChildrenAreKeptIfTheyWantOnlyTheBase(t *testing.T) {
	kept := func(aim int) int {
		s := newFixture(t, 20)
		s.subscribe(script.Crowd, 400, aim)
		return s.Stats().Children
	}
	if base, all := kept(1), kept(3); base <= all {
		t.Errorf("it kept %d who want the base, and %d who want every layer", base, all)
	}
}

func TestAnIdleOriginTakesMoreChildrenButOnlyThoseThatItCanAfford(t *testing.T) {
	s := newFixture(t, 20)
	s.subscribe(script.Crowd, 400, 3)
	usual := s.Stats().Children
	s.run(3 * time.Second)
	s.subscribe(script.Crowd+400, 400, 3)
	if n := s.Stats().Children; n <= usual || n > 2*usual {
		t.Errorf("it had %d children, and then %d", usual, n)
	}
}

func TestAQueuedChildMakesWayAtOnce(t *testing.T) {
	s := newFixture(t, 2)
	s.subscribe(ann, 1, 0)
	if s.crowd(12); len(s.Left) != 1 || !s.HungUp(ann) {
		t.Errorf("the origin hung up on %v", s.Left)
	}
}

func TestMoreIsOfferedWhenMostOffersAreDeclined(t *testing.T) {
	s := newFixture(t, 4)
	s.crowd(6)
	s.subscribe(script.Crowd+6, 18, 3)
	for range 20 {
		s.run(time.Second)
		for i := range mesh.Addr(18) {
			s.Say(script.Crowd+6+i, &wire.Request{Aim: 3, Upload: 100_000})
		}
	}
	if used := float64(s.Stats().Served) / 20 / s.upload; used < 0.55 {
		t.Errorf("blocks took %.2f of it", used)
	}
}

func TestTheBaseGetsMoreCopiesThanOtherLayers(t *testing.T) {
	s := newFixture(t, 6)
	crowd := s.crowd(36)
	s.run(20 * time.Second)
	var copies, blocks [2]float64
	for ref, n := range s.copies(crowd...) {
		upper := min(s.show.Segment(ref.Seq).Manifest.LayerOf(ref.Piece), 1)
		copies[upper], blocks[upper] = copies[upper]+float64(n), blocks[upper]+1
	}
	if base, upper := copies[0]/blocks[0], copies[1]/blocks[1]; base < 1.4*upper {
		t.Errorf("a block of the base had %.1f copies, and any other %.1f", base, upper)
	}
}

func TestTheFewWhoWantUpperLayersAreSparedTheBase(t *testing.T) {
	s := newFixture(t, 2)
	s.subscribe(script.Crowd, 6, 3)
	s.subscribe(script.Crowd+6, 24, 1)
	few := []mesh.Addr{script.Crowd, script.Crowd + 1, script.Crowd + 2, script.Crowd + 3, script.Crowd + 4, script.Crowd + 5}
	for range 30 {
		s.run(time.Second)
		for i := range mesh.Addr(12) {
			s.Say(script.Crowd+i, &wire.Request{Aim: []int{3, 1}[i/6], Upload: 100_000})
		}
	}
	if part := s.firstOffers(few); part > 0.3 {
		t.Errorf("half of the children were offered %.2f of it first", part)
	}
}
