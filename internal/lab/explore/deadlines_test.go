//go:build !race

package explore

import (
	"testing"

	"layermesh/internal/lab/score"
	"layermesh/internal/lab/sim"
)

func TestSimulatedSkipsAreOnTimeWhenAnUplinkIsCutAsTheOriginReturns(t *testing.T) {
	s := Draw(5100325)
	s.Seed = 3
	r, err := sim.Run(t.Context(), s, sim.Options{Cores: 1})
	if err != nil {
		t.Fatal(err)
	}
	if found := score.Of(r.Record).Violations; found.Count() > 0 {
		t.Error(found)
	}
}
