// Package clock is what a viewer knows of the origin's time.
//
// That lies between two bounds. Each answer from a tracker gives a pair, a
// round trip apart, and can only narrow them. A picture may be up to a segment early, but
// not late, so bounds that are closer than a segment always leave a right time to play.
// Wider ones leave none that is sure: the viewer waits for better, then judges which way
// is the longer, and never stops asking. In doubt it would rather be early.
package clock

import (
	"time"

	"layermesh/internal/mesh"
	"layermesh/internal/stream"
)

const (
	// clockTries bounds the asking for a better time, when the one in hand will do.
	clockTries = 3
	// A queue comes and goes, but distance does not. Bounds that are still too wide after
	// enoughAnswers, settling and settlingTrips of their own width are put down to a long
	// path, and the viewer plays. The wider they are, the more a wrong guess would cost.
	enoughAnswers = 4
	settling      = 8 * time.Second
	settlingTrips = 6
	// In case it was a queue after all, it asks again whenever its doubt has lasted longer
	// by one part in doubtDivisor. That costs few Hellos, and a mistake soon ends with its cause.
	doubtDivisor = 4
	// recentAnswers is about how many show how much each way varies.
	recentAnswers = 12
	// A queue that never empties is taken to hide up to hiddenQueue times what it varies by.
	// Allowing for safeLean of a segment does no harm if the path is even after all. More is
	// allowed only for what the way back varies beyond lopsided times the way there.
	hiddenQueue = 10
	safeLean    = 0.7
	lopsided    = 1.5
	// drift is the most by which two clocks are taken to part, as a divisor of
	// the time passed: 100 parts in a million.
	drift = 10_000
	// lateRisk is how far behind the origin's the viewer's idea of the time may
	// be at worst. Erring ahead is safer: an early picture is still in time.
	lateRisk = 50 * time.Millisecond
	// mostEarly is how early a picture may be at worst, in segments. The rest of one is for drift.
	mostEarly = 0.9
	// playLead is how long before it is due a segment is handed to the player, so
	// that a timer that fires late does no harm.
	playLead = 250 * time.Millisecond
	// tooLate is how long after it is due a segment is skipped even if whole.
	tooLate = 30 * time.Millisecond
)

// Clock bounds how far the origin's clock is ahead of the local one. The local
// wall clock counts for nothing: it may be wrong by any amount.
type Clock struct {
	segment     time.Duration
	set         bool
	least, most time.Duration
	measuredAt  mesh.Time

	// Since either clock last jumped:
	since    mesh.Time
	readings int
	closest  time.Duration                       // that the bounds have been
	usual    struct{ least, most time.Duration } // the means of recent answers' bounds
	freshest time.Duration                       // the estimate, if the freshest manifest took no time to come
}

// Observe takes in that the origin's clock showed t between sent and now.
func (c *Clock) Observe(sent, now, t mesh.Time) {
	least, most := t-now, t+time.Millisecond-sent
	slack := (now - c.measuredAt) / drift
	if !c.set || c.least-slack > most || c.most+slack < least {
		*c, slack = Clock{segment: c.segment, set: true, least: least, most: most, since: sent, closest: most - least, freshest: least}, 0
	}
	c.least, c.most = max(least, c.least-slack), min(most, c.most+slack)
	c.measuredAt, c.readings, c.closest = now, c.readings+1, min(c.closest, c.most-c.least)
	n := time.Duration(min(c.readings, recentAnswers))
	c.usual.least += (least - c.usual.least) / n
	c.usual.most += (most - c.usual.most) / n
}

// SawMade takes in that a segment made at t, by the origin's clock, has arrived.
func (c *Clock) SawMade(now, t mesh.Time) { c.freshest = max(c.freshest, t-now) }

// Ahead returns the estimate to add to local time to get the origin's.
func (c *Clock) Ahead() time.Duration { return max((c.least+c.most)/2, c.most-lateRisk) }

// likely returns the estimate for a long path: that it is as long each way. The way back is
// the longer if it varies as a queue does, or if a manifest has come before it could be made.
func (c *Clock) likely(segment time.Duration) time.Duration {
	middle := (c.least + c.most) / 2
	if c.freshest > middle+lateRisk {
		return c.Ahead()
	}
	there, back := max(c.usual.most-c.most, 0).Seconds(), max(c.least-c.usual.least, 0).Seconds()
	lean := max(min(hiddenQueue*back, safeLean*segment.Seconds()), hiddenQueue*(back-lopsided*there))
	return min(middle+time.Duration(lean*float64(time.Second)), c.Ahead())
}

// SetSegment gives the length of a segment, once a manifest has shown it.
func (c *Clock) SetSegment(d time.Duration) { c.segment = d }

// Known reports whether any tracker has answered.
func (c *Clock) Known() bool { return c.set }

// Most returns the most by which the origin's clock can be ahead.
func (c *Clock) Most() time.Duration { return c.most }

// MeasuredAt returns when the latest answer came.
func (c *Clock) MeasuredAt() mesh.Time { return c.measuredAt }

// Readings returns how many answers have come since either clock last jumped.
func (c *Clock) Readings() int { return c.readings }

// earlyLimit returns how early a picture may be at worst.
func (c *Clock) earlyLimit() time.Duration { return time.Duration(mostEarly * float64(c.segment)) }

// vague reports whether the bounds are too wide for any picture to be sure of being on time.
func (c *Clock) vague() bool { return c.closest > c.earlyLimit()+lateRisk }

// Lost reports whether to show nothing until that has been put to the test.
func (c *Clock) Lost(now mesh.Time) bool {
	return c.vague() && (c.readings < enoughAnswers || now-c.since < max(settling, settlingTrips*c.closest))
}

// WantsAnswer reports whether to ask for a better time, given when the viewer last asked.
func (c *Clock) WantsAnswer(now, asked mesh.Time) bool {
	again := c.Lost(now) || now-asked > (asked-c.since)/doubtDivisor
	return c.segment > 0 && (c.vague() && again || c.Ahead()-c.least > c.segment/2 && c.readings < clockTries)
}

// PlayTime returns the local time at which to play a segment with the given due time.
// It risks being too early only where it would otherwise be likely to be late.
func (c *Clock) PlayTime(due mesh.Time) mesh.Time {
	return due - min(c.Ahead()+min(playLead, c.segment/4), max(c.least+c.earlyLimit(), c.likely(c.segment)))
}

// InTime reports whether a segment that has fallen due can be played without being late.
func (c *Clock) InTime(now, due mesh.Time) bool {
	return now <= max(c.PlayTime(due), due-c.Ahead())+tooLate && !c.Lost(now)
}

// Age returns how much of a segment's delay has passed: 0 when the origin is
// handed it, and 1 when it is due.
func (c *Clock) Age(now mesh.Time, m *stream.Manifest) float64 {
	return 1 - float64(c.PlayTime(m.Due)-now)/float64(m.Format.Delay)
}
