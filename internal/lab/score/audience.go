package score

import (
	"cmp"
	"math"
	"slices"

	"layermesh/internal/lab/record"
	"layermesh/internal/lab/scenario"
)

// A record may come from a harness that draws its audience in another way than
// ours, so it is held to the scenario's proportions and not to our plan.
const (
	headcountSlack = 2     // viewers, for rounding
	arrivalSlack   = 0.005 // of those who should have come
	departureSlack = 0.01  // of those who might have gone
	// leastLeaving is the part of an event's leavers that must be seen to go,
	// low enough for events that overlap.
	leastLeaving = 0.7
	// classSigmas is how far a class may stray from its share by chance.
	classSigmas  = 5
	eventSlackMs = 1000
)

// auditAudience checks that the run was as hard as its scenario says.
func (s *scorer) auditAudience() {
	run := s.Scenario
	come, mayGo := float64(run.Viewers-run.LostViewers), 0.0
	for _, e := range run.Events {
		switch e.Do {
		case scenario.Join:
			come += e.Share * float64(run.Viewers) * s.completion(e)
		case scenario.Leave:
			mayGo += e.Share * float64(run.Viewers)
			s.auditLeavers(e)
		}
	}

	var gone, founders float64 // the founders came with the ramp
	foundersOf := map[string]float64{}
	for _, v := range s.Viewers {
		s.auditMember(v)
		if v.LeftMs+run.Stream.SegmentMs < run.DurationS*1000 {
			gone++
		}
		if v.JoinedMs <= run.RampS*1000 && !s.explained(v.JoinedMs, scenario.Join) {
			founders++
			foundersOf[v.Class]++
		}
	}
	if came := float64(len(s.Viewers)); math.Abs(came-come) > headcountSlack+arrivalSlack*come {
		s.Violations.add(WrongAudience, "%.0f viewers came, where the scenario has %.0f", came, come)
	}
	if gone-mayGo > headcountSlack+departureSlack*mayGo {
		s.Violations.add(WrongAudience, "%.0f viewers left, where the scenario has %.0f", gone, mayGo)
	}
	for _, c := range run.Classes {
		if got, want := foundersOf[c.Name], c.Share*founders; math.Abs(got-want) > headcountSlack+classSigmas*math.Sqrt(want) {
			s.Violations.add(WrongAudience, "%.0f viewers are of class %s, where the scenario has %.0f", got, c.Name, want)
		}
	}
}

// auditMember checks that a viewer is of its class, and that nothing befell it unbidden.
func (s *scorer) auditMember(v *record.Viewer) {
	drawn := func(kbps float64, mbps scenario.Range) bool { return mbps[0]*1000 <= kbps+1 && kbps-1 <= mbps[1]*1000 }
	if !slices.ContainsFunc(s.Scenario.Classes, func(c scenario.Class) bool {
		return c.Name == v.Class && c.Behaviour == v.Behaviour &&
			drawn(v.Rates[0].UploadKbps(), c.UploadMbps) && drawn(v.Rates[0].DownloadKbps(), c.DownloadMbps)
	}) {
		s.Violations.add(WrongAudience, "viewer %d is not what class %s describes", v.ID, v.Class)
	}
	for _, rate := range v.Rates[1:] {
		if !s.explained(rate.FromMs(), scenario.Throttle) {
			s.Violations.add(WrongAudience, "no event changes the rates of viewer %d at %.0f ms", v.ID, rate.FromMs())
		}
	}
	if len(v.Stalls) > 0 && !slices.ContainsFunc(s.Scenario.Events, func(e scenario.Event) bool { return e.Do == scenario.Stall && e.MayPick(v.Class, v.Provider) }) {
		s.Violations.add(WrongAudience, "no event stalls viewer %d", v.ID)
	}
	for _, cut := range v.CutOff {
		if !s.explained(cut[0], scenario.Pause, scenario.Partition) || !s.explained(cut[1], scenario.Pause, scenario.Partition) {
			s.Violations.add(WrongAudience, "no event cuts viewer %d off from %.0f to %.0f ms", v.ID, cut[0], cut[1])
		}
	}
}

// auditLeavers checks that those whom an event should have taken did go.
func (s *scorer) auditLeavers(e scenario.Event) {
	var candidates []*record.Viewer
	at := math.Round(e.AtS * 1000) // 32.31 s comes to a hair over 32,310 ms
	for _, v := range s.Viewers {
		if v.JoinedMs <= at && at <= v.LeftMs && e.MayPick(v.Class, v.Provider) {
			candidates = append(candidates, v)
		}
	}
	picked := min(e.Share*float64(max(0, s.Scenario.Viewers-s.Scenario.LostViewers)), float64(len(candidates)))
	if e.Pick == scenario.PickFastest {
		// Of those who tie, any will do, so the first to go are taken to be the ones picked.
		slices.SortFunc(candidates, func(a, b *record.Viewer) int { return cmp.Or(slower(b, a), cmp.Compare(a.LeftMs, b.LeftMs)) })
		candidates = candidates[:int(picked)]
	}
	went := 0.0
	for _, v := range candidates {
		if v.LeftMs < s.Scenario.DurationS*1000 && v.LeftMs <= (e.AtS+e.OverS)*1000+eventSlackMs {
			went++
		}
	}
	if want := picked * s.completion(e); went+headcountSlack < leastLeaving*want {
		s.Violations.add(WrongAudience, "the event at %g s took %.0f of the %.0f viewers that it should", e.AtS, went, want)
	}
}

// slower orders viewers by the upload that they came with.
func slower(a, b *record.Viewer) int {
	return cmp.Compare(a.Rates[0].UploadKbps(), b.Rates[0].UploadKbps())
}

// completion returns how much of an event had happened when the run ended.
func (s *scorer) completion(e scenario.Event) float64 {
	if left := s.Scenario.DurationS - e.AtS; left > 0 {
		return min(1, left/e.OverS)
	}
	return 0
}

// explained reports whether an event of one of some kinds was under way at a time.
func (s *scorer) explained(ms float64, kinds ...scenario.Action) bool {
	for _, e := range s.Scenario.Events {
		if slices.Contains(kinds, e.Do) && e.AtS*1000 <= ms+eventSlackMs && ms-eventSlackMs <= (e.AtS+e.OverS+e.ForS)*1000 {
			return true
		}
	}
	return false
}
