//go:build !race

package sim

import (
	"testing"
	"time"

	"layermesh/internal/lab/scenario"
)

// What such a fall costs the viewers is judged with the other causes.
func TestSimulatedOriginFollowsItsLineDownAndUpAgain(t *testing.T) {
	t.Parallel()
	s, err := scenario.Load("../../../scenarios/causes/origin-line/falls-in-steps.toml", scenario.Overrides{})
	if err != nil {
		t.Fatal(err)
	}
	s.DurationS = 102 // 50 s after the line is whole again
	least, last := s.OriginUpload(), 0.0
	_, err = Run(t.Context(), s, Options{Cores: 1, Observe: func(_ time.Duration, c *Nodes) {
		last = c.Broadcaster.Seeding().Upload
		least = min(least, last)
	}})
	if err != nil {
		t.Fatal(err)
	}
	if least > s.OriginUpload()/4 || last != s.OriginUpload() {
		t.Errorf("of its stated upload, the origin came down to %.2f, and ended at %.2f", least/s.OriginUpload(), last/s.OriginUpload())
	}
}
