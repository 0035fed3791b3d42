package allowance

import (
	"cmp"
	"slices"

	"layermesh/internal/core/servers"
	"layermesh/internal/core/tracker"
)

// claims is what some viewers ask of a capped CDN. A share of a small audience may be several viewers more or fewer than it seems, so the governor counts heads.
type claims []tracker.Claim

// in returns those of some wards, beginning with the last to be shut out.
func (all claims) in(wards uint64) claims {
	some := slices.DeleteFunc(slices.Clone(all), func(c tracker.Claim) bool { return wards>>c.Ward&1 == 0 })
	slices.SortFunc(some, func(a, b tracker.Claim) int { return cmp.Compare(b.Lot, a.Lot) })
	return some
}

// wholeBase returns what a viewer takes who has no other source. An encoder may be over its nominal rate.
func (all claims) wholeBase(nominal float64) float64 {
	rates := []float64{nominal}
	for _, c := range all {
		if c.Rate > nominal/2 {
			rates = append(rates, c.Rate)
		}
	}
	slices.Sort(rates)
	return max(rates[len(rates)/2], nominal)
}

// settle corrects a change in the share that is shut out, so that it lets in nobody for whom there is no room, and puts out
// no more than it must. The claims are newer than the mean that was taken, but coarser, so the change must be right by both.
func (all claims) settle(was, next, mean, room, wholeBase float64) float64 {
	if shutAlike(was, next) {
		return was
	} else if len(all) == 0 {
		return next
	}
	var lately float64
	for _, c := range all {
		lately += c.Rate * c.Viewers
	}
	if next < was {
		spare := (1-leastChange)*room - max(mean, lately)
		for _, c := range all {
			if c.Waiting && c.Lot < was && c.Lot >= next {
				if spare -= wholeBase * c.Viewers; spare < 0 {
					return servers.Shutting(c.Lot)
				}
			}
		}
		return next
	}
	excess := min(mean, lately) - room
	next = was
	for _, c := range slices.Backward(all) {
		saved := c.Rate * c.Viewers
		if c.Lot < was || saved == 0 {
			continue
		} else if excess <= 0 && (next == was || excess-saved < -leastChange*room) {
			break
		}
		excess, next = excess-saved, servers.Shutting(c.Lot)
	}
	return min(next, 1-leastOpen)
}
