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

// read lets time pass at a cover, and returns how often the viewer changed places.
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
		if story(&viewer{New(start, script.Rand(seed, 1)), start, Reading{Brings: brings, Measured: true, Waiting: true}}) {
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
	v.read(2*time.Second, TightCover)
	v.Waiting = false
	v.read(d, TightCover)
}

func TestANewcomerIsLetStraightIntoAMeshWithRoom(t *testing.T) {
	always(t, 0, func(v *viewer) bool {
		return v.read(time.Minute, owedCover) == 0 && v.State() == Admitted && !v.EverQueued()
	})
}

func TestANewcomerIsTurnedAwayFromAFullMeshUntilThereIsRoom(t *testing.T) {
	always(t, light, func(v *viewer) bool {
		undecided := v.read(time.Second, full) == 0 && v.State() == Arriving
		waits := v.read(time.Minute, full) == 1 && v.State() == TurnedAway && v.EverQueued()
		return undecided && waits && v.read(longestTurn+3*time.Second, TightCover) == 1 && v.State() == Admitted
	})
}

func TestOneWhosePictureCameBeforeTheDecisionIsNotTurnedAway(t *testing.T) {
	always(t, light, func(v *viewer) bool {
		v.read(time.Second, shedCover)
		v.Waiting = false
		return v.read(time.Minute, (shedCover+openCover)/2) == 0 && v.State() == Admitted
	})
}

func TestOneWhoPaysItsWayIsNeverQueuedButAGuessDoesNotCount(t *testing.T) {
	always(t, fair, func(v *viewer) bool {
		v.Dark, v.LetDown = giveUp, 1
		return v.read(time.Minute, 0.5) == 0 && !v.Missed(v.now, 2, 0)
	})
	always(t, fair, func(v *viewer) bool {
		v.Measured = false
		return v.read(time.Minute, 0.5) == 1
	})
}

func TestTheQueueComesInByTurnsAndThoseWhoBringMostFirst(t *testing.T) {
	inBy := func(d time.Duration) func(*viewer) bool {
		return func(v *viewer) bool {
			v.read(10*time.Second, full)
			return v.read(d, TightCover) > 0
		}
	}
	if poor, rich := share(0, inBy(3*time.Second)), share(1, inBy(3*time.Second)); poor > 0.5 || rich < 0.9 {
		t.Errorf("after 3 s, %.2f of those who bring nothing are in, and %.2f of those who bring a base layer", poor, rich)
	}
}

func TestAWaitIsNeverOnlyAFlicker(t *testing.T) {
	always(t, 1, func(v *viewer) bool { return v.read(2*time.Second, full) == 1 && v.read(leastWait, ample) == 0 })
}

func TestOneWithNoPictureWithdrawsWhenTheMeshFillsOrNothingComes(t *testing.T) {
	always(t, light, func(v *viewer) bool {
		v.read(2*time.Second, TightCover)
		return v.read(10*time.Second, full) == 1 && v.State() == Withdrawn
	})
	for cover, want := range map[float64]State{TightCover: Withdrawn, ample: Admitted} {
		always(t, light, func(v *viewer) bool {
			v.read(2*time.Second, cover)
			v.Dark = giveUp
			v.read(time.Second, cover)
			return v.State() == want
		})
	}
}

func TestOneWhoIsWatchingKeepsItsPlaceWhileTheBaseIsCovered(t *testing.T) {
	always(t, 0, func(v *viewer) bool {
		v.watch(time.Second)
		return v.read(5*time.Minute, shedCover) == 0
	})
	always(t, 0, func(v *viewer) bool { // or its own links belie its parents
		v.watch(time.Second)
		v.OwnCover = ample
		return v.read(time.Minute, 0.5) == 0
	})
}

func TestTheNewestAndThoseWhoBringLeastAreShedFirst(t *testing.T) {
	shedAfter := func(watched, short time.Duration) func(*viewer) bool {
		return func(v *viewer) bool {
			v.watch(watched)
			return v.read(short, full) > 0 && v.State() == Shed
		}
	}
	if hasty := share(light, shedAfter(3*time.Minute, seniorPatience)); hasty > 0 {
		t.Errorf("%.2f of old hands were shed before a crowd had had time to withdraw", hasty)
	}
	const short = 5 * time.Second
	junior, senior, giver := share(light, shedAfter(0, short)), share(light, shedAfter(3*time.Minute, seniorPatience+short)), share(0.9, shedAfter(0, short))
	if senior == 0 || junior < 2*senior || junior < 2*giver {
		t.Errorf("%.2f of newcomers were shed, %.2f of old hands, and %.2f of newcomers who bring more", junior, senior, giver)
	}
}

func TestSkipsShedAViewerOnlyInATightMesh(t *testing.T) {
	shedAt := func(cover float64) float64 {
		return share(light, func(v *viewer) bool {
			v.watch(0)
			v.LetDown = 0.5
			return v.read(20*time.Second, cover) > 0
		})
	}
	if tight, roomy := shedAt(owedCover), shedAt(ample); tight < 0.99 || roomy > 0 {
		t.Errorf("%.2f left a tight mesh, and %.2f a roomy one", tight, roomy)
	}
}

