package passthrough

// A source's pictures need not be evenly spaced. The numbers here are from journal/bugs/feed-uneven.md.

import (
	"slices"

	"layermesh/internal/video/timed"
)

const (
	// A picture that is only late, or early, is made up for within nearSteps.
	nearSteps = 3
	// A long step has lost a picture if leastExcess of a frame is not made up for.
	leastExcess = 0.4
	// Steps that are mostThinned times as long in runs as singly have lost many, and the runs do not show the rate.
	mostThinned = 1.25
)

// strides holds the latest steps between pictures, as the frames by which each was longer than usual.
type strides [2*nearSteps + 1]float64

// next takes another. If the middle one has lost pictures, it returns as much of it as the steps round it do not make up for.
func (s *strides) next(excess float64) (lost float64) {
	copy(s[:], s[1:])
	s[len(s)-1] = excess
	var before, after, leastBefore, leastAfter float64
	for i := 1; i <= nearSteps; i++ {
		before, after = before+s[nearSteps-i], after+s[nearSteps+i]
		leastBefore, leastAfter = min(leastBefore, before), min(leastAfter, after)
	}
	if lost = s[nearSteps] + leastBefore + leastAfter; lost < leastExcess || !timed.IsSlip(1+s[nearSteps]) {
		return 0
	}
	return lost
}

// usualStep returns the one between some times, which neither jitter nor a lost picture changes.
func usualStep(times []int64) float64 {
	single, inRuns := medianStep(times, 1), medianStep(times, min(nearSteps, len(times)-1))
	if inRuns < mostThinned*single {
		return inRuns
	}
	return single
}

// medianStep returns the mean step of the median run of so many.
func medianStep(times []int64, run int) float64 {
	var lengths []int64
	for i := run; i < len(times); i++ {
		lengths = append(lengths, times[i]-times[i-run])
	}
	slices.Sort(lengths)
	return float64(max(lengths[len(lengths)/2], 1)) / float64(run)
}

// timesOf returns when a slot's pictures are shown, in order, and when it ends.
func timesOf(pictures []picture, at slot) []int64 {
	times := []int64{at.to}
	for _, p := range pictures {
		times = append(times, p.shown)
	}
	slices.Sort(times)
	return times
}

// longestOf returns the longest step between some times.
func longestOf(times []int64) (longest int64) {
	for i := 1; i < len(times); i++ {
		longest = max(longest, times[i]-times[i-1])
	}
	return longest
}
