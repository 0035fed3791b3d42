package peer_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/status"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/known"
	"layermesh/internal/lab/script"
)

// answerSlowly lets time pass until the tracker has answered a Hello that took so
// long to reach it, and so long to be answered. It answers nothing else meanwhile.
func (v *viewer) answerSlowly(there, back time.Duration) {
	v.noTracker = true
	hellos := func() []*wire.Hello { return script.Heard[*wire.Hello](v.Scene, mesh.Tracker(0)) }
	n := len(hellos())
	for end := v.Now + 2*v.comeBack; len(hellos()) == n; v.run(10 * time.Millisecond) {
		if v.Now > end {
			v.T.Fatal("it says no Hello")
		}
	}
	v.run(there + back)
	v.Say(mesh.Tracker(0), &wire.Introduction{Nonce: hellos()[n].Nonce, Time: v.originTime() - back, ComeBack: v.comeBack, Contacts: v.contacts()})
}

func TestANewcomerPlaysOnlyOnceItKnowsTheTimeWellEnough(t *testing.T) {
	t.Parallel()
	for _, wait := range []time.Duration{500 * time.Millisecond, 950 * time.Millisecond, 1500 * time.Millisecond} {
		for _, silence := range []time.Duration{0, 3 * time.Second, 15 * time.Second} {
			for _, there := range []time.Duration{wait, 0} {
				t.Run(fmt.Sprint(there, " there, ", wait-there, " back, silent for ", silence), func(t *testing.T) {
					v := newViewer(t, ann, bob).join(10)
					v.answerSlowly(there, wait-there)
					if v.run(silence); silence > v.show.Format.Delay && len(v.picture) == 0 {
						v.wantState(mesh.Queued)
					}
					v.noTracker = false
					v.run(15 * time.Second)
					v.wantUnbroken()
				})
			}
		}
	}
}

func TestAnswersThatQueueOnTheWayBackDoNotMakeAViewerPlayLate(t *testing.T) {
	t.Parallel()
	v := newViewer(t, ann, bob).join(10)
	for _, back := range []time.Duration{1900, 1600, 1800, 1300, 1700} {
		v.answerSlowly(0, back*time.Millisecond)
	}
	v.run(10 * time.Second)
	v.noTracker = false
	v.run(10 * time.Second)
	v.wantUnbroken()
}

func TestAViewerWhoseClockJumpsAsksAgainIfTheNewTimeIsVague(t *testing.T) {
	t.Parallel()
	v := watching(t, ann, bob)
	v.run(4 * time.Minute)
	v.skew, v.deceived = -2*time.Second, true // as if it had slept
	v.answerSlowly(0, 1300*time.Millisecond)
	v.noTracker, v.deceived = false, false
	v.run(20 * time.Second)
	v.wantLately("333")
}

// The viewer fails any test in which it plays late, or earlier than a segment or its round trip allows.
func TestOnAnyPathToTheTrackerAViewerPlaysOnTimeOrSaysWhyItCannot(t *testing.T) {
	t.Parallel()
	const ms = time.Millisecond
	for _, segment := range []time.Duration{250 * ms, 1000 * ms, 2000 * ms} {
		for _, trip := range []time.Duration{0, 240 * ms, 500 * ms, 999 * ms, 1200 * ms, 2500 * ms, 8000 * ms, 30_000 * ms} {
			for _, there := range []time.Duration{0, trip / 2, trip} {
				t.Run(fmt.Sprint(segment, " segments, ", there, " of ", trip), func(t *testing.T) {
					v := newViewer(t, ann, bob)
					v.show.Format.Segment, v.show.Format.Delay = segment, 8*segment
					run := v.join(10).farFromTracker(func() (_, _ time.Duration) { return there, trip - there })
					if run(trip + 12*segment + 3*time.Second); trip+20*ms < v.show.Format.Delay/2 { // with a minute of drift
						v.wantUnbroken()
						return
					}
					if v.wantReason(status.ClockUnsure); len(v.picture) > 0 || !slices.Equal(v.states, []mesh.State{mesh.Queued}) {
						t.Errorf("it played %q, and was told %v", v.picture, v.states)
					}
				})
			}
		}
	}
}

