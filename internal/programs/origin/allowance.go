package origin

import (
	"math"
	"time"

	"layermesh/internal/core/servers"
	"layermesh/internal/core/tracker"
)

const (
	// steerEvery leaves time for an allowance to reach the audience, and for the census to hear what came of it.
	steerEvery = 15 * time.Second
	// payback is the time over which bytes beyond the cap are made up for.
	payback = time.Minute
	// mostGrowth is by how much an allowance may be multiplied in one step.
	mostGrowth = 1.5
	// leastChange is the part by which an allowance must differ to be worth sending to every viewer.
	leastChange = 0.05
	// leastOpen is the share of viewers who may always use the CDN. They show what the rest would take.
	leastOpen = 0.001
)

// governor keeps what the audience takes from the CDN within the operator's cap, on average. It gives up
// the upper layers first. If the base alone is too much, it shuts some viewers out. Rates are in bytes a second.
type governor struct {
	cap   float64 // 0 for none
	upper bool    // the CDN may give more than the base
	debt  float64 // bytes that have been taken beyond the cap
}

// first returns the allowance to go by until there is a reading, given the one that stands.
func (g *governor) first(standing servers.Allowance) servers.Allowance {
	if g.cap == 0 {
		standing = servers.Allowance{Upper: servers.Unlimited}
	}
	if !g.upper {
		standing.Upper = 0
	}
	return standing
}

// next returns the allowance that follows one under which an audience has taken so much, for so long.
// whole is the rate of all the upper layers.
func (g *governor) next(was servers.Allowance, taken tracker.Drawn, elapsed time.Duration, audience int, whole float64) servers.Allowance {
	if g.cap == 0 {
		return g.first(was)
	}
	g.debt = max(g.debt+(taken.All()-g.cap)*elapsed.Seconds(), 0)
	next, bases := servers.Allowance{}, taken.Base/max(1-was.Shut, leastOpen) // what everyone would take of the base
	if bases > g.cap {
		next.Shut = 1 - max((1-leastChange)*g.cap/bases, leastOpen)
	} else if g.upper {
		// An even share is always safe. Those who need less than theirs leave more for the rest.
		spare := max(g.cap-bases-g.debt/payback.Seconds(), 0)
		scaled := min(was.Upper, mostGrowth*whole) * min(spare/max(taken.Upper, 1), mostGrowth)
		next.Upper = math.Floor(min(max(scaled, spare/float64(max(audience, 1))), mostGrowth*whole))
	}
	if near(next.Upper, was.Upper) && near(1-next.Shut, 1-was.Shut) && (next.Shut == 0) == (was.Shut == 0) {
		return was
	}
	return next
}

func near(a, b float64) bool { return math.Abs(a-b) <= leastChange*max(a, b) }
