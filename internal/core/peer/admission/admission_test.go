package admission

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/lab/script"
)

const (
	start = 1000 * time.Hour
	// crowd is how many viewers, each with its own seed, are put through a story.
	crowd = 1000
	// Covers and contributions, in base layers.
	full, ample = 0.9, 3.0
	light, fair = 0.2, 2.0
)

type viewer struct {
	*Gate
	now mesh.Time
	Reading
}

// read lets time pass at a cover, and returns how often the viewer joined or left the queue.
func (v *viewer) read(d time.Duration, cover float64) (moves int) {
	v.Cover = cover
	for end := v.now + d; v.now < end; {
		if v.now += time.Second / 2; v.Review(v.now, v.Reading) {
			moves++
		}
	}
	return moves
}

// share returns the part of a crowd of newcomers of whom a story is true.
func share(brings float64, story func(*viewer) bool) float64 {
	n := 0
	for seed := range uint64(crowd) {
		if story(&viewer{New(start, script.Rand(seed, 1)), start, Reading{Delay: 8 * time.Second, Brings: brings, Measured: true, Served: true, InHand: 0.5}}) {
			n++
		}
	}
	return float64(n) / crowd
}

func always(t *testing.T, brings float64, story func(*viewer) bool) {
	t.Helper()
	if got := share(brings, story); got < 1 {
		t.Errorf("of those who bring %v, that holds for only %.1f%%", brings, 100*got)
	}
}

// watch has a viewer come while there is room, and watch for a while.
func (v *viewer) watch(d time.Duration) {
	v.read(4*time.Second, TightCover)
	v.Watching = true
	v.read(d, TightCover)
}

// queue has a viewer come to a full mesh, and stay until it is queued.
func (v *viewer) queue() {
	for v.Dark = 1; v.State() != Queued; {
		v.read(time.Second/2, full)
	}
	v.Dark = 0
}

func TestANewcomerIsOnStandbyUntilTheCoverIncludesIt(t *testing.T) {
	always(t, light, func(v *viewer) bool {
		v.read(3*time.Second, ample)
		before := v.State()
		v.read(time.Second, ample)
		return before == Standby && v.State() == Placed
	})
}

func TestACrowdThatComesOnAStaleCoverTakesNoPlaces(t *testing.T) {
	always(t, light, func(v *viewer) bool {
		v.read(time.Second, TightCover)
		for range 60 {
			if v.read(time.Second/2, full); v.State() == Placed {
				return false
			}
		}
		return v.Full()
	})
}

func TestOneWhoPaysItsWayHasAPlaceInAFullMeshButAGuessDoesNotCount(t *testing.T) {
	for _, measured := range []bool{true, false} {
		always(t, fair, func(v *viewer) bool {
			v.Measured = measured
			v.read(5*time.Second, full)
			return (v.State() == Placed) == measured
		})
	}
}

func TestOneThatIsWellFedOnStandbyDoesNotBelieveThatTheMeshIsFull(t *testing.T) {
	always(t, light, func(v *viewer) bool {
		v.InHand = 0.8
		return v.read(9*time.Second, 0.1) == 0 && v.State() == Placed
	})
}

func TestOneWhoIsWatchingKeepsItsPlaceWhileItHasTheBaseInHand(t *testing.T) {
	always(t, light, func(v *viewer) bool {
		v.watch(20 * time.Second)
		return v.read(time.Minute, full) == 0 && v.State() == Placed
	})
}

func TestInAnOverfullMeshTheNewestGiveWayFirst(t *testing.T) {
	after := func(watched time.Duration) float64 {
		return share(light, func(v *viewer) bool {
			v.watch(watched)
			v.InHand, v.Lateness = 0.21, 0.618
			v.read(10*time.Second, full)
			return v.State() != Placed
		})
	}
	if junior, senior := after(13*time.Second), after(2*time.Minute); junior < 0.3 || senior > 0.1 {
		t.Errorf("%.0f%% of the new gave way, and %.0f%% of the old", 100*junior, 100*senior)
	}
}

func TestACrowdOnStandbyTakesNoPlaceFromThoseWhoAreServedInTime(t *testing.T) {
	always(t, 0.8, func(v *viewer) bool {
		v.watch(20 * time.Second)
		v.InHand, v.Lateness = 0.3, 0.55
		return v.read(time.Minute, 0.5) == 0 && v.State() == Placed
	})
}

func TestALateMeshOpensNoPlaceAtACoverThatWouldOtherwiseDo(t *testing.T) {
	for lateness, placed := range map[float64]bool{0.4: true, 0.55: false} {
		always(t, 0.7, func(v *viewer) bool {
			v.Lateness = lateness
			v.read(5*time.Second, 1.06)
			return (v.State() == Placed) == placed
		})
	}
}

