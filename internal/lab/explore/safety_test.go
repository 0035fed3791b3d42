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

func TestSimulatedFaultsThatOnceBrokeAPromiseCauseNoViolation(t *testing.T) {
	for seed, story := range map[int64]string{
		122:     "a slow audience let out of the queue, some into a poor corner",
		292:     "uplinks choked just after an outage",
		441:     "an uplink cut to 18 kbit/s while the origin is away",
		443:     "a backlog of every layer at a small origin",
		869:     "the fastest half vanishes, with a short delay",
		1175:    "liars who vouch for each other at a small origin",
		1919:    "a choked viewer who dials its own children",
		10124:   "one who arrives four seconds before an outage ends",
		1000047: "viewers who share nothing, with too few parents to be had",
		1000100: "one who shares nothing, and leaves after waiting in a full mesh",
		1000132: "one who shares nothing, in and out of the queue for a minute",
		1000501: "newcomers who share nothing, and soon leave",
		1000831: "one who is queued behind parents too poor to be believed",
		1001470: "one who is queued, and has been served only by a liar",
		3001642: "a crowd at a small origin",
		5100325: "an uplink that is cut as the origin returns",
		6200032: "an origin that crashes twice",
	} {
		t.Run(story, func(t *testing.T) { wantSafe(t, Draw(seed)) })
	}
}
