package explore

import (
	"fmt"

	"layermesh/internal/lab/record"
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

// check holds the record of a drawn scenario to every promise, and to recovery.
func check(r *record.Record) (v Verdict) {
	fail := func(kind score.Kind, format string, args ...any) {
		v.Failures = append(v.Failures, Failure{Kind: kind, Detail: fmt.Sprintf(format, args...)})
	}
	missed := func(kind score.Kind, s *score.Score) {
		if n := s.Figures["viewers_under_99"]; n > 0 {
			worst := 0
			for i, o := range s.Outcomes {
				if o.Missed > s.Outcomes[worst].Missed {
					worst = i
				}
			}
			o := s.Outcomes[worst]
			fail(kind, "%.0f of %d viewers; viewer %d missed %d of %d", n, len(r.Viewers), r.Viewers[worst].ID, o.Missed, o.Owed)
			v.Failures[len(v.Failures)-1].Cause = causeOfMisses(r, s)
		}
	}

	whole := score.Of(r)
	for _, broken := range whole.Violations {
		fail(broken.Kind, "%d times; %s", broken.Count, broken.Examples[0])
	}
	queued := whole.Figures["queued_share"] > 0
	v.Excused = (queued || whole.Figures["viewers_under_99"] > 0) && impossible(r.Scenario.Plan())
	if !v.Excused {
		v.Queued = queued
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
