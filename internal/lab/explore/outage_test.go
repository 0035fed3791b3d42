//go:build !race

package explore

import (
	"testing"

	"layermesh/internal/lab/scenario"
	"layermesh/internal/lab/score"
	"layermesh/internal/lab/sim"
)

// It hears nobody else, and each of its five sockets is stale.
func TestSimulatedLoneViewerMissesNothingWhenAGroupRestartsAtOnce(t *testing.T) {
	t.Parallel()
	for _, down := range []float64{1.5, 2} {
		s := Draw(81000342)
		s.DurationS, s.Stream.SegmentMs, s.Stream.DelayMs = 50, 1000, 4000
		s.Classes = []scenario.Class{{Name: "all", Share: 1, Behaviour: scenario.Honest, UploadMbps: scenario.Range{5, 5}, DownloadMbps: scenario.Range{100, 100}}}
		s.Events = []scenario.Event{{Do: scenario.OriginCrash, AtS: 34.27, ForS: down}}
		r, err := sim.Run(t.Context(), s, sim.Options{Cores: 1})
		if err != nil {
			t.Fatal(err)
		}
		if missed := score.Of(r.Record).Outcomes[0].Missed; missed > 0 {
			t.Errorf("an outage of %v s cost it %d segments", down, missed)
		}
	}
}
