package ladder

import (
	"time"

	"layermesh/internal/core/mesh"
)

const (
	// A rise is on trial for this long.
	trial = time.Minute
	// A supply that has kept steadySupply of itself is not why a rise failed.
	steadySupply = 0.9
	// After a setback, the ladder rests for firstRest, and twice as long after each further one, up to longestRest.
	firstRest   = 2 * time.Minute
	longestRest = 16 * time.Minute
	// A supply that has grown by a factor of newAudience is another audience's, which may carry what the last could not.
	newAudience = 1.3
)

// caution keeps the ladder from hunting round a limit that shows only when it is passed, as a download's does.
// A setback is a fall that no loss of supply explains. For a rest after one, the ladder goes no higher than where it fell to.
type caution struct {
	trying mesh.Time // until when the last rise is on trial, or 0
	before Rates     // that rise
	supply float64   // as of that rise

	rest    time.Duration
	until   mesh.Time
	ceiling int     // on the total, until then
	liftAt  float64 // the supply that ends the rest, or 0 if none does
}

func (c *caution) rose(now mesh.Time, from Rates, supply float64) {
	c.trying, c.before, c.supply = now+trial, from, supply
}

// fell notes a fall that the mesh forced, and the supply that is expected.
func (c *caution) fell(now mesh.Time, to Rates, supply float64) {
	if now < c.trying && supply >= steadySupply*c.supply {
		c.setBack(now, max(to.Total(), c.before.Total()), newAudience*c.supply)
	}
	c.trying = 0
}

// yield notes a fall that the downloads call for, and returns the rates to fall to. A download that is overfull, or nearly
// idle, seems narrower than it is. So to undo a rise goes no lower than before it, and a first fall may be half taken back.
func (c *caution) yield(now mesh.Time, from, to Rates) Rates {
	ceiling := to.Total()
	switch {
	case now < c.trying && to.Total() < c.before.Total():
		to, ceiling = c.before, c.before.Total()
	case now >= c.trying && c.rest == 0:
		ceiling = (from.Total() + to.Total()) / 2
	}
	c.setBack(now, ceiling, 0)
	return to
}

func (c *caution) setBack(now mesh.Time, ceiling int, liftAt float64) {
	c.rest = min(max(2*c.rest, firstRest), longestRest)
	c.trying, c.until, c.ceiling, c.liftAt = 0, now+c.rest, ceiling, liftAt
}

// review ends a rest if the audience is another, and forgets the setbacks after a long time without one.
func (c *caution) review(now mesh.Time, supply float64) {
	if c.resting(now) && c.liftAt > 0 && supply > c.liftAt {
		c.until = now
	}
	if now > c.until+longestRest {
		c.rest = 0
	}
}

func (c *caution) resting(now mesh.Time) bool { return now < c.until }

// most returns the greatest total that may be tried, within a limit.
func (c *caution) most(now mesh.Time, limit int) int {
	if c.resting(now) {
		return min(limit, c.ceiling)
	}
	return limit
}
