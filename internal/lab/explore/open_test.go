//go:build !race

package explore

// Drawn scenarios that still break a promise.

import (
	"fmt"
	"testing"

	"layermesh/internal/lab/emulate"
	"layermesh/internal/lab/known"
	"layermesh/internal/lab/record"
	"layermesh/internal/lab/score"
	"layermesh/internal/lab/sim"
)

// replay runs each drawn scenario under so many seeds, since any change to the core deals one run's luck afresh.
func replay(t *testing.T, seeds int64, judge func(*testing.T, *record.Record), drawn ...int64) {
	for _, n := range drawn {
		for seed := int64(1); seed <= seeds; seed++ {
			t.Run(fmt.Sprint(n, "-", seed), func(t *testing.T) {
				t.Parallel()
				s := Draw(n)
				s.Seed = seed
				r, err := sim.Run(t.Context(), s, sim.Options{Cores: 1})
				if err != nil {
					t.Fatal(err)
				}
				judge(t, r.Record)
			})
		}
	}
}

func breaksNoPromise(t *testing.T, r *record.Record) {
	for _, f := range Check(r).Failures {
		t.Errorf("%s: %s", f.Kind, f.Detail)
	}
}

// stillFails replays scenarios that fail in one way for a bug that is open.
func stillFails(t *testing.T, bug string, kind score.Kind, seeds int64, drawn ...int64) {
	if t.Parallel(); !known.Bug(t, bug, string(kind)) {
		replay(t, seeds, breaksNoPromise, drawn...)
	}
}

// Too little upload can reach those behind the strict NATs. There is plenty for the rest, whom anyone can reach.
func TestSimulatedFastViewersBehindStrictNATsCostTheRestNoBase(t *testing.T) {
	if t.Parallel(); known.Bug(t, "K16", `whom anyone can reach`) {
		return
	}
	replay(t, 1, func(t *testing.T, r *record.Record) {
		for i, o := range score.Of(r).Outcomes {
			if v := r.Viewers[i]; v.Class == "rest" && o.Missed > max(1, o.Owed/100) {
				t.Errorf("viewer %d, whom anyone can reach, missed %d of %d", v.ID, o.Missed, o.Owed)
			}
		}
	}, 5101535, 4000955)
}

func TestSimulatedThinStreamInShortSegmentsHoldsAtACoverOf166(t *testing.T) {
	stillFails(t, "K15", BaseMissed, 1, 4006783)
}

func TestSimulatedFewViewersOnThinLinksRecoverBesideAnAmpleOrigin(t *testing.T) {
	t.Parallel()
	replay(t, 2, func(t *testing.T, r *record.Record) {
		for _, f := range Check(r).Failures {
			if f.Kind != BaseMissed {
				t.Errorf("%s: %s", f.Kind, f.Detail)
			}
		}
	}, 7500003)
}

func TestSimulatedFewViewersOnThinLinksMissNoBaseBeforeTheyRecover(t *testing.T) {
	stillFails(t, "K15", BaseMissed, 2, 7500003)
}

// Each outage takes most of the delay.
func TestSimulatedOutageOfUnderThreeSecondsAtAShortDelayCostsNoBase(t *testing.T) {
	stillFails(t, "base-205", BaseMissed, 1, 81000053, 81000201)
}

// A leader is cut off for a moment, five seconds after another came back with an empty disk.
func TestSimulatedSecondLossOfALeaderLeavesTheTimetableAlone(t *testing.T) {
	t.Parallel()
	r, _ := Try(t.Context(), 81000114, emulate.Options{})
	breaksNoPromise(t, r)
}

// Their cover falls under 1.4, but a flow could serve everyone.
func TestSimulatedTightMeshesThatCouldBeServedMissNoBase(t *testing.T) {
	stillFails(t, "K15", BaseMissed, 1, 292, 1175)
}

func TestSimulatedOpeningRushGetsTheBase(t *testing.T) {
	stillFails(t, "K19", BaseMissed, 2, 4000728, 16520)
}

func TestSimulatedNarrowDownloadsGetAThinBaseInShortSegments(t *testing.T) {
	t.Parallel()
	replay(t, 20, breaksNoPromise, 6400008)
}

func TestSimulatedUplinkCutToATrickleCostsNoBase(t *testing.T) {
	stillFails(t, "base-7", BaseMissed, 2, 1000582, 1000366)
}

func TestSimulatedSmallOriginRecoversFromACrowd(t *testing.T) {
	stillFails(t, "base-9", NoRecovery, 1, 1000621, 1000596)
}

func TestSimulatedQualityReturnsAfterFaults(t *testing.T) {
	stillFails(t, "base-11", QualityStuck, 1, 17230, 5100873, 5100218)
}

func TestSimulatedOriginThatCrashesTwiceHoldsNoSegmentBack(t *testing.T) {
	t.Parallel()
	replay(t, 2, breaksNoPromise, 6200032, 6501954)
}

// One at a time, each segment would take a group two or three of its round trips.
func TestSimulatedGroupTakesALongBacklogWithinASecondOfItsRestart(t *testing.T) {
	t.Parallel()
	replay(t, 3, breaksNoPromise, 10000011)
}
