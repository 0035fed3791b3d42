package explore

import (
	"fmt"

	"layermesh/internal/lab/record"
	"layermesh/internal/lab/score"
)

const (
	// ampleCover is the upload, in base layers for each viewer, from which the base
	// is owed to everyone through any fault. It is the README's figure.
	ampleCover = 1.40
	// recoveredEfficiency is what shows that quality came back, and not just the base.
	recoveredEfficiency = 0.5
)

// The kinds of failure that are not violations.
const (
	BaseMissed    score.Kind = "base missed with upload to spare"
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
}

// check holds the record of a drawn scenario to every promise, and to recovery.
func check(r *record.Record) (failures []Failure) {
	fail := func(kind score.Kind, format string, args ...any) {
		failures = append(failures, Failure{kind, fmt.Sprintf(format, args...)})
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
		}
	}

	whole := score.Of(r)
	for _, v := range whole.Violations {
		fail(v.Kind, "%d times; %s", v.Count, v.Examples[0])
	}
	if assuredCover(r, whole) >= ampleCover {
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
	return failures
}

// assuredCover returns the least cover of a run, without the upload of the members that a group may lose.
func assuredCover(r *record.Record, whole *score.Score) float64 {
	if r.Scenario.Members() > 1 {
		depleted, s := *r, *r.Scenario
		depleted.Scenario, s.Origin.UploadMbps = &s, assuredMbps(&s)
		whole = score.Of(&depleted)
	}
	return whole.Figures["cover_min"]
}
