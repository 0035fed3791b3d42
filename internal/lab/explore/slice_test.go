// Simulated minutes are ten times dearer under the race detector, and on one
// core have no races to show, so make test runs these apart.
//go:build !race

package explore

import (
	"fmt"
	"slices"
	"testing"

	"layermesh/internal/lab/emulate"
	"layermesh/internal/lab/scenario"
	"layermesh/internal/lab/score"
	"layermesh/internal/lab/sim"
)

// A slice guards against regressions. It does not show that the search is clean:
// open_test.go has seeds that fail.
func TestSimulatedFaultsBreakNoPromise(t *testing.T) {
	for seed := int64(1); seed <= 18; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			holdsUnlessTight(t, seed)
		})
	}
}

// holdsUnlessTight lets a trial miss the base before its healing, if its cover fell under tightCover. open_test.go has such trials.
func holdsUnlessTight(t *testing.T, seed int64) {
	r, verdict := Try(t.Context(), seed, emulate.Options{})
	for _, f := range verdict.Failures {
		if f.Kind != BaseMissed || score.Of(r).Figures["cover_min"] >= tightCover {
			t.Errorf("seed %d: %s: %s", seed, f.Heading(), f.Detail)
		}
	}
}

// Small meshes miss the base now and then whatever the origin does, so these are held only to the audit.
func TestSimulatedLossesOfMembersCauseNoViolation(t *testing.T) {
	const wanted = 10
	for seed, found := int64(FirstGrouped), 0; found < wanted; seed++ {
		s := Draw(seed)
		has := func(do scenario.Action) bool {
			return slices.ContainsFunc(s.Events, func(e scenario.Event) bool { return e.Do == do })
		}
		if s.Viewers > 30 || !has(scenario.OriginLoss) || has(scenario.OriginCrash) { // open_test.go has a group's power cut
			continue
		}
		found++
		t.Run(s.Name, func(t *testing.T) {
			t.Parallel()
			r, err := sim.Run(t.Context(), s, sim.Options{Cores: 1})
			if err != nil {
				t.Fatal(err)
			}
			if found := score.Of(r.Record).Violations; len(found) > 0 {
				t.Error(found)
			}
		})
	}
}

func TestSimulatedFaultsThatOnceBrokeAPromise(t *testing.T) {
	for seed, story := range map[int64]string{
		122:     "a slow audience let out of the queue, some into a poor corner",
		292:     "uplinks choked just after an outage",
		441:     "an uplink cut to 18 kbit/s while the origin is away",
		443:     "a backlog of every layer at a small origin",
		869:     "the fastest half vanishes, with a short delay",
		1130:    "a few slow viewers and a fast origin",
		1175:    "liars who vouch for each other at a small origin",
		1353:    "viewers who can reach hardly anyone but a small origin",
		1591:    "newcomers who arrive during an outage",
		1919:    "a choked viewer who dials its own children",
		1992:    "liars at an origin that can send two copies",
		10124:   "one who arrives four seconds before an outage ends",
		15905:   "uplinks of a third of the first guess",
		1000046: "one who comes back from a partition to a tracker that holds its old socket",
		1000047: "viewers who share nothing, with too few parents to be had",
		1000100: "one who shares nothing, and leaves after waiting in a full mesh",
		1000132: "one who shares nothing, in and out of the queue for a minute",
		1000831: "one who is queued behind parents too poor to be believed",
		1001470: "one who is queued, and has been served only by a liar",
		3001642: "a crowd at a small origin",
	} {
		t.Run(story, func(t *testing.T) {
			t.Parallel()
			holdsUnlessTight(t, seed)
		})
	}
}

func TestSimulatedNewcomersWhoShareNothingAndSoonLeaveOweNothing(t *testing.T) {
	s := Draw(1000501)
	s.Seed = 1 // under which two of them were over the promise
	r, err := sim.Run(t.Context(), s, sim.Options{Cores: 1})
	if err != nil {
		t.Fatal(err)
	}
	for _, failure := range Check(r.Record).Failures {
		t.Error(failure)
	}
}
