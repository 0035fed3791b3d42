package encode

import (
	"cmp"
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
	// A [catchUp] is given up after so many segments that gain nothing. Those that a stall caught inside the workers come out together.
	mostStuck = 3
)

func (c Config) hurried() bool { return c.Delay > 0 && c.Delay < hurriedBelow }

// patience is how late the origin lets a segment be, with a little to spare, if a later one is better dropped.
func (c Config) patience() time.Duration {
	if c.hurried() {
		return c.Delay / 5
	}
	return 0
}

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

// Timing is how late a live feed's segments have been. It outlasts a change of cadence, which is no new start for the origin's timetable.
type Timing struct {
	began   time.Time
	runUp   runUp
	catchUp catchUp
}

func (c Config) newTiming() Timing {
	return Timing{began: time.Now(), runUp: runUp{over: !c.hurried()}, catchUp: catchUp{patience: c.patience()}}
}

// judge reports whether a segment is to be emitted, and whether it is then stale.
func (t *Timing) judge(d dealt, length time.Duration) (emitted, stale bool) {
	if d.moment.Made.IsZero() {
		return true, false
	}
	took := time.Since(d.moment.Made)
	if !t.runUp.admits(d.group, length, took) {
		return false, false
	}
	return true, t.catchUp.drops(lateness{took, time.Since(t.began) - d.from})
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

// catchUp drops the backlog of a stall. The origin would take a late segment for the end of a pause, and viewers would stay
// that much further behind.
type catchUp struct {
	patience time.Duration // the origin's; 0 if the delay is long enough for nothing to be dropped
	usual    *lateness     // of the last that was sent
	last     time.Duration // by which the last was later than that
	dropping bool
	stuck    int // segments in a row that have made up no time
}

// lateness is how long a segment has taken since its first picture was made, and since the time that its place in the source gives it.
// A backlog is late by both. The first alone wavers with a playlist's dates, and the second grows if the source has only paused.
type lateness struct{ byDate, byPlace time.Duration }

// drops reports whether the next segment is stale. One that is as late as the last few is no backlog, but the new pace.
func (c *catchUp) drops(took lateness) bool {
	usual := cmp.Or(c.usual, &took)
	late := min(took.byDate-usual.byDate, took.byPlace-usual.byPlace)
	if c.stuck++; late < c.last-evenWithin/2 || !c.dropping {
		c.stuck = 0
	}
	spare := map[bool]time.Duration{false: c.patience, true: evenWithin}[c.dropping]
	c.dropping, c.last = c.patience > 0 && late > spare && c.stuck < mostStuck, late
	if !c.dropping {
		c.usual = &took
	}
	return c.dropping
}
