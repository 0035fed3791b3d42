// Simulated minutes are ten times dearer under the race detector, and on one
// core have no races to show, so make test runs these apart.
//go:build !race

package sim

import (
	"testing"

	"layermesh/internal/lab/scenario"
	"layermesh/internal/lab/score"
)

// Each standard audience is played small and short, with its origin
// cut down so that the viewers still have to do the work.
func TestSimulatedAudiencesAreServedWell(t *testing.T) {
	for _, c := range []struct {
		scenario   string
		originMbps float64
		targets    []string
	}{
		{"cup-final", 12, []string{"efficiency>=0.90", "worst_1pct>=0.85", "switches_per_min<=4", "join_p99_s<=4"}},
		{"herd", 8, []string{"efficiency>=0.87", "upload_use_slow_half>=0.85"}},
		{"base-only", 2, []string{"efficiency>=0.72", "queued_share<=0.01"}},
		{"overload", 2, []string{"efficiency>=0.70", "evicted<=0", "queued_share>=0.05"}},
	} {
		t.Run(c.scenario, func(t *testing.T) {
			t.Parallel()
			s, err := scenario.Load(c.scenario, scenario.Overrides{Viewers: new(150)})
			if err != nil {
				t.Fatal(err)
			}
			s.Origin.UploadMbps, s.RampS, s.ScoreFromS, s.DurationS = c.originMbps, s.RampS/2, s.ScoreFromS*2/3, s.DurationS/2
			for i := range s.Events {
				s.Events[i].AtS /= 2
			}
			r, err := Run(t.Context(), s, Options{Cores: 1})
			if err != nil {
				t.Fatal(err)
			}
			verdict := score.Of(r.Record)
			for _, text := range append(c.targets, "viewers_under_99<=0") {
				target, err := score.ParseTarget(text)
				if err == nil {
					err = verdict.Check(target)
				}
				if err != nil {
					t.Error(err)
				}
			}
		})
	}
}
