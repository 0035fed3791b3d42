//go:build !race

package sim

// Ordinary audiences that have missed the base, though there was upload for it.

import (
	"fmt"
	"testing"

	"layermesh/internal/lab/known"
	"layermesh/internal/lab/record"
	"layermesh/internal/lab/scenario"
	"layermesh/internal/lab/score"
)

const (
	nobodyShort = "viewers_under_99<=0"
	someShort   = `falls short: viewers_under_99`
)

// onSeeds runs a scenario of testdata/base on its first seeds.
func onSeeds(t *testing.T, name string, seeds int64, judge func(*testing.T, *record.Record)) {
	for seed := int64(1); seed <= seeds; seed++ {
		t.Run(fmt.Sprint(name, "-", seed), func(t *testing.T) {
			t.Parallel()
			judge(t, runBase(t, name, seed))
		})
	}
}

func runBase(t *testing.T, name string, seed int64) *record.Record {
	s, err := scenario.Load("testdata/base/"+name+".toml", scenario.Overrides{Seed: &seed})
	if err != nil {
		t.Fatal(err)
	}
	r, err := Run(t.Context(), s, Options{Cores: 1})
	if err != nil {
		t.Fatal(err)
	}
	return r.Record
}

// holdTo holds each of those runs to the targets.
func holdTo(t *testing.T, name string, seeds int64, targets ...string) {
	onSeeds(t, name, seeds, func(t *testing.T, r *record.Record) { wantTargets(t, r, targets...) })
}

func wantTargets(t *testing.T, r *record.Record, targets ...string) {
	verdict := score.Of(r)
	for _, text := range targets {
		target, err := score.ParseTarget(text)
		if err == nil {
			err = verdict.Check(target)
		}
		if err != nil {
			t.Error(err)
		}
	}
}

// stillFails is holdTo for a bug that is open.
func stillFails(t *testing.T, bug, symptom, name string, seeds int64, targets ...string) {
	if t.Parallel(); !known.Bug(t, bug, symptom) {
		holdTo(t, name, seeds, targets...)
	}
}

func TestSimulatedViewersWhoCanReachOnlySlowOnesGetTheBase(t *testing.T) {
	t.Parallel()
	holdTo(t, "turned-away", 4, "cover_min>=5", nobodyShort)
	holdTo(t, "turned-away-refusers", 3, "cover_min>=5", nobodyShort)
}

func TestSimulatedAudienceThatReliesOnRelaysGetsTheBase(t *testing.T) {
	t.Parallel()
	holdTo(t, "refusing-75-relays-20", 4, "cover_min>=5", nobodyShort, "violations<=0")
}

func TestSimulatedCrowdGetsTheBaseBeforeOthersGetASecondLayer(t *testing.T) {
	t.Parallel()
	holdTo(t, "crowd-at-1.6", 3, "cover_min>=1.5", nobodyShort)
	holdTo(t, "crowd-at-1.45", 3, "cover_min>=1.4", nobodyShort)
}

func TestSimulatedCrowdThatOverfillsTheMeshCostsWatchersNoBase(t *testing.T) {
	t.Parallel()
	holdTo(t, "crowd-costs-watchers", 3, nobodyShort)
}

// The score excuses whoever is queued in a full mesh, so this counts the skips itself.
func TestSimulatedPoorCrowdPutsNoWatcherOut(t *testing.T) {
	t.Parallel()
	onSeeds(t, "poor-crowd", 24, watchersSkipAtMost(2))
}

// An outage of 20 s at a delay of 8 s costs twelve segments. Five more may go while the mesh forms again, and two to newcomers.
func TestSimulatedOutageInAFullMeshPutsNoWatcherOut(t *testing.T) {
	t.Parallel()
	onSeeds(t, "queue-outage", 24, watchersSkipAtMost(12+5+2))
}

