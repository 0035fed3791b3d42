package encode

import (
	"math"
	"slices"

	"layermesh/internal/core/ladder"
	"layermesh/internal/core/stream"
)

const (
	// omitted is the rate of a layer that only keeps a place: see [stream.Format.Omits].
	omitted = 1
	// usualSpare is the share of a rendition's bytes that is usually in its unreferenced frames.
	usualSpare = 0.1
	// That share is averaged over about spareGroups, and the ladder is put right when it is out by spareSlack.
	spareGroups, spareSlack = 4, 0.03
)

// Following returns the ladder that has some advised rates: the base, the middle rendition if any, and the top.
// It has four layers, since their number cannot change in a match, and the top may be split in two.
func Following(r ladder.Rates) []int { return []int{r.Base, max(r.Middle, omitted), omitted, r.Top} }

// RatesOf undoes [Following], whether or not the top has been split. It reports false for any other ladder.
func RatesOf(kbps []int) (ladder.Rates, bool) {
	if len(kbps) != 4 || isSpare(kbps, 2) || kbps[2] != omitted && !isSpare(kbps, 3) {
		return ladder.Rates{}, false
	}
	return ladder.Rates{Base: kbps[0], Middle: rateAt(kbps, 1), Top: rateAt(kbps, 2) + rateAt(kbps, 3)}, true
}

// splitTop returns a ladder from [Following] with a share of its top in a layer of its own.
func splitTop(kbps []int, share float64) []int {
	top := rateAt(kbps, 2) + rateAt(kbps, 3)
	spare := min(max(int(math.Round(share*float64(top))), omitted+1), top/3)
	return []int{kbps[0], kbps[1], top - spare, spare}
}

// rateAt returns a layer's rate, or 0 if it is omitted.
func rateAt(kbps []int, j int) int {
	if (stream.Format{Ladder: kbps}).Omits(j) {
		return 0
	}
	return kbps[j]
}

// isSpare reports whether a layer is for the unreferenced frames of the one below. It is if it has no more than half of that one's rate,
// since no rendition of its own could improve on that. The base is never split.
func isSpare(kbps []int, j int) bool {
	return j >= 2 && j < len(kbps) && kbps[j] != omitted && 2*kbps[j] <= kbps[j-1] && !isSpare(kbps, j-1)
}

// renditionRates returns the rate of each layer's rendition, with any that is split from it. It is 0 for a layer that has none of its own.
func renditionRates(kbps []int) []int {
	rates := make([]int, len(kbps))
	for j := range kbps {
		if isSpare(kbps, j) {
			rates[j-1] += kbps[j]
		} else {
			rates[j] = rateAt(kbps, j)
		}
	}
	return rates
}

// Rises reports whether each of a ladder's renditions has at least the rate of the one below.
func Rises(kbps []int) bool {
	return slices.IsSorted(slices.DeleteFunc(renditionRates(kbps), func(rate int) bool { return rate == 0 }))
}

// spareMeter keeps a following ladder true. The footage decides how much of the top is unreferenced, and viewers plan by the ladder.
type spareMeter struct {
	spare, all float64 // bytes, of which the older count for less
	share      float64 // in the ladder
}

// correct returns the ladder that a segment should name. That changes only as a group begins.
func (m *spareMeter) correct(s Segment, g stream.Group) []int {
	if !isSpare(s.Ladder, 3) {
		return s.Ladder
	}
	keep := 1 - 1/(spareGroups*float64(g.Length))
	m.spare = keep*m.spare + float64(len(s.Layers[3]))
	m.all = keep*m.all + float64(len(s.Layers[2])+len(s.Layers[3]))
	named, measured := splitTop(s.Ladder, m.share), m.spare/m.all
	if g.Next().Place == 0 && math.Abs(measured-m.share) > spareSlack {
		m.share = measured
	}
	return named
}
