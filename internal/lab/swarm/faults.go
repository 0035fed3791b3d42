package swarm

import (
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/lab/record"
	"layermesh/internal/lab/scenario"
)

// noteFaults writes what was done to the hosts from outside into the record: as
// events of its scenario, and as spells that the viewers hit were cut off.
func noteFaults(s *scenario.Scenario, origin *part, viewers []*part) {
	// To the mesh, a frozen origin is one that is down.
	down := scenario.Merge(slices.Concat(origin.Outages, origin.Freezes))
	for _, span := range without(down, s.Outages()) {
		s.Events = append(s.Events, event(scenario.OriginCrash, span))
	}
	for member, spans := range origin.Losses {
		for _, span := range spans {
			s.Events = append(s.Events, loss(origin.Segments, member, span))
		}
	}
	freezes, partitions := map[*part][]scenario.Span{}, map[*part][]scenario.Span{}
	for _, p := range viewers {
		freezes[p] = p.Freezes
		for _, silence := range p.Silences {
			// A host also hears nothing while it is frozen or the origin is down.
			rest := without([]scenario.Span{silence}, slices.Concat(down, p.Freezes))
			if slices.ContainsFunc(rest, func(s scenario.Span) bool { return s.To-s.From > shortestSilence }) {
				partitions[p] = append(partitions[p], silence)
			}
		}
	}
	cutOff(s, scenario.Pause, freezes)
	cutOff(s, scenario.Partition, partitions)
}

// loss returns the event of a member's silence. It led if it had been the first to announce the last segment.
func loss(segments []record.Segment, member int, span scenario.Span) scenario.Event {
	e := event(scenario.OriginLoss, span)
	if e.Pick, e.How = scenario.PickFollower, scenario.HowCrash; span.To == mesh.Never {
		e.ForS = 0
	}
	for _, s := range slices.Backward(segments) {
		if s.AnnouncedMs < e.AtS*1000 {
			if s.By[0] == member {
				e.Pick = scenario.PickLeader
			}
			break
		}
	}
	return e
}

// cutOff makes one event of all the hosts' spells that overlap.
func cutOff(s *scenario.Scenario, action scenario.Action, spells map[*part][]scenario.Span) {
	var all []scenario.Span
	for _, spans := range spells {
		all = append(all, spans...)
	}
	for _, whole := range scenario.Merge(all) {
		hit := 0
		for p, spans := range spells {
			for _, span := range spans {
				if whole.Contains(span.From) {
					hit += p.cutOff(span)
				}
			}
		}
		if e := event(action, whole); hit > 0 {
			e.Share = float64(hit) / float64(s.Viewers)
			s.Events = append(s.Events, e)
		}
	}
}

// cutOff marks the host's viewers who were present in a span, and counts them.
func (p *part) cutOff(span scenario.Span) (hit int) {
	for _, v := range p.Viewers {
		if from, to := max(record.Millis(span.From), v.JoinedMs), min(record.Millis(span.To), v.LeftMs); from < to {
			v.CutOff = append(v.CutOff, [2]float64{from, to})
			slices.SortFunc(v.CutOff, func(a, b [2]float64) int { return slices.Compare(a[:], b[:]) })
			hit++
		}
	}
	return hit
}

func event(action scenario.Action, span scenario.Span) scenario.Event {
	from := max(span.From, 0)
	return scenario.Event{Do: action, AtS: record.Millis(from) / 1000, ForS: record.Millis(max(span.To-from, time.Millisecond)) / 1000}
}

// without returns the parts of spans that lie in none of the holes.
func without(spans, holes []scenario.Span) []scenario.Span {
	for _, hole := range holes {
		var rest []scenario.Span
		for _, s := range spans {
			rest = append(rest, scenario.Span{From: s.From, To: min(s.To, hole.From)}, scenario.Span{From: max(s.From, hole.To), To: s.To})
		}
		spans = slices.DeleteFunc(rest, func(s scenario.Span) bool { return s.From >= s.To })
	}
	return spans
}