func watchersSkipAtMost(most int) func(*testing.T, *record.Record) {
	return func(t *testing.T, r *record.Record) {
		for _, v := range r.Viewers {
			skips := 0
			for p := range v.Plays.All() {
				if p.Layers == 0 {
					skips++
				}
			}
			if v.Class == "watching" && skips > most {
				t.Errorf("viewer %d was there first, and skipped %d segments", v.ID, skips)
			}
		}
	}
}

func TestSimulatedNarrowDownloadsGetTheBase(t *testing.T) {
	t.Parallel()
	holdTo(t, "narrow-download", 2, "base_on_time>=0.995", nobodyShort)
}

func TestSimulatedNarrowDownloadsGetTheBaseAtAShortDelay(t *testing.T) {
	t.Parallel()
	holdTo(t, "narrow-short-delay", 8, nobodyShort)
}

func TestSimulatedSlowUplinksPlayNoMoreThanAShortSegmentEarly(t *testing.T) {
	t.Parallel()
	holdTo(t, "early-behind-handshakes", 3, "violations<=0")
}

func TestSimulatedHowOftenThoseWhomTheFastLeaveBehindMissTheBase(t *testing.T) {
	if (known.Rate{Bug: "base-6", Symptom: someShort, Failed: 3, Of: 60, Few: 2}).Holds(t) {
		return
	}
	wantTargets(t, runBase(t, "fast-tenth-leave", known.Seed()), "cover_min>=1.1", nobodyShort)
}

// The fastest 140 of these 300 viewers have a cover of 1.40 between them, and alone they miss nothing.
func TestSimulatedFullMeshServesThoseItHasRoomFor(t *testing.T) {
	t.Parallel()
	holdTo(t, "cover-1.15", 2, "queued_share<=0.6", nobodyShort)
}

func TestSimulatedThoseWhomTheFastLeaveWithLessKeepTheBase(t *testing.T) {
	t.Parallel()
	holdTo(t, "fast-tenth-leave-less", 2, "cover_min>=1.05", nobodyShort)
}

func TestSimulatedNobodyGetsAPictureOnlyToBeQueued(t *testing.T) {
	stillFails(t, "base-6", `falls short: evicted`, "cover-1.15", 1, "evicted<=0")
}

func TestSimulatedOverfullMeshServesThoseItHasRoomFor(t *testing.T) {
	t.Parallel()
	holdTo(t, "cover-1.0", 1, "queued_share<=0.85")
}

// The score lets a mesh queue its viewers under a cover of 1.40. The promise does not.
func TestSimulatedNobodyIsQueuedWhileUploadCoversTheBase(t *testing.T) {
	stillFails(t, "K14", `falls short: queued_share`, "cover-1.25", 2, "queued_share<=0.01")
}

func TestSimulatedShortStallOfTheUplinkCostsNoBase(t *testing.T) {
	t.Parallel()
	holdTo(t, "uplink-stall", 24, nobodyShort)
}

// The lesser fall fails on about one seed in twenty, and the deeper on most.
func TestSimulatedFastUplinkThatTurnsSlowCostsNoBase(t *testing.T) {
	if t.Parallel(); !known.Bug(t, "base-7", someShort) {
		holdTo(t, "uplink-cut", 8, nobodyShort)
		holdTo(t, "uplink-cut-deep", 3, nobodyShort)
	}
}

func TestSimulatedUplinksSlowerThanTheFirstGuessCostLittleBase(t *testing.T) {
	t.Parallel()
	holdTo(t, "slow-uplinks", 3, "cover_min>=2", "base_on_time>=0.99")
}

