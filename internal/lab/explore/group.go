package explore

import (
	"math"
	"slices"

	"layermesh/internal/lab/scenario"
)

const (
	// mostLosses is how many are tried. Those that would leave no majority are dropped.
	mostLosses = 6
	// catchUpS is how long a member still counts as lost after it has come back.
	catchUpS = 4
)

// group turns the origin into three or five, each with the upload that it had, and loses some of them.
func (d dice) group(s *scenario.Scenario) {
	s.Origin.Members = pick(d, 3, 3, 5)
	s.Origin.UploadMbps = round(s.Origin.UploadMbps * float64(s.Origin.Members))
	for range d.IntN(mostLosses + 1) {
		e := scenario.Event{
			Do: scenario.OriginLoss, AtS: d.between(troubled, healed-10),
			Pick: pick(d, scenario.PickLeader, scenario.PickLeader, scenario.PickFollower), How: pick(d, scenario.Losses...),
		}
		if d.chance(0.5) { // just as a segment is being committed
			e.AtS = math.Ceil(e.AtS*1000/s.Stream.SegmentMs)*s.Stream.SegmentMs/1000 + d.between(0, 0.06)
		}
		if d.chance(0.8) {
			e.ForS = d.scale(0.2, healed-e.AtS)
		}
		if bearable(s, e) {
			s.Events = append(s.Events, e)
		}
	}
}

// bearable reports whether a group has a majority throughout one more loss, and is whole around each power cut.
// No loss begins during the election that another has caused, since the score allows the time for only one.
func bearable(s *scenario.Scenario, loss scenario.Event) bool {
	until := func(e scenario.Event) float64 {
		if e.ForS == 0 {
			return over
		}
		return e.AtS + e.ForS + catchUpS
	}
	meets := slices.DeleteFunc(slices.Clone(s.Events), func(e scenario.Event) bool {
		return !e.Do.StrikesOrigin() || e.AtS >= until(loss) || loss.AtS >= until(e)
	})
	return len(meets) < s.Members()/2 && !slices.ContainsFunc(meets, func(e scenario.Event) bool {
		return e.Do == scenario.OriginCrash || math.Abs(e.AtS-loss.AtS) < catchUpS
	})
}

// assuredMbps returns the origin's upload that no loss takes away.
func assuredMbps(s *scenario.Scenario) float64 {
	return s.Origin.UploadMbps * float64(s.Members()/2+1) / float64(s.Members())
}
