package sim

import (
	"fmt"
	"slices"
	"testing"

	"layermesh/internal/lab/scenario"
)

// A split vote costs a second election, and two make a segment late.
func TestSimulatedLossOfALeaderTakesOneElection(t *testing.T) {
	t.Parallel()
	var held []float64
	for seed := range 200 {
		s, err := scenario.Parse(fmt.Appendf(nil, `name = "election"
			seed = %d
			viewers = 1
			ramp_s = 1
			score_from_s = 9
			duration_s = 12
			stream = {segment_ms = 1000, delay_ms = 8000, layers_kbps = [20]}
			origin = {upload_mbps = 3, members = 3}
			network = {rtt_ms = [20, 120]}
			class = [{name = "home", share = 1.0, upload_mbps = [1, 1], download_mbps = [4, 4]}]
			event = [{at_s = 6, do = "origin_loss", pick = "leader", how = "freeze"}]`, seed))
		if err != nil {
			t.Fatal(err)
		}
		r, err := Run(t.Context(), s, Options{Cores: 1})
		if err != nil {
			t.Fatal(err)
		}
		longest := 0.0
		for _, line := range r.Segments[4:] {
			longest = max(longest, line.AnnouncedMs-line.HandedMs)
		}
		held = append(held, longest)
	}
	if slices.Sort(held); held[len(held)-1] > 600 {
		t.Errorf("the longest that segments were held back, in ms: %.0f", held[len(held)*3/4:])
	}
}
