package clock_test

import (
	"testing"
	"time"

	"layermesh/internal/core/peer/clock"
	"layermesh/internal/core/stream"
	"layermesh/internal/lab/known"
)

// Known issue lim-19 (time): A viewer that reaches no tracker for over five hours loses the picture, and reports
// `clock_unsure`.

func TestAViewerThatReachesNoTrackerForADayKeepsItsPicture(t *testing.T) {
	if known.Bug(t, "lim-19", `after 5h\S* it plays nothing`) {
		return
	}
	f, o := stream.Format{Segment: time.Second, Delay: 8 * time.Second}, origin{ahead: time.Hour}
	var c clock.Clock
	c.SetSegment(f.Segment)
	c.SetDelay(f.Delay)
	from := o.answer(&c, time.Hour, 20*ms, 20*ms)
	for alone := time.Duration(0); alone <= 24*time.Hour; alone += f.Segment {
		m := &stream.Manifest{Heading: stream.Heading{Seq: uint32(alone/f.Segment) + 1, Due: o.at(from+alone) + f.Delay, Format: f}}
		if c.Witness(from+alone, m); !c.InTime(c.PlayTime(m.Due), m.Due) {
			t.Fatalf("after %v it plays nothing", alone)
		}
	}
}
