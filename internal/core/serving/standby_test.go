package serving_test

import (
	"testing"
	"time"

	"layermesh/internal/lab/script"
)

func TestStandbyComesAfterAnyOtherBaseAndBeforeALesserUpperLayer(t *testing.T) {
	s := newFixture(t, 200_000, ann, bob, eve)
	s.busy(100 * time.Millisecond)
	standby := script.Ask(s.seq, 140, 1)
	standby.Wants[0].Standby = true
	s.Say(eve, standby)
	s.Say(bob, script.Ask(s.seq, 100, s.Newest().Pieces()-1))
	s.Say(ann, script.Ask(s.seq, 0, 2))
	s.Run(400 * time.Millisecond)
	s.wantServed(ann, eve, bob)
}