func TestASteadyShortageTakesTheSameFewPlacesHoweverLongItLasts(t *testing.T) {
	after := func(d time.Duration) float64 {
		return share(0.8, func(v *viewer) bool {
			v.watch(5 * time.Minute)
			v.InHand, v.Lateness = 0.3, 0.67
			return v.read(d, 0.95) > 0
		})
	}
	if soon, late := after(10*time.Second), after(time.Minute); soon < 0.05 || late > soon+0.01 || late > 0.2 {
		t.Errorf("%.0f%% had given way after 10 s, and %.0f%% after a minute", 100*soon, 100*late)
	}
}

func TestHoweverLateAMeshIsNoMoreGiveWayThanItLacksUntilTheyRunOut(t *testing.T) {
	with := func(inHand float64, skips int) float64 {
		return share(0.7, func(v *viewer) bool {
			v.watch(5 * time.Minute)
			v.InHand, v.Lateness, v.Dark = inHand, 0.9, skips
			return v.read(10*time.Second, 0.8) > 0
		})
	}
	if early, last := with(0.3, 0), with(0, 2); early < 0.1 || early > 0.25 || last < 0.9 {
		t.Errorf("%.0f%% gave way with time in hand, and %.0f%% with none", 100*early, 100*last)
	}
}

func TestThoseWhoLackMostJoinTheQueueFirstAndLeaveItLast(t *testing.T) {
	joins := func(v *viewer) bool { return v.read(5*time.Second, full) > 0 }
	if poor, nearly := share(light, joins), share(1, joins); poor < 2*nearly {
		t.Errorf("%.0f%% of the poor joined it, and %.0f%% of the rest", 100*poor, 100*nearly)
	}
	leaves := func(v *viewer) bool { v.queue(); return v.read(8*time.Second, 1.06) > 0 }
	if poor, nearly := share(light, leaves), share(1, leaves); poor > 0.2 || nearly < 0.9 {
		t.Errorf("%.0f%% of the poor left it, and %.0f%% of the rest", 100*poor, 100*nearly)
	}
}

func TestAWaitIsNeverAFlickerAndEndsSoonWhenThereIsRoom(t *testing.T) {
	always(t, light, func(v *viewer) bool {
		v.queue()
		return v.read(3*time.Second, ample) == 0 && v.read(time.Second, ample) == 1
	})
}

func TestAQueuedViewerTriesAgainWhateverItIsTold(t *testing.T) {
	always(t, light, func(v *viewer) bool {
		v.queue()
		return v.read(30*time.Second, 0.1) == 0 && v.read(90*time.Second, 0.1) > 0
	})
}

func TestADipInANewViewersUploadDoesNotCostItsPlace(t *testing.T) {
	always(t, 0.7, func(v *viewer) bool {
		v.watch(time.Second)
		v.read(5*time.Second, 1)
		v.Reading.Brings = 0.3
		v.read(time.Second, 1)
		return v.State() == Placed
	})
}

func TestANewcomerHasTheBenefitOfTheDoubtForAPlaceButNotForAPicture(t *testing.T) {
	for _, c := range []struct {
		brings, cover, lateness float64
		placed                  bool
	}{{0.8, 0.85, 0.1, true}, {0.8, 1.03, 0.5, true}, {light, 0.85, 0.1, false}, {0.8, 0.85, 0.5, false}, {0.8, 0.6, 0.1, false}} {
		always(t, c.brings, func(v *viewer) bool {
			v.Lateness = c.lateness
			v.read(6*time.Second, c.cover)
			return (v.State() == Placed) == c.placed && v.Full()
		})
	}
}

func TestNobodyIsQueuedByACoverThatReadsLowInTheFirstSecondsOfARush(t *testing.T) {
	always(t, 0.7, func(v *viewer) bool {
		v.Lateness = 0.1
		moves := v.read(7*time.Second, 0.85)
		v.Lateness = 0.5
		moves += v.read(5*time.Second, 1.15)
		return moves == 0 && v.State() == Placed && !v.Full()
	})
}

func TestTheDoubtDoesNotLast(t *testing.T) {
	always(t, 0.7, func(v *viewer) bool { return v.read(40*time.Second, full) > 0 })
}

func TestLatenessAloneQueuesNobody(t *testing.T) {
	for _, watching := range []bool{true, false} {
		always(t, 0.7, func(v *viewer) bool {
			if watching {
				v.watch(time.Second)
			}
			v.InHand, v.Lateness = 0.2, 0.7
			return v.read(time.Minute, 1.05) == 0
		})
	}
}

func TestAWatcherInAFullMeshKeepsItsPlaceThroughOneSkipButNotTwo(t *testing.T) {
	for skips, state := range map[int]State{1: Placed, 2: Queued} {
		always(t, 0.7, func(v *viewer) bool {
			v.watch(time.Second)
			v.read(10*time.Second, full)
			v.Dark = skips
			v.read(time.Second, full)
			return v.State() == state
		})
	}
}
