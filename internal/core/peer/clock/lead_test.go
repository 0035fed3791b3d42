package clock_test

import (
	"testing"
	"time"

	"layermesh/internal/core/peer/clock"
)

func TestAPlayerThatKeepsSegmentsHasItsLeadOnAnyPath(t *testing.T) {
	const lead, due = 400 * ms, time.Hour + 8*time.Second
	for _, trip := range []time.Duration{0, 100 * ms, 900 * ms} {
		var c clock.Clock
		c.SetSegment(time.Second)
		c.SetLead(lead)
		origin{ahead: time.Hour}.answer(&c, 0, trip, 0)
		if left := due - c.Latest(c.PlayTime(due)); left < lead || left > lead+ms {
			t.Errorf("after a round trip of %v, it is handed a segment with %v left", trip, left)
		}
	}
}

func TestSuchAPlayerIsHandedNothingAfterALeapUntilATrackerHasAnswered(t *testing.T) {
	const step, due = 2 * time.Second, time.Hour + 2400*ms
	var c clock.Clock
	c.SetSegment(time.Second)
	c.SetDelay(8 * time.Second)
	c.SetLead(400 * ms)
	now := origin{ahead: time.Hour}.answer(&c, 0, 0, 0) + step
	if c.Leap(now); c.PlayTime(due) < now+time.Second {
		t.Errorf("a segment that is really due in 2.4 s is handed over in %v", c.PlayTime(due)-now)
	}
	origin{ahead: time.Hour - step}.answer(&c, now, 10*ms, 10*ms)
	if wait := c.PlayTime(due) - now; wait < 1980*ms || wait > 2000*ms {
		t.Errorf("after the answer it is handed over in %v", wait)
	}
}
