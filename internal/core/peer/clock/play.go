package clock

// When to play, given the bounds.

import (
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
)

const (
	// A picture counts as late from 100 ms after it is due. Only bounds that are about a segment apart
	// need any of that: one is then planned for up to lateRisk after, and the timer may be timerSlack late.
	lateRisk   = 50 * time.Millisecond
	timerSlack = 30 * time.Millisecond
	// playLead is how long before it is due a segment is handed over, if the bounds
	// allow, so that a timer that fires late does no harm.
	playLead = 250 * time.Millisecond
	// One part in earlyDivisor of a segment is kept clear of the earliest right moment,
	// if the bounds allow, for a tracker whose time is a little off the origin's.
	earlyDivisor = 10
)

// PlayTime returns the local time at which to play or skip a segment with the given due time. While
// the bounds will not do it is never too early: a skip can be reported late, but not taken back.
func (c *Clock) PlayTime(due mesh.Time) mesh.Time {
	at := due - c.agreed.Least
	least, most := c.bounds(at)
	switch {
	case c.Vague(at):
	case c.lead > 0:
		// The player sees to it that nothing is shown early. It could not, by a clock that had been put forward.
		return max(due-most-c.lead, c.Grace())
	case c.wide(at):
		return due - most - c.segment/earlyDivisor
	}
	first := due - least - c.segment
	best := min(due-(least+most)/2, due-most+lateRisk) - max(min(playLead, c.segment/4), c.ahead)
	return max(first, min(max(best, first+c.segment/earlyDivisor), due-most-timerSlack))
}

// Sooner returns [Clock.PlayTime] less up to d, as far as that is surely right too.
func (c *Clock) Sooner(due mesh.Time, d time.Duration) mesh.Time {
	at := c.PlayTime(due)
	if c.Vague(at) {
		return at
	}
	least, _ := c.bounds(at)
	return min(at, max(at-d, due-least-c.segment+c.segment/earlyDivisor, c.Grace()))
}

// LastChance returns the last local time that is surely before a due time, with room for a late timer.
func (c *Clock) LastChance(due mesh.Time) mesh.Time {
	_, most := c.bounds(due - c.agreed.Least)
	return due - most - timerSlack
}

// InTime reports whether a segment whose [Clock.PlayTime] has come can still be played.
func (c *Clock) InTime(now, due mesh.Time) bool {
	return !c.Vague(now) && (c.Latest(now) <= due || now <= c.PlayTime(due)+timerSlack && c.Latest(now) <= due+lateRisk+timerSlack)
}

// Age returns how much of a segment's delay has passed: 0 when the origin is
// handed it, and 1 when it is due.
func (c *Clock) Age(now mesh.Time, m *stream.Manifest) float64 {
	return 1 - float64(c.PlayTime(m.Due)-now)/float64(m.Format.Delay)
}
