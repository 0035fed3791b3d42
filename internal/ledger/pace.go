package ledger

import (
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
)

// pace follows one feed, to tell which moment of the match each of its segments shows. That is mostly the moment
// when it was ready. But a feed that has been held up gives its backlog all at once, and those are of earlier moments.
type pace struct {
	index  int64         // of its last segment
	ready  mesh.Time     // when that was
	late   time.Duration // and how long it had been held up
	steady mesh.Time     // when the feed was last keeping time
}

// after returns the pace once there has been another segment.
func (p pace) after(f stream.Format, index int64, ready mesh.Time) pace {
	if p != (pace{}) && index >= 0 && index <= p.index {
		return p
	}
	slip := ready - p.ready - time.Duration(min(index-p.index, mostVoids))*f.Segment
	// One that keeps time again, or never makes the time up, has left that much out.
	if late := p.late + slip; p != (pace{}) && index >= 0 && late > 0 && slip.Abs() > f.Segment/4 && ready < p.steady+f.Delay+f.Segment {
		return pace{index, ready, late, p.steady}
	}
	return pace{index, ready, 0, ready}
}
