package sim

import (
	"testing"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/lab/scenario"
)

// Its line wavers about the stated upload. The late receipts lower its estimate, as those of busy browsers do.
func TestSimulatedOriginOfOneAndAHalfCopiesGivesItsChildrenEveryLayer(t *testing.T) {
	t.Parallel()
	for seed := range int64(4) {
		s, err := scenario.Load("testdata/thin-origin.toml", scenario.Overrides{Seed: &seed})
		if err != nil {
			t.Fatal(err)
		}
		r, err := Run(t.Context(), s, Options{Cores: 1, Observe: func(now time.Duration, c *Nodes) {
			c.Broadcaster.SetLine([]float64{0.8, 1.2}[now/time.Second%2] * s.OriginUpload())
		}})
		if err != nil {
			t.Fatal(err)
		}
		for id, o := range r.Outcomes {
			if got := float64(o.Stats.PlayedBytes) / float64(o.Stats.Played) / s.Format().Rate(stream.MaxLayers); got < 0.97 {
				t.Errorf("seed %d: viewer %d played %.2f of the stream", seed, id, got)
			}
		}
	}
}