// In every run it must play on time, or say why it cannot.
func TestHowOftenAViewerOnAJitteryPathSkipsASegment(t *testing.T) {
	if (known.Rate{Bug: "test-7", Symptom: `played "3+03+"`, Failed: 2, Of: 200, Few: 3}).Holds(t) {
		return
	}
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		segment     time.Duration
		there, back leg
		plays       bool // if not, even its quickest round trip is over half of the delay
	}{
		"within a segment":            {1000 * ms, leg{20 * ms, 500 * ms}, leg{20 * ms, 500 * ms}, true},
		"mostly beyond one":           {1000 * ms, leg{300 * ms, 900 * ms}, leg{300 * ms, 900 * ms}, true},
		"short segments":              {250 * ms, leg{50 * ms, 300 * ms}, leg{50 * ms, 300 * ms}, true},
		"a queue that comes and goes": {1000 * ms, leg{20 * ms, 20 * ms}, leg{20 * ms, 1900 * ms}, true},
		"a queue on the way there":    {1000 * ms, leg{1300 * ms, 1900 * ms}, leg{20 * ms, 20 * ms}, true},
		"a queue on the way back":     {1000 * ms, leg{20 * ms, 20 * ms}, leg{1300 * ms, 1900 * ms}, true},
		"very jittery":                {250 * ms, leg{150 * ms, 300 * ms}, leg{150 * ms, 300 * ms}, true},
		"three segments":              {250 * ms, leg{350 * ms, 450 * ms}, leg{350 * ms, 450 * ms}, true},
		"two to three":                {1000 * ms, leg{1000 * ms, 1500 * ms}, leg{1000 * ms, 1500 * ms}, true},
		"four":                        {1000 * ms, leg{2100 * ms, 2150 * ms}, leg{2100 * ms, 2150 * ms}, false},
		"six to seven":                {1000 * ms, leg{3000 * ms, 3500 * ms}, leg{3000 * ms, 3500 * ms}, false},
	} {
		for seed := range uint64(3) {
			t.Run(fmt.Sprint(name, ", ", seed), func(t *testing.T) {
				v := newViewer(t, ann, bob)
				v.show.Format.Segment, v.show.Format.Delay = c.segment, 8*c.segment
				run := v.join(10).farFromTracker(jitter(seed, c.there, c.back))
				if run(16 * time.Second); c.plays && len(v.picture) == 0 {
					t.Errorf("it has no picture, and was told %v", v.states)
				}
				if run(44 * time.Second); c.plays {
					v.wantUnbroken()
				} else {
					v.wantReason(status.ClockUnsure)
				}
			})
		}
	}
}

func TestOnAPathThatJittersAroundASegmentAViewerGetsThePicture(t *testing.T) {
	t.Parallel()
	each := leg{500 * time.Millisecond, 750 * time.Millisecond}
	for seed := range uint64(10) {
		v := newViewer(t, ann, bob)
		rng := script.Rand(seed, 0) // drawn freely, so that some paths are only ever slow
		draw := func() time.Duration { return each.least + time.Duration(rng.Int64N(int64(each.most-each.least+1))) }
		v.join(10).farFromTracker(func() (_, _ time.Duration) { return draw(), draw() })(time.Minute)
		v.wantUnbroken()
	}
}

// Such a viewer is not far, so it may not play over a segment early.
func TestAQueueThatFillsOrDrainsOnTheWayThereIsNotTakenForDistance(t *testing.T) {
	t.Parallel()
	for _, queue := range [][]time.Duration{{1200, 1600, 2000, 2400, 2800, 3200}, {3800, 2900, 2200, 1600, 1200}} {
		v := newViewer(t, ann, bob).join(10)
		for _, there := range queue {
			v.answerSlowly(there*time.Millisecond, 0)
		}
		v.noTracker = false
		v.run(20 * time.Second)
		v.wantUnbroken()
	}
}

