// Simulated minutes are ten times dearer under the race detector, and on one
// core have no races to show, so make test runs these apart.
//go:build !race

package explore

// Safety holds on every seed, so one run of each scenario may be held to it. How often the base is missed is judged in package causes.

import (
	"slices"
	"testing"

	"layermesh/internal/lab/scenario"
	"layermesh/internal/lab/score"
	"layermesh/internal/lab/sim"
)

func wantSafe(t *testing.T, s *scenario.Scenario) {
	t.Parallel()
	r, err := sim.Run(t.Context(), s, sim.Options{Cores: 1})
	if err != nil {
		t.Fatal(err)
	}
	if found := score.Of(r.Record).Violations; len(found) > 0 {
		t.Errorf("%s: %v", s.Name, found)
	}
}

func TestSimulatedLossesOfMembersCauseNoViolation(t *testing.T) {
	const wanted = 10
	for seed, found := int64(FirstGrouped), 0; found < wanted; seed++ {
		s := Draw(seed)
		has := func(do scenario.Action) bool {
			return slices.ContainsFunc(s.Events, func(e scenario.Event) bool { return e.Do == do })
		}
		if s.Viewers > 30 || !has(scenario.OriginLoss) || has(scenario.OriginCrash) { // the saved scenario group/power-cut has that
			continue
		}
		found++
		t.Run(s.Name, func(t *testing.T) { wantSafe(t, s) })
	}
}
