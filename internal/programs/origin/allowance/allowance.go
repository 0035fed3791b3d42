package allowance

import (
	"cmp"
	"math"
	"slices"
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
	// A ward is crowded if it wants over crowdedPart of all that is wanted, which is eight times an even share. Those keep as much of the cap.
	crowdedPart = 1.0 / 8
	// It must also take over leastCrowd bases. The lots of fewer viewers are too coarse to steer apart from the rest.
	leastCrowd = 8
)

// governor keeps what the audience takes from the CDN within the operator's cap, on average. It gives up
// the upper layers first, and then replays. If the live base alone is too much, it shuts some viewers out. Rates are in bytes a second.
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
func (g *governor) next(was servers.Allowance, taken tracker.Drawn, elapsed time.Duration, audience int, whole float64, panel ...tracker.Claim) servers.Allowance {
	if g.cap == 0 {
		return g.first(was)
	}
	g.debt = max(g.debt+(taken.All()-g.cap)*elapsed.Seconds(), 0)
	next, bases := g.shareBase(was, taken, panel)
	replays := wanted(taken.Replayed, was.NoReplays)
	if bases > g.cap || next.Shut > 0 {
		next.NoReplays = 1
	} else if next.NoReplays = shut(replays, g.cap-bases); next.NoReplays == 0 && g.upper {
		// Those who need less than an even share leave more for the rest.
		spare := max(g.cap-bases-replays-g.debt/payback.Seconds(), 0)
		scaled := min(was.Upper, mostGrowth*whole) * min(spare/max(taken.Upper, 1), mostGrowth)
		if taken.Upper < spare { // an even share is safe only on average, since viewers round it by lot
			scaled = max(scaled, spare/float64(max(audience, 1)))
		}
		next.Upper = math.Floor(min(scaled, mostGrowth*whole))
	}
	if near(next.Upper, was.Upper) && next.Crowded == was.Crowded && next.Shut == was.Shut && next.CrowdedShut == was.CrowdedShut && shutAlike(next.NoReplays, was.NoReplays) {
		return was
	}
	return next
}

// shareBase returns who is to be shut out of the live base, and what everyone would take of it.
// One machine can pose as any number of viewers, so the wards that claim much of the whole give way first.
func (g *governor) shareBase(was servers.Allowance, taken tracker.Drawn, panel claims) (next servers.Allowance, all float64) {
	for ward, rate := range taken.Live {
		if was.Crowded>>ward&1 != 0 { // one that is all shut out takes nothing, and must be let back by degrees
			taken.Live[ward] = max(rate, taken.OneBase/2)
		}
		all += wanted(taken.Live[ward], was.ShutIn(ward))
	}
	var crowded, byCrowded, byOthers float64
	for ward, rate := range taken.Live {
		// One viewer who stands for many that are shut out makes no crowd.
		wants := wanted(rate, was.ShutIn(ward))
		queueing := was.Crowded>>ward&1 != 0 && slices.ContainsFunc(panel, func(c tracker.Claim) bool { return c.Ward == ward && c.Waiting && c.Lot < was.CrowdedShut })
		if queueing || all > g.cap && (rate > max(crowdedPart*all, leastCrowd*taken.OneBase) || was.Crowded>>ward&1 != 0 && wants > crowdedPart*all) {
			next.Crowded, crowded, byCrowded = next.Crowded|1<<ward, crowded+wants, byCrowded+rate
		} else {
			byOthers += rate
		}
	}
	share := func(wards uint64, was, wants, mean, room float64) float64 {
		return panel.in(wards).settle(was, shut(wants, room), mean, room, panel.wholeBase(taken.OneBase))
	}
	next.CrowdedShut = share(next.Crowded, cmp.Or(was.CrowdedShut, was.Shut), crowded, byCrowded, max(g.cap-(all-crowded), crowdedPart*g.cap))
	next.Shut = share(^next.Crowded, was.Shut, all-crowded, byOthers, g.cap-min(crowded, crowdedPart*g.cap))
	return next, all
}

// wanted returns what some viewers would take, given what they did while a share of them was shut out.
func wanted(taken, shut float64) float64 { return taken / max(1-shut, leastOpen) }

// shut returns the share of some viewers to shut out, so that what they want fits in some room.
func shut(wanted, room float64) float64 {
	if wanted <= room {
		return 0
	}
	return 1 - max((1-leastChange)*room/wanted, leastOpen)
}

func shutAlike(a, b float64) bool { return near(1-a, 1-b) && (a == 0) == (b == 0) }

func near(a, b float64) bool { return math.Abs(a-b) <= leastChange*max(a, b) }
