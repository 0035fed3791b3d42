package published

import (
	"cmp"
	"math"
	"slices"
	"time"

	"layermesh/internal/core/peer/schedule"
)

// ranked is a want, and its place in the order of asking: lowest first.
type ranked struct {
	*schedule.Want
	rank float64
}

// inOrder gives each want, lowest rank first, to the source with the best score.
func (v *viewer) inOrder(r *schedule.Round, rank func(*schedule.Want) float64, score func(*schedule.Want, int) float64) {
	v.ranking = v.ranking[:0]
	for i := range r.Wants {
		v.ranking = append(v.ranking, ranked{&r.Wants[i], rank(&r.Wants[i])})
	}
	slices.SortFunc(v.ranking, func(a, b ranked) int { return cmp.Compare(a.rank, b.rank) })
	for _, w := range v.ranking {
		if i := best(r, w.Want, func(i int) float64 { return score(w.Want, i) }); i >= 0 && r.Allowance > 0 {
			r.Ask(w.Want, i, 0)
		}
	}
}

// rarest is CoolStreaming: blocks with the fewest suppliers first, each from the
// supplier with the most bandwidth that still has time for it.
func rarest(v *viewer, r *schedule.Round) {
	v.inOrder(r,
		func(w *schedule.Want) float64 { return rarestFirst(r, w) },
		func(w *schedule.Want, i int) float64 {
			rate := v.links[i].rate
			if assigned(r, i)*v.block > rate*w.Left.Seconds() {
				return math.Inf(-1)
			}
			return rate
		})
}

// assigned counts the requests open with a source, this round's included.
func assigned(r *schedule.Round, source int) float64 {
	n := r.Sources[source].Open
	for _, a := range r.Asks {
		if a.Source == source {
			n++
		}
	}
	return float64(n)
}

// PRIME's phases, in the order in which they are asked for.
const (
	diffusion = iota
	playing
	swarming
)

// playingWindow is how near its deadline a segment leaves the swarming phase.
const playingWindow = 1500 * time.Millisecond

// prime is PRIME. First comes diffusion: all that parents have of the newest
// segment. Only a parent nearer the origin has any, so this carries each block
// down a tree. Then come the gaps in what is about to be played, and then
// swarming, over the segments between. Each block goes to the parent that has
// the least of its bandwidth assigned.
func prime(v *viewer, r *schedule.Round) {
	const phaseGap = 100 // more than any rank within a phase
	newest := slices.MaxFunc(r.Wants, func(a, b schedule.Want) int { return cmp.Compare(a.Seq, b.Seq) }).Seq
	v.inOrder(r,
		func(w *schedule.Want) float64 {
			switch {
			case w.Left < playingWindow:
				return playing*phaseGap + float64(w.Layer) + float64(w.Left)/float64(playingWindow)
			case w.Seq == newest:
				return diffusion*phaseGap + rarestFirst(r, w)
			}
			return swarming*phaseGap + rarestFirst(r, w)
		},
		func(_ *schedule.Want, i int) float64 { return -(assigned(r, i) + 1) / (v.links[i].rate + 1) })
}

// Zhang's priority is a sum of three terms, each of which falls steeply.
const (
	rarityWeight = 0.5  // β; urgency has the rest
	layerWeight  = 1e-6 // θ; any larger and the top layer hardly spreads
	steps        = 8    // holders, or periods left, beyond which a term is flat
	tieBreak     = 1e-9 // at random, so that neighbours choose differently
)

// flow is Zhang's scheduling: the assignment with the greatest total priority.
func flow(v *viewer, r *schedule.Round) {
	steep := func(n int) float64 { return math.Pow10(steps - min(n, steps)) }
	limit := int(math.Ceil(r.Allowance / v.block)) // a flow counts blocks, not bytes
	v.solver.Solve(r, limit, usable, func(w *schedule.Want) float64 {
		rarity, urgency := steep(holders(w)), steep(1+int(w.Left/period))
		layer := math.Pow10(2 * (len(r.Format.Ladder) - 1 - w.Layer))
		return (rarityWeight*rarity + (1-rarityWeight)*urgency + layerWeight*layer) * (1 + tieBreak*r.Rand.Float64())
	})
}

func holders(w *schedule.Want) int { return w.Holders.Len() }

// rarestFirst ranks a block by its holders, and equals at random.
func rarestFirst(r *schedule.Round, w *schedule.Want) float64 {
	return float64(holders(w)) + r.Rand.Float64()
}
