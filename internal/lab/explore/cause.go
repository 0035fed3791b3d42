package explore

import (
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/lab/record"
	"layermesh/internal/lab/scenario"
	"layermesh/internal/lab/score"
)

const (
	// An uplink of under trickle is mostly filled by its own requests and acknowledgements.
	trickle = 50 * mesh.Kbps
	// A download of under narrow times the base has little room to catch up.
	narrow = 2
	// Under a cover of tightCover a mesh may queue viewers, and under leanCover it has little to spare.
	tightCover = 1.40
	leanCover  = 2.5
	// A delay of under shortDelay leaves little time to ask twice.
	shortDelay = 4 * time.Second
	// What happened up to aftermath before a segment was made can still be why it was missed.
	aftermath = 8 * time.Second
)

// miss is a segment whose base a viewer was owed, and did not get.
type miss struct {
	plan   *scenario.Plan
	viewer *scenario.Viewer
	lately scenario.Span // from a little before it was made, until it was due
	cover  float64       // the least in that time
}

// causes are circumstances in which the base is missed. A miss is put down to the first that holds.
var causes = []struct {
	name  string
	holds func(miss) bool
}{
	{"an uplink of under 50 kbit/s", func(m miss) bool { return m.link(func(r scenario.Rate) bool { return r.Upload < trickle }) }},
	{"a cover under 1.4", func(m miss) bool { return m.cover < tightCover }},
	{"an outage of the origin", func(m miss) bool { return m.after(scenario.OriginCrash) }},
	{"the loss of a member", func(m miss) bool { return m.after(scenario.OriginLoss) }},
	{"a download under twice the base", func(m miss) bool {
		return m.link(func(r scenario.Rate) bool { return r.Download < narrow*m.plan.Format().Rate(1) })
	}},
	{"the viewer's return", func(m miss) bool { return slices.ContainsFunc(m.viewer.CutOff(), m.meets) }},
	{"the viewer's arrival", func(m miss) bool { return m.lately.Contains(m.viewer.Join) }},
	{"the loss of other viewers' upload", func(m miss) bool {
		return m.after(scenario.Leave, scenario.Pause, scenario.Partition, scenario.Throttle)
	}},
	{"a crowd", func(m miss) bool { return m.after(scenario.Join) }},
	{"a delay under 4 s, in calm", func(m miss) bool { return m.plan.Format().Delay < shortDelay }},
	{"a cover under 2.5, in calm", func(m miss) bool { return m.cover < leanCover }},
	{"nothing that is known", func(miss) bool { return true }},
}

func (m miss) meets(s scenario.Span) bool { return s.From <= m.lately.To && m.lately.From <= s.To }

// link reports whether any of the viewer's recent rates was of some kind.
func (m miss) link(is func(scenario.Rate) bool) bool {
	return is(m.viewer.RateAt(m.lately.From)) || slices.ContainsFunc(m.viewer.Rates, func(r scenario.Rate) bool { return m.lately.Contains(r.From) && is(r) })
}

// after reports whether one of some events has lately struck. An outage strikes for as long as it lasts.
func (m miss) after(actions ...scenario.Action) bool {
	return slices.ContainsFunc(m.plan.Events, func(e scenario.Event) bool {
		span := e.Span()
		if e.Do != scenario.OriginCrash {
			span.To = span.From + time.Duration(e.OverS*float64(time.Second))
		}
		return slices.Contains(actions, e.Do) && m.meets(span)
	})
}

// causeOfMisses names the circumstance in which most of a run's misses fell.
func causeOfMisses(r *record.Record, s *score.Score) string {
	plan, counts := r.Scenario.Plan(), make([]int, len(causes))
	format := plan.Format()
	for i, o := range s.Outcomes {
		for _, k := range o.Misses {
			due := time.Duration(s.Moments[k].DueMs * float64(time.Millisecond))
			m := miss{plan, &plan.Audience[r.Viewers[i].ID], scenario.Span{From: due - format.Delay - aftermath, To: due}, s.Moments[k].Cover}
			for _, earlier := range s.Moments[max(k-int(aftermath/format.Segment), 0):k] {
				m.cover = min(m.cover, earlier.Cover)
			}
			cause := 0
			for !causes[cause].holds(m) {
				cause++
			}
			counts[cause]++
		}
	}
	return causes[slices.Index(counts, slices.Max(counts))].name
}