func TestAQueueThatHoldsUpManifestsTooDoesNotMakeAViewerPlayLate(t *testing.T) {
	t.Parallel()
	v := newViewer(t, ann, bob)
	v.Now += time.Minute
	run := v.join(10).farFromTracker(jitter(0, leg{}, leg{1300 * time.Millisecond, 1700 * time.Millisecond}))
	for range 200 {
		v.offAir = v.Now - 2*time.Second // so that parents have nothing newer
		run(200 * time.Millisecond)
	}
	v.wantUnbroken()
}

// leg is how long one way of a path may take.
type leg struct{ least, most time.Duration }

// jitter returns a path for [viewer.farFromTracker] whose two ways are drawn afresh each time.
func jitter(seed uint64, there, back leg) func() (there, back time.Duration) {
	rng := script.Rand(seed, 0)
	drawThere, drawBack := there.draws(rng), back.draws(rng)
	return func() (_, _ time.Duration) { return drawThere(), drawBack() }
}

// draws returns a source of times that are uniform over the leg, and stratified: each five in turn fall
// in its five fifths, in any order. A path that is only ever slow by bad luck would allow no picture.
func (l leg) draws(rng *rand.Rand) func() time.Duration {
	var fifths []int
	return func() time.Duration {
		if len(fifths) == 0 {
			fifths = rng.Perm(5)
		}
		part := (float64(fifths[0]) + rng.Float64()) / 5
		fifths = fifths[1:]
		return l.least + time.Duration(part*float64(l.most-l.least))
	}
}

func TestAQuickWayThereAndAQuickWayBackNeedNotComeTogether(t *testing.T) {
	t.Parallel()
	v := newViewer(t, ann, bob)
	hellos := 0
	v.join(10).farFromTracker(func() (there, back time.Duration) {
		if hellos++; hellos == 5 {
			return 0, 6 * time.Second // and so is overtaken
		}
		return 3 * time.Second, 0
	})(30 * time.Second)
	v.wantLately("333")
	v.wantUnbroken()
}

func TestAPassingSpellOfSlowAnswersKeepsAViewerWaitingNotMuchLongerThanItLasts(t *testing.T) {
	t.Parallel()
	for spell, after := range map[time.Duration]time.Duration{12 * time.Second: 18 * time.Second, 2 * time.Minute: time.Minute} {
		v := newViewer(t, ann, bob, cat, dan)
		v.comeBack = 15 * time.Minute
		ends := v.Now + spell
		run := v.join(10).farFromTracker(func() (there, back time.Duration) {
			if v.Now <= ends {
				return 4500 * time.Millisecond, 0
			}
			return 0, 0
		})
		run(spell)
		v.wantReason(status.ClockUnsure)
		run(after)
		v.wantLately("333")
		if n := len(script.Heard[*wire.Hello](v.Scene, mesh.Tracker(0))); n > 40 {
			t.Errorf("it said Hello %d times, for a spell of %v", n, spell)
		}
	}
}

// Such a spell looks like distance, so the picture is early while it lasts.
func TestPicturesAreOnTimeAgainSoonAfterASpellOfAnswersThatPassedForDistance(t *testing.T) {
	t.Parallel()
	for spell, after := range map[time.Duration]time.Duration{12 * time.Second: 18 * time.Second, 2 * time.Minute: time.Minute} {
		v := newViewer(t, ann, bob, cat, dan)
		v.comeBack = 15 * time.Minute
		ends := v.Now + spell
		run := v.join(10).farFromTracker(func() (there, back time.Duration) {
			if v.Now < ends {
				return 2500 * time.Millisecond, 0
			}
			return 0, 0
		})
		run(spell + after - 3*time.Second)
		v.far = 0
		run(3 * time.Second)
		v.wantLately("333")
		v.wantUnbroken()
		if n := len(script.Heard[*wire.Hello](v.Scene, mesh.Tracker(0))); n > 40 {
			t.Errorf("it said Hello %d times, for a spell of %v", n, spell)
		}
	}
}

