package score

import (
	"math"
	"slices"

	"layermesh/internal/lab/record"
)

// darkKbps is what a segment with no picture is worth. A geometric mean needs it to be more than nothing.
const darkKbps = 10

// ladderOf returns the nominal rates of a segment's lowest layers together.
func (s *scorer) ladderOf(segment *record.Segment) (sums byLayers[float64]) {
	if len(segment.LayersKbps) == 0 {
		return s.ladder
	}
	for j, kbps := range segment.LayersKbps {
		sums[j+1] = sums[j] + float64(kbps)
	}
	return sums
}

// appraise returns the logarithm of what a segment's picture is worth at each number of layers. Only the highest that is not empty is shown.
func (s *scorer) appraise(m *Moment) (logs byLayers[float64]) {
	logs[0] = math.Log(darkKbps)
	for j, size := range m.Bytes {
		logs[j+1] = logs[j]
		if size > 0 {
			logs[j+1] = math.Log(s.Scenario.Stream.WorthOf(m.Nominal[j+1] - m.Nominal[j]))
		}
	}
	return logs
}

// summarisePicture gives the geometric means of the pictures, and how often the ladder changed.
func (s *scorer) summarisePicture(scored []*Moment) {
	changes := 0
	for i, m := range scored[1:] {
		if m.Nominal != scored[i].Nominal {
			changes++
		}
	}
	s.Figures["ladder_changes"] = float64(changes)

	var all, worst float64
	var owed int
	var each []float64
	for _, o := range s.Outcomes {
		all, owed = all+o.LogWorth, owed+o.Owed
		if o.Owed >= leastOwed {
			each = append(each, o.LogWorth/float64(o.Owed))
		}
	}
	slices.Sort(each)
	tenth := each[:(len(each)+9)/10]
	for _, log := range tenth {
		worst += log
	}
	s.Figures["picture_kbps"] = math.Exp(ratio(all, float64(owed)))
	if len(tenth) > 0 {
		s.Figures["picture_worst_tenth_kbps"] = math.Exp(worst / float64(len(tenth)))
	}
}
