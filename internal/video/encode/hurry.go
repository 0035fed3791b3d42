package encode

import (
	"time"

	"layermesh/internal/core/stream"
)

// A broadcast with a delay of under hurriedBelow has given up some picture to be near live, so the encoder does too.
const (
	hurriedBelow = 3 * time.Second
	// hurriedHeldBack takes the place of heldBack, and keeps most of what that gains.
	hurriedHeldBack = 0.17
	// hurriedLoad takes the place of plannedLoad. A segment that is half a second late would put viewers that much further behind.
	hurriedLoad = plannedLoad / 2
	// A [runUp] lasts from leastRunUp to mostRunUp, until segments take the same time to within evenWithin.
	leastRunUp, mostRunUp, evenWithin = time.Second, 10 * time.Second, 60 * time.Millisecond
)

func (c Config) hurried() bool { return c.Delay > 0 && c.Delay < hurriedBelow }

func (c Config) heldBack() float64 {
	if c.hurried() {
		return hurriedHeldBack
	}
	return heldBack
}

func (c Config) plannedLoad() float64 {
	if c.hurried() {
		return hurriedLoad
	}
	return plannedLoad
}

// runUp throws away a live feed's first segments, which have waited for ffmpeg to start. The first to reach
// the origin sets its timetable, and that would take minutes to make up the wait.
type runUp struct {
	over        bool
	length      time.Duration // so far
	last, least time.Duration // that a segment has taken, from its first picture
}

// admits reports whether a segment is to be sent, given how long it took. The first that is begins a group, and took no longer than it must.
func (r *runUp) admits(g stream.Group, length, took time.Duration) bool {
	if r.length == 0 {
		r.least = took
	}
	settled := r.length > 0 && (took-r.last).Abs() < evenWithin && took < r.least+evenWithin
	r.over = r.over || g.Place == 0 && (settled && r.length >= leastRunUp || r.length >= mostRunUp)
	r.length, r.last, r.least = r.length+length, took, min(r.least, took)
	return r.over
}
