package seeder_test

// A base that has little time left.

import (
	"testing"
	"time"

	"layermesh/internal/core/seeder"
	"layermesh/internal/core/wire"
)

func TestVisitorsGiveWayWhileABaseHasYetToLeave(t *testing.T) {
	s := newFixture(t, 2)
	crowd := s.crowd(8)
	spare := func() float64 { return s.Spare(s.Now, s.upload, s.show.Format) / seeder.Spare(s.upload, s.show.Format) }
	s.run(2500 * time.Millisecond)
	s.Seeder.Spent(s.Now, int(3*s.upload))
	s.run(2800 * time.Millisecond)
	held := s.show.Segment(s.show.First + 3)
	for _, child := range crowd {
		s.Say(child, &wire.Needs{Holdings: []wire.Holding{{Seq: held.Seq, Pieces: held.Upto(1)}}})
	}
	if s.run(100 * time.Millisecond); spare() > 0.5 {
		t.Errorf("while seeding was held up, visitors kept %.2f of their usual part", spare())
	}
	if s.run(2 * time.Second); spare() != 1 {
		t.Errorf("once it had caught up, they had %.2f", spare())
	}
}