func TestAViewerWithLittleToSpareAsksBeforeDriftCostsItThePicture(t *testing.T) {
	t.Parallel()
	v := newViewer(t, ann, bob, cat, dan)
	v.comeBack = 20 * time.Minute
	v.join(10).farFromTracker(func() (there, back time.Duration) { return 0, 999 * time.Millisecond })(6 * time.Minute)
	v.wantUnbroken()
}

// farFromTracker has each Hello take so long to get there, and its answer so long to come
// back. It returns a function that lets time pass meanwhile.
func (v *viewer) farFromTracker(legs func() (there, back time.Duration)) (run func(time.Duration)) {
	type answer struct {
		at mesh.Time
		wire.Introduction
	}
	var coming []answer
	v.noTracker = true
	v.Hear = func(f script.Sent) {
		if m, ok := f.Message().(*wire.Hello); ok {
			there, back := legs()
			v.far = max(v.far, there+back)
			coming = append(coming, answer{v.Now + there + back, wire.Introduction{
				Nonce: m.Nonce, Time: v.originTime() + there, ComeBack: v.comeBack, Newest: v.live().Mark(), Contacts: v.contacts(),
			}})
			slices.SortFunc(coming, func(a, b answer) int { return cmp.Compare(a.at, b.at) })
		}
		v.answer(f)
	}
	return func(d time.Duration) {
		for end := v.Now + d; v.Now < end; {
			step := min(end-v.Now, 100*time.Millisecond)
			if len(coming) > 0 {
				step = min(step, coming[0].at-v.Now)
			}
			if v.run(step); len(coming) > 0 && coming[0].at <= v.Now {
				m := coming[0].Introduction
				coming = coming[1:]
				v.Say(mesh.Tracker(0), &m)
			}
		}
	}
}

// Every round trip to the tracker takes 1.2 s, though its parents are near and have all of the stream.
func TestAViewerThatIsFarFromTheTrackerGetsTheBase(t *testing.T) {
	t.Parallel()
	v := newViewer(t, ann, bob, cat, dan)
	v.join(10).farFromTracker(func() (there, back time.Duration) { return 600 * time.Millisecond, 600 * time.Millisecond })(2 * time.Minute)
	if len(v.picture) == 0 {
		t.Errorf("after two minutes it has fetched %d kB, shown nothing, and says %v", v.Stats().FromPeers/1000, v.reason)
	}
}

// Drift parts its bounds by a segment in 88 minutes.
func TestAViewerThatLosesOnlyItsTrackerKeepsThePicture(t *testing.T) {
	t.Parallel()
	v := newViewer(t, ann, bob, cat, dan)
	v.show.Format.Ladder = []int{8}
	v.join(100).run(20 * time.Second)
	v.noTracker = true
	for minutes := 1; minutes <= 100; minutes++ {
		v.wipe()
		if v.run(time.Minute); v.reason == status.ClockUnsure {
			t.Fatalf("after %d minutes it shows nothing, though every block comes on time", minutes)
		}
	}
}

func TestAViewerPlaysOnTimeWhereverInItsTrackersBoundsTheTruthLies(t *testing.T) {
	t.Parallel()
	const spread = 900 * time.Millisecond
	for _, behind := range []time.Duration{0, spread} {
		v := newViewer(t, ann, bob, cat, dan)
		v.Hear = func(f script.Sent) {
			if m, ok := f.Message().(*wire.Hello); ok {
				v.Say(f.To, &wire.Introduction{
					Nonce: m.Nonce, Time: v.originTime() - behind, Spread: spread, ComeBack: v.comeBack, Newest: v.live().Mark(), Contacts: v.contacts(),
				})
			} else {
				v.answer(f)
			}
		}
		v.join(10).run(30 * time.Second)
		v.wantUnbroken()
	}
}
