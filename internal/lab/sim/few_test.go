//go:build !race

package sim

import (
	"testing"

	"layermesh/internal/lab/known"
	"layermesh/internal/lab/scenario"
)

// One viewer's layer is a tenth of the whole supply, so the tide swings around it.
func TestSimulatedFiveViewersWithNearlyEnoughUploadKeepASteadyQuality(t *testing.T) {
	if t.Parallel(); known.Bug(t, "base-411", `falls short: switches_per_min`) {
		return
	}
	for seed := int64(1); seed <= 6; seed++ {
		s, err := scenario.Load("rtc-cup-final", scenario.Overrides{Viewers: new(5), Seed: &seed})
		if err != nil {
			t.Fatal(err)
		}
		s.Origin.UploadMbps, s.Events, s.RampS, s.ScoreFromS, s.DurationS = 8, nil, 5, 30, 150
		r, err := Run(t.Context(), s, Options{Cores: 1})
		if err != nil {
			t.Fatal(err)
		}
		wantTargets(t, r.Record, "switches_per_min<=4")
	}
}
