package ladder

import (
	"cmp"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
)

const (
	// The supply is read from the voices of the last recent, but from as many as have the say of fewestRecent, if there are so many.
	// Among fewer, a third of liars would now and then be half, and made-up viewers could be all.
	recent       = 2 * time.Second
	fewestRecent = 60
	// A newcomer has a say after seasoning, by when it has measured its links. Until a part of the
	// voices, or fewestRecent of them, have one, they may be the few who were quickest, and nothing is known.
	seasoning    = 12 * time.Second
	seasonedPart = 1.0 / 3
	// One source has at most the say of one voice, or of sourcePart of all the sources, since it may be making its viewers up.
	sourcePart = 0.05
)

// audience is what the voices add up to. Rates are in kbit/s.
type audience struct {
	voices       int
	supply, tide float64 // medians, or 0 if nobody knows
	ample        bool    // it can afford a middle rendition for a few
	limits       []say   // of the downloads that have one, least first, each with the part of the audience that has no more
}

// say is a figure, and how much it counts.
type say struct{ kbps, weight float64 }

func hear(now mesh.Time, all []Voice) (a audience) {
	voices := slices.DeleteFunc(slices.Clone(all), func(v Voice) bool { return v.At-v.Since < seasoning })
	if len(voices) < fewestRecent && float64(len(voices)) < seasonedPart*float64(len(all)) {
		return a
	}
	slices.SortStableFunc(voices, func(v, w Voice) int { return cmp.Compare(w.At, v.At) })
	var supplies, tides []say
	weights, whole := weigh(voices)
	heard := 0.0
	for i, v := range voices {
		weight := weights[i] / whole
		if v.Most > 0 {
			a.limits = append(a.limits, say{v.Most / mesh.Kbps, weight})
		}
		if v.Supply > 0 && (now-v.At <= recent || heard < fewestRecent) {
			heard += weights[i]
			supplies, tides = append(supplies, say{v.Supply / mesh.Kbps, weight}), append(tides, say{v.Tide / mesh.Kbps, weight})
		}
	}
	slices.SortFunc(a.limits, byRate)
	for i := 1; i < len(a.limits); i++ {
		a.limits[i].weight += a.limits[i-1].weight
	}
	a.voices, a.supply, a.tide = len(voices), middle(supplies), middle(tides)
	return a
}

func byRate(a, b say) int { return cmp.Compare(a.kbps, b.kbps) }

// weigh returns each voice's say, which is at most 1, and their sum.
func weigh(voices []Voice) (weights []float64, sum float64) {
	from := map[uint32]float64{}
	for _, v := range voices {
		from[v.Source]++
	}
	most := max(sourcePart*float64(len(from)), 1)
	weights = make([]float64, len(voices))
	for i, v := range voices {
		weights[i] = min(most/from[v.Source], 1)
		sum += weights[i]
	}
	return weights, sum
}

// middle returns the mean of the middle tenth of some figures, by weight, or 0 if there are none. That is nearly as hard to
// move as their median. They travel in steps, and most are on one or two, so those on a step are taken to be spread across it.
func middle(all []say) (kbps float64) {
	slices.SortFunc(all, byRate)
	var whole, before float64
	for _, s := range all {
		whole += s.weight
	}
	from, to := 0.45*whole, 0.55*whole
	for len(all) > 0 {
		step := say{kbps: all[0].kbps}
		for ; len(all) > 0 && all[0].kbps == step.kbps; all = all[1:] {
			step.weight += all[0].weight
		}
		if first, last := max(before, from), min(before+step.weight, to); last > first {
			across := ((first+last)/2 - before) / step.weight
			kbps += step.kbps * (1 + wire.MeansStep*(across-0.5)) * (last - first) / (to - from)
		}
		before += step.weight
	}
	return kbps
}

// under returns the part of the audience whose download does not carry a rate.
func (a *audience) under(kbps float64) float64 {
	n, _ := slices.BinarySearchFunc(a.limits, say{kbps: kbps}, byRate)
	if n == 0 {
		return 0
	}
	return a.limits[n-1].weight
}