func TestAHeavyNewcomerAsksLastAndLeavesFirstUntilItHasSeniority(t *testing.T) {
	always(t, 0, func(v *viewer) bool {
		v.watch(0)
		tight, roomy := v.Deference(v.now, 0, true), v.Deference(v.now, 1, true)
		return tight > roomy && roomy > 0 && v.Missed(v.now, 2, 0) && v.State() == Shed && v.Deference(v.now, 0, false) == 0 && !v.Missed(v.now, 2, 0)
	})
	always(t, 0, func(v *viewer) bool {
		v.watch(2 * time.Minute)
		return v.Deference(v.now, 0, true) == 0 && !v.Missed(v.now, 2, 0)
	})
}

func TestOfTwoHeavyNewcomersTheOneWithAPictureToLoseAsksFirst(t *testing.T) {
	always(t, light, func(v *viewer) bool {
		v.watch(0)
		watching, waiting := v.Deference(v.now, 0, true), v.Deference(v.now, 0, false)
		return watching > 0 && watching < waiting/2
	})
}

func TestADipInItsOwnUploadDoesNotMakeAViewerHeavy(t *testing.T) {
	always(t, fair, func(v *viewer) bool {
		v.watch(0)
		v.Reading.Brings = 0
		v.read(2*time.Second, TightCover)
		return !v.Missed(v.now, 2, 0)
	})
}

func TestAMeshThatWasFullIsTreatedAsTightForAWhile(t *testing.T) {
	always(t, fair, func(v *viewer) bool {
		v.read(5*time.Second, full)
		v.read(wariness/2, RoomyCover)
		wary := v.Tight(RoomyCover) && v.Room(RoomyCover).Haste() == 0
		v.read(wariness, RoomyCover)
		return wary && !v.Tight(RoomyCover) && v.Room(RoomyCover).Haste() == 1
	})
}

func TestANewcomerIsNotTurnedAwayOnAPoorFirstReadingAlone(t *testing.T) {
	always(t, light, func(v *viewer) bool {
		v.read(time.Second/2, 0.75)
		return v.read(3*time.Second/2, 1.2) == 0 && v.State() == Admitted
	})
}

func TestALongQueueComesInOnlyAsFastAsThereIsRoom(t *testing.T) {
	inBy := func(d time.Duration, queue, cover float64) float64 {
		return share(0.8, func(v *viewer) bool {
			v.Queue = queue
			v.read(10*time.Second, full)
			return v.read(d, cover) > 0
		})
	}
	if long, short := inBy(longestTurn, 1, TightCover), inBy(longestTurn, 0, TightCover); long == 0 || long > 0.1 || short < 1 {
		t.Errorf("%.2f of a long queue came in at once, and %.2f of a short one", long, short)
	}
	if in := inBy(20*time.Second, 1, 2*ample); in < 0.99 {
		t.Errorf("with room for all, %.2f of a long queue came in", in)
	}
}

func TestThoseWhoLackMostWithdrawFirst(t *testing.T) {
	withdraws := func(v *viewer) bool {
		v.read(2*time.Second, TightCover)
		return v.read(5*time.Second, full) > 0
	}
	if poor, near := share(light, withdraws), share(0.95, withdraws); poor < 0.9 || near > 0.2 {
		t.Errorf("%.2f of those who bring little withdrew, and %.2f of those who nearly pay their way", poor, near)
	}
}

func TestAViewerInAPoorCornerOfARichMeshIsNotQueued(t *testing.T) {
	always(t, 0, func(v *viewer) bool {
		v.Told, v.Dark, v.LetDown = ample, giveUp, 1
		waits := v.read(20*time.Second, full) == 0 && !v.Missed(v.now, 2, 0)
		v.Waiting, v.Told = false, 0
		return waits && v.read(time.Minute, full) == 0
	})
}

// It was turned away while its upload was only a guess.
func TestOneThatIsFoundToPayItsWayLeavesEvenALongQueue(t *testing.T) {
	always(t, fair, func(v *viewer) bool {
		v.Queue, v.Measured = 1, false
		waits := v.read(10*time.Second, full) == 1
		v.Measured = true
		return waits && v.read(time.Second, full) == 1
	})
}

func TestFalseWordOfALongQueueKeepsNobodyOutOfRoomThatGoesUnused(t *testing.T) {
	always(t, 0, func(v *viewer) bool {
		v.Queue = 1
		return v.read(10*time.Second, full) == 1 && v.read(30*time.Second, 1.3) == 1
	})
}

func TestNobodyLosesTheDrawForLongWhileOthersAreLetIn(t *testing.T) {
	always(t, 0.75, func(v *viewer) bool {
		v.Queue = 0.1
		v.read(5*time.Second, full)
		queued := v.State().Queued()
		v.read(30*time.Second, 1.19)
		return queued && !v.State().Queued()
	})
}

func TestAfterABacklogThoseWhoBringLittleAskBehindForAWhileInATightMesh(t *testing.T) {
	defers := func(v *viewer, cover float64) bool {
		v.watch(2 * time.Minute)
		v.read(5*time.Second, cover)
		before := v.Deference(v.now, 0, true)
		v.Backlog(v.now)
		return v.Deference(v.now, 0, true) > before
	}
	always(t, 0, func(v *viewer) bool {
		keepsItsPlace := defers(v, openCover) && !v.Missed(v.now, 12, 0)
		return keepsItsPlace && v.read(time.Minute, openCover) == 0 && v.Deference(v.now, 0, true) == 0
	})
	always(t, 0, func(v *viewer) bool { return !defers(v, RoomyCover) })
	always(t, 1, func(v *viewer) bool { return !defers(v, openCover) })
}
