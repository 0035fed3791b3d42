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
