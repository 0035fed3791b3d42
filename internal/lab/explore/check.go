package explore

import (
	"fmt"
	"slices"
	"time"

	"layermesh/internal/lab/record"
	"layermesh/internal/lab/scenario"
	"layermesh/internal/lab/score"
)

// recoveredEfficiency is what shows that quality came back, and not just the base.
const recoveredEfficiency = 0.5

// The kinds of failure that are not violations.
const (
	BaseMissed    score.Kind = "base missed"
	NoRecovery    score.Kind = "base missed after healing"
	StillQueued   score.Kind = "still queued after healing"
	QualityStuck  score.Kind = "quality low after healing"
	OriginStopped score.Kind = "origin stopped"
	Panicked      score.Kind = "panic"
)

// Failure is one way in which a run went wrong.
type Failure struct {
	Kind   score.Kind
	Detail string
	Cause  string // of a missed base: the circumstance in which most of the misses fell
}

// Heading returns the kind of failure, with its cause if it has one.
func (f Failure) Heading() string {
	if f.Cause == "" {
		return string(f.Kind)
	}
	return fmt.Sprintf("%s (%s)", f.Kind, f.Cause)
}

// Verdict is what the record of a run showed.
type Verdict struct {
	Failures []Failure // the gravest first
	Excused  bool      // viewers missed the base or were queued, and no system could have served them all
	Queued   bool      // viewers were queued, as the score allows in a tight mesh, though a flow could have served them all
}

// Check holds the record of a drawn scenario to every promise, and to recovery.
func Check(r *record.Record) (v Verdict) {
	fail := func(kind score.Kind, format string, args ...any) {
		v.Failures = append(v.Failures, Failure{Kind: kind, Detail: fmt.Sprintf(format, args...)})
	}
	missed := func(kind score.Kind, s *score.Score) {
		short, worst := 0, 0
		for i, o := range s.Outcomes {
			if len(o.Misses) > 0 && o.Missed > forgivenOf(o.Owed) { // those that are excused use up what is forgiven
				short++
			}
			if len(o.Misses) > len(s.Outcomes[worst].Misses) {
				worst = i
			}
		}
		if short > 0 {
			o := s.Outcomes[worst]
			fail(kind, "%d of %d viewers; viewer %d missed %d of %d", short, len(r.Viewers), r.Viewers[worst].ID, len(o.Misses), o.Owed)
			v.Failures[len(v.Failures)-1].Cause = causeOfMisses(r, s)
		}
	}

	whole := score.Of(r)
	for _, broken := range whole.Violations {
		fail(broken.Kind, "%d times; %s", broken.Count, broken.Examples[0])
	}
	queued := whole.Figures["queued_share"] > 0
	plan, short := r.Scenario.Plan(), whole.Figures["viewers_under_99"] > 0
	if v.Excused = (queued || short) && impossible(plan); !v.Excused {
		v.Queued, v.Excused = queued, short && excuse(whole, lostBacklogs(plan, recorded(plan, r.Segments)))
		missed(BaseMissed, whole)
	}

	lastAct, late := *r, *r.Scenario
	lastAct.Scenario, late.ScoreFromS = &late, recovered
	after := score.Of(&lastAct)
	missed(NoRecovery, after)
	if share := after.Figures["queued_share"]; share > 0 {
		fail(StillQueued, "%.1f%% of viewing time", 100*share)
	}
	if got, scored := after.Figures["efficiency"]; scored && got < recoveredEfficiency {
		fail(QualityStuck, "efficiency %.2f", got)
	}
	return v
}

// excuse takes the segments made in some spans out of each viewer's misses, and reports whether there are any such spans.
// The rest of the run is judged as usual.
func excuse(s *score.Score, lost []scenario.Span) bool {
	for i := range s.Outcomes {
		s.Outcomes[i].Misses = slices.DeleteFunc(s.Outcomes[i].Misses, func(k int) bool {
			made := time.Duration(s.Moments[k].HandedMs * float64(time.Millisecond))
			return slices.ContainsFunc(lost, func(held scenario.Span) bool { return held.Contains(made) })
		})
	}
	return len(lost) > 0
}
