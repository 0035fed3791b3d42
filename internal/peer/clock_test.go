package peer_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"layermesh/internal/lab/script"
	"layermesh/internal/mesh"
	"layermesh/internal/wire"
)

// answerSlowly lets time pass until the tracker has answered a Hello that took so
// long to reach it, and so long to be answered. It answers nothing else meanwhile.
func (v *viewer) answerSlowly(there, back time.Duration) {
	v.noTracker = true
	hellos := func() []*wire.Hello { return script.Heard[*wire.Hello](v.Scene, mesh.Tracker(0)) }
	n := len(hellos())
	for len(hellos()) == n {
		v.run(10 * time.Millisecond)
	}
	v.run(there + back)
	v.Say(mesh.Tracker(0), &wire.Introduction{Nonce: hellos()[n].Nonce, Time: v.originTime() - back, ComeBack: v.comeBack, Contacts: v.contacts()})
}

func TestANewcomerPlaysOnlyOnceItKnowsTheTimeWellEnough(t *testing.T) {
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

func TestAViewerWhoseEveryAnswerIsSlowPlaysButNotEarly(t *testing.T) {
	for _, back := range []time.Duration{0, 900 * time.Millisecond} {
		v := newViewer(t, ann, bob).join(10)
		for range 4 {
			v.answerSlowly(1800*time.Millisecond-back, back)
		}
		v.run(15 * time.Second)
		v.wantUnbroken()
	}
}

func TestAnswersThatQueueOnTheWayBackDoNotMakeAViewerPlayLate(t *testing.T) {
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
	v := watching(t, ann, bob)
	v.run(4 * time.Minute)
	v.skew, v.deceived = -2*time.Second, true // as if it had slept
	v.answerSlowly(0, 1300*time.Millisecond)
	v.noTracker, v.deceived = false, false
	v.run(20 * time.Second)
	v.wantLately("333")
}

func TestOneLuckyAnswerDoesNotKeepAViewerOnALongPathWaiting(t *testing.T) {
	v := newViewer(t, ann, bob).join(10)
	for _, leg := range []time.Duration{500, 600, 600, 600, 600} {
		v.answerSlowly(leg*time.Millisecond, leg*time.Millisecond)
	}
	v.run(15 * time.Second)
	v.wantUnbroken()
}

func TestAViewerOnAPathLongerThanASegmentSoonPlaysAndOnTime(t *testing.T) {
	const ms = time.Millisecond
	type leg struct{ least, most time.Duration }
	for name, c := range map[string]struct {
		segment     time.Duration
		there, back leg
	}{
		"steady":                    {1000 * ms, leg{1200 * ms, 1200 * ms}, leg{1200 * ms, 1200 * ms}},
		"steady, of three segments": {250 * ms, leg{400 * ms, 400 * ms}, leg{400 * ms, 400 * ms}},
		"jittery":                   {1000 * ms, leg{500 * ms, 750 * ms}, leg{500 * ms, 750 * ms}},
		"very jittery":              {250 * ms, leg{150 * ms, 300 * ms}, leg{150 * ms, 300 * ms}},
		"a queue on the way there":  {1000 * ms, leg{1300 * ms, 1900 * ms}, leg{20 * ms, 20 * ms}},
		"a queue on the way back":   {1000 * ms, leg{20 * ms, 20 * ms}, leg{1300 * ms, 1900 * ms}},
		"a long way back":           {1000 * ms, leg{}, leg{1800 * ms, 1800 * ms}},
	} {
		for seed := range uint64(3) {
			t.Run(fmt.Sprint(name, ", ", seed), func(t *testing.T) {
				rng := rand.New(rand.NewPCG(seed, 0))
				draw := func(l leg) time.Duration { return l.least + time.Duration(rng.Int64N(int64(l.most-l.least+1))) }
				v := newViewer(t, ann, bob)
				v.show.Format.Segment, v.show.Format.Delay = c.segment, 8*c.segment
				run := v.join(10).farFromTracker(func() (there, back time.Duration) { return draw(c.there), draw(c.back) })
				if run(16 * time.Second); len(v.picture) == 0 {
					t.Errorf("it has no picture, and was told %v", v.states)
				}
				run(30 * time.Second)
				v.wantUnbroken()
			})
		}
	}
}

func TestAViewerOnAnEvenPathOfAnyLengthPlaysOnTimeOrIsToldToWait(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		segment, least, most time.Duration // the last two are of each way
		plays                bool
	}{
		{250 * ms, 350 * ms, 450 * ms, true},
		{1000 * ms, 1000 * ms, 1500 * ms, true},
		{1000 * ms, 2100 * ms, 2150 * ms, true},
		{1000 * ms, 3000 * ms, 3500 * ms, true},
		{1000 * ms, 20_000 * ms, 20_000 * ms, false},
	} {
		for seed := range uint64(3) {
			t.Run(fmt.Sprint(c.least, " to ", c.most, ", ", seed), func(t *testing.T) {
				rng := rand.New(rand.NewPCG(seed, 0))
				draw := func() time.Duration { return c.least + time.Duration(rng.Int64N(int64(c.most-c.least+1))) }
				v := newViewer(t, ann, bob)
				v.show.Format.Segment, v.show.Format.Delay = c.segment, 8*c.segment
				run := v.join(10).farFromTracker(func() (there, back time.Duration) { return draw(), draw() })
				if run(10 * time.Second); len(v.picture) == 0 {
					v.wantState(mesh.Queued)
				}
				if run(50 * time.Second); c.plays {
					v.wantLately("3333333333")
				} else {
					v.wantState(mesh.Queued)
				}
			})
		}
	}
}

// While a spell lasts, nothing tells it from a path that is 1.25 s long each way.
func TestAPassingSpellOfSlowAnswersMisleadsAViewerOnlyIfLongAndNotForLongAfter(t *testing.T) {
	for spell, misled := range map[time.Duration]time.Duration{12 * time.Second: 0, 2 * time.Minute: 150 * time.Second} {
		v := newViewer(t, ann, bob, cat, dan)
		v.comeBack = 15 * time.Minute
		ends := v.Now + spell
		run := v.join(10).farFromTracker(func() (there, back time.Duration) {
			if v.Now < ends {
				return 2500 * time.Millisecond, 0
			}
			return 0, 0
		})
		v.deceived = true
		run(misled)
		v.deceived = false
		run(30 * time.Second)
		v.wantLately("333")
		if n := len(script.Heard[*wire.Hello](v.Scene, mesh.Tracker(0))); n > 40 {
			t.Errorf("it said Hello %d times, for a spell of %v", n, spell)
		}
	}
}

func TestAQueueThatHoldsUpManifestsTooDoesNotMakeAViewerPlayLate(t *testing.T) {
	v := newViewer(t, ann, bob)
	v.Now += time.Minute
	answers := 0
	run := v.join(10).farFromTracker(func() (there, back time.Duration) {
		answers++
		return 0, 1300*time.Millisecond + time.Duration(answers%3)*200*time.Millisecond
	})
	for range 200 {
		v.offAir = v.Now - 2*time.Second // so that parents have nothing newer
		run(200 * time.Millisecond)
	}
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