// Single runs have from 0.79 to 0.97 of the base on time. Treated like any other uplinks, they had 0.73 on average, and 0.80 at best.
func TestSimulatedUplinksWithRoomForOneSliceDoNotCollapse(t *testing.T) {
	t.Parallel()
	const seeds = 4
	shares := make(chan float64, seeds)
	t.Run("runs", func(t *testing.T) {
		onSeeds(t, "slower-uplinks", seeds, func(_ *testing.T, r *record.Record) { shares <- score.Of(r).Figures["base_on_time"] })
	})
	mean := 0.0
	for range len(shares) {
		mean += <-shares / seeds
	}
	if mean < 0.82 {
		t.Errorf("%.2f of the base was on time", mean)
	}
}

func TestSimulatedUplinksWithRoomForOneSliceCostNoBase(t *testing.T) {
	stillFails(t, "base-8", someShort, "slower-uplinks", 2, "cover_min>=1.4", nobodyShort)
}

func TestSimulatedSmallOriginLetsACrowdIn(t *testing.T) {
	stillFails(t, "base-9", someShort, "small-origin", 3, nobodyShort)
}

func TestSimulatedShortOutageAtAShortDelayCostsNoBase(t *testing.T) {
	t.Parallel()
	holdTo(t, "short-delay-outage", 8, nobodyShort)
}

func TestSimulatedFewWhoOutstayTheRestKeepTheBase(t *testing.T) {
	t.Parallel()
	holdTo(t, "exodus", 2, nobodyShort)
}

func TestSimulatedBacklogAfterALongOutageCostsNoLaterBase(t *testing.T) {
	t.Parallel()
	holdTo(t, "long-outage", 4, "cover_min>=1.9", nobodyShort)
}

func TestSimulatedFewViewersDoNotChangeQualityEveryFewSeconds(t *testing.T) {
	t.Parallel()
	s, err := scenario.Load("rtc-cup-final", scenario.Overrides{Viewers: new(5)})
	if err != nil {
		t.Fatal(err)
	}
	s.Origin.UploadMbps = 3
	r, err := Run(t.Context(), s, Options{Cores: 1})
	if err != nil {
		t.Fatal(err)
	}
	if n := score.Of(r.Record).Figures["switches_per_min"]; n > 4 {
		t.Errorf("they changed quality %.0f times a minute", n)
	}
}

func TestSimulatedAudienceThatDoesNotShareKeepsItsPlacesThroughAnOutage(t *testing.T) {
	t.Parallel()
	holdTo(t, "takers-outage", 3, nobodyShort)
}

func TestSimulatedViewersWhoHearNobodyAreSoonBackWithARestartedOrigin(t *testing.T) {
	t.Parallel()
	holdTo(t, "takers-restart", 1, nobodyShort)
}

// With adverts that waited for a ride, and no standing requests, 0.7 of the base was on time.
func TestSimulatedTightMeshAtADelayOfTwoSecondsDoesNotCollapse(t *testing.T) {
	t.Parallel()
	holdTo(t, "two-seconds-tight", 2, "base_on_time>=0.93")
}

func TestSimulatedTightMeshAtADelayOfTwoSecondsMissesNoBase(t *testing.T) {
	stillFails(t, "base-203", someShort, "two-seconds-tight", 1, nobodyShort)
}

func TestSimulatedTwoFastViewersCarryTheBaseFromASmallOrigin(t *testing.T) {
	t.Parallel()
	onSeeds(t, "two-fast", 8, func(t *testing.T, r *record.Record) {
		if wantTargets(t, r, "cover_min>=2.5", nobodyShort); r.Scenario.Seed <= 4 {
			wantTargets(t, r, "base_on_time>=0.995")
		}
	})
}

func TestSimulatedTwoFastViewersEmptyTheQueue(t *testing.T) {
	t.Parallel()
	holdTo(t, "two-fast-late", 8, "cover_min>=2.5", nobodyShort)
}

// There is not quite upload enough for them all. An origin that went on sending upper layers left them a quarter of the base.
func TestSimulatedOriginSendsNoUpperLayerWhileMostOfItsChildrenStarve(t *testing.T) {
	t.Parallel()
	holdTo(t, "strict-majority", 3, "base_on_time>=0.75")
}
