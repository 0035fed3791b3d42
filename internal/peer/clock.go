package peer

// A tracker's answer puts the origin's time between two bounds, a round trip apart.
// A picture may be up to a segment early, but not late. So bounds that are closer
// than a segment always leave a right time to play, and wider ones do not.

import (
	"time"

	"layermesh/internal/mesh"
)

const (
	// clockTries bounds the asking for a better time, when the one in hand will do.
	clockTries = 3
	// A queue comes and goes, but distance does not. If steadyTrips round trips in a row
	// are within tripSpread of the first, the path is long, and no answer will be quicker.
	steadyTrips = 4
	tripSpread  = 0.1
	// drift is the most by which two clocks are taken to part, as a divisor of
	// the time passed: 100 parts in a million.
	drift = 10_000
	// lateRisk is how far behind the origin's the viewer's idea of the time may
	// be at worst. Erring ahead is safer: an early picture is still in time.
	lateRisk = 50 * time.Millisecond
	// mostEarly is how early a picture may be at worst, in segments. The rest of one is for drift.
	mostEarly = 0.9
)

// clock bounds how far the origin's clock is ahead of the local one. The local
// wall clock counts for nothing: it may be wrong by any amount.
type clock struct {
	set         bool
	least, most time.Duration
	measuredAt  mesh.Time

	// Since either clock last jumped:
	readings, steady int
	closest          time.Duration // that the bounds have been
	usual            time.Duration // the first of the steady round trips
}

// observe takes in that the origin's clock showed t between sent and now.
func (c *clock) observe(sent, now, t mesh.Time) {
	least, most := t-now, t+time.Millisecond-sent
	trip := most - least
	if slack := (now - c.measuredAt) / drift; c.set && c.least-slack <= most && c.most+slack >= least {
		least, most = max(least, c.least-slack), min(most, c.most+slack)
	} else {
		*c = clock{set: true, closest: trip}
	}
	if c.steady < steadyTrips && (trip-c.usual).Abs() > time.Duration(tripSpread*float64(c.usual)) {
		c.steady, c.usual = 0, trip
	}
	c.steady, c.closest = c.steady+1, min(c.closest, most-least)
	c.least, c.most, c.measuredAt, c.readings = least, most, now, c.readings+1
}

// ahead returns the estimate to add to local time to get the origin's.
func (c *clock) ahead() time.Duration { return max((c.least+c.most)/2, c.most-lateRisk) }

// earlyLimit returns how early a picture may be at worst.
func (p *Peer) earlyLimit() time.Duration {
	return time.Duration(mostEarly * float64(p.window.format.Segment))
}

// lostInTime reports whether the bounds are too wide for any picture to be sure of being
// on time. On a long path they always will be, and the viewer has to take its chance.
func (p *Peer) lostInTime() bool {
	return p.clock.closest > p.earlyLimit()+lateRisk && p.clock.steady < steadyTrips
}

// unsureOfTime reports whether to ask for a better time.
func (p *Peer) unsureOfTime() bool {
	c := &p.clock
	return p.window.known() && (p.lostInTime() || c.ahead()-c.least > p.window.format.Segment/2 && c.readings < clockTries)
}

// playTime returns the local time at which to play a segment with the given due time.
// However vague the clock, that is never too early.
func (p *Peer) playTime(due mesh.Time) mesh.Time {
	return due - min(p.clock.ahead()+p.lead(), p.clock.least+p.earlyLimit())
}

// inTime reports whether a segment that has fallen due can be played without being late.
func (p *Peer) inTime(now, due mesh.Time) bool {
	return now <= p.playTime(due)+p.lead()+tooLate && !p.lostInTime()
}
