package ladder

import "layermesh/internal/core/mesh"

// A rise to within trimMargin of the supply waits until that has settled, and goes by
// the least that is remembered. Otherwise the ladder would follow each swell up, and each trough down.
const trimMargin = 0.04

// step returns the next rates, within a total, and what they gain.
//
// Just above the narrow downloads, every ladder is worse than one that fits them, though a larger one may be far better.
// So if the best of the next steps is held back by them, it heads for the best that the supply allows, and counts that one's gain.
func (c *Controller) step(now mesh.Time, a *audience, most int) (next Rates, gain float64) {
	present, least := c.status.Advice, c.past.last(riseEvery).least()
	in, supplied := least.times(aimUse), room{aimUse * least.mean, boundless.total}
	reach := min(most, int(float64(min(present.Total(), c.status.Made.Total()))*(1+riseStep)))
	next = a.best(present, reach, in)
	if next.Total() > present.Total() && a.served(next, spareDownload, supplied) < 1+trimMargin {
		if c.unsettled() {
			return present, 0
		}
		in.mean = aimUse * c.past.least().mean
		next = a.best(present, reach, in)
	}
	worth, presentWorth := a.worth(next, spareDownload, in), a.worth(present, 1, least.times(edgeUse))

	goal, stride := a.best(present, most, supplied), min(reach, int(in.total))
	goalWorth := a.worth(goal, spareDownload, supplied)
	heldBack := float64(next.Total()) < atLimit*float64(stride) || stride == reach && worth < presentWorth+leastGain
	switch {
	case !heldBack || goal.Total() <= stride || goalWorth < worth+urgentGain:
		return next, worth - presentWorth
	case atLimit*float64(stride) > float64(present.Total()):
		return goal.within(stride), goalWorth - presentWorth
	case now-c.changed < stuckAfter: // the tide trails each rise
		return present, 0
	}
	return next, worth - presentWorth
}

// unsettled reports whether the ladder has fallen within memory, or the supply has grown by trimMargin.
func (c *Controller) unsettled() bool {
	return c.reviewed-c.fell < memory || c.past.last(riseEvery).least().mean > (1+trimMargin)*c.past.least().mean
}

// within returns the rates with a smaller top, and with their middle only if that leaves room for it.
func (r Rates) within(total int) Rates {
	if float64(total-r.Base-r.Middle) < leastGap*float64(r.Middle) {
		r.Middle = 0
	}
	r.Top = (total - r.Base - r.Middle) / 10 * 10
	return r
}
