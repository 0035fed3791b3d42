package peer_test

// Trackers that disagree about the time.

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/status"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

// trackersOff has each tracker's time be wrong by what a function returns, or the tracker not answer at all.
func (v *viewer) trackersOff(by func(tracker mesh.Addr) (off time.Duration, alive bool)) {
	v.Hear = func(f script.Sent) {
		if m, ok := f.Message().(*wire.Hello); !ok {
			v.answer(f)
		} else if off, alive := by(f.To); alive {
			v.Say(f.To, &wire.Introduction{Nonce: m.Nonce, Time: v.originTime() + off, ComeBack: v.comeBack, Newest: v.live().Mark(), Contacts: v.contacts()})
		}
	}
}

// The viewer fails the test if it plays late, or over a segment early.
func TestOneWrongTrackerOfThreeDoesNotMoveAViewersTime(t *testing.T) {
	t.Parallel()
	const ms = time.Millisecond
	for _, off := range []time.Duration{-time.Hour, -5000 * ms, -1500 * ms, -400 * ms, 900 * ms, 2000 * ms, 20_000 * ms, time.Hour} {
		for _, from := range []time.Duration{0, 25 * time.Second} {
			for wrong := range 3 {
				t.Run(fmt.Sprint(wrong, " is ", off, " off from ", from), func(t *testing.T) {
					v := newViewer(t, ann, bob, cat, dan)
					v.trackers, v.comeBack = 3, 10*time.Second
					since := v.Now + from
					v.trackersOff(func(tracker mesh.Addr) (time.Duration, bool) {
						if tracker == mesh.Tracker(wrong) && v.Now >= since {
							return off, true
						}
						return 0, true
					})
					v.join(10).run(2 * time.Minute)
					if v.wantUnbroken(); len(v.picture) < 110 || len(v.missed) > 0 || slices.Contains(v.states, mesh.Queued) {
						t.Errorf("it played %q, and was told %v", v.picture, v.states)
					}
				})
			}
		}
	}
}

// Each wait for the processor makes it ask, and the wrong tracker's answer is never the same.
func TestATrackerWhoseClockRacesDoesNotMoveTheTimeOfAViewerThatIsOftenKeptWaiting(t *testing.T) {
	t.Parallel()
	v := newViewer(t, ann, bob, cat, dan)
	v.trackers, v.comeBack, v.slept = 3, 10*time.Second, func() time.Duration { return 0 }
	v.trackersOff(func(tracker mesh.Addr) (time.Duration, bool) {
		if tracker == mesh.Tracker(0) {
			return time.Minute + v.Now - script.Start, true
		}
		return 0, true
	})
	v.join(10).run(time.Minute)
	for range 12 {
		v.Now += 1100 * time.Millisecond
		v.run(4 * time.Second)
		v.wantLately("333")
	}
	if slices.Contains(v.states, mesh.Queued) {
		t.Errorf("it was told %v", v.states)
	}
}

func TestAViewerWhoseTwoTrackersAreFarApartSaysThatItIsUnsureOfTheTime(t *testing.T) {
	t.Parallel()
	v := newViewer(t, ann, bob, cat, dan)
	v.trackers, v.comeBack = 2, 10*time.Second
	v.trackersOff(func(mesh.Addr) (time.Duration, bool) { return 0, true })
	v.join(10).run(30 * time.Second)
	v.trackersOff(func(tracker mesh.Addr) (time.Duration, bool) {
		return time.Duration(tracker-mesh.FirstTracker) * time.Minute, true
	})
	v.run(time.Minute)
	v.wantReason(status.ClockUnsure)
	v.Hear = v.answer
	v.run(time.Minute)
	v.wantLately("333")
}

func TestTrackersThatHaveDiedDoNotOutvoteTheOneThatLives(t *testing.T) {
	t.Parallel()
	for name, befall := range map[string]func(*viewer){
		"its clock is put forward": func(v *viewer) { v.Machine = steppedClock{v.Peer, 2 * time.Second} },
		"hours pass":               func(v *viewer) { v.Now += 6 * time.Hour },
	} {
		for lives := range 3 {
			t.Run(fmt.Sprint(name, ", and ", lives, " lives"), func(t *testing.T) {
				v := newViewer(t, ann, bob, cat, dan)
				v.trackers, v.comeBack = 3, time.Minute
				v.join(10).run(20 * time.Second)
				v.trackersOff(func(tracker mesh.Addr) (time.Duration, bool) { return 0, tracker == mesh.Tracker(lives) })
				befall(v)
				v.deceived = true
				v.run(30 * time.Second)
				v.deceived, v.picture, v.missed = false, nil, nil
				v.run(time.Minute)
				v.wantUnbroken()
			})
		}
	}
}

func TestAViewerWhoseClockIsPutForwardKeepsItsPictureWithSeveralTrackers(t *testing.T) {
	t.Parallel()
	for trackers := 2; trackers <= 5; trackers++ {
		v := newViewer(t, ann, bob, cat, dan)
		v.trackers, v.comeBack = trackers, 10*time.Second
		v.join(10).run(time.Minute)
		v.Machine = steppedClock{v.Peer, 5 * time.Second}
		v.run(time.Minute)
		v.wantUnbroken()
	}
}

// A second visit for each newcomer would halve the rate at which a crowd can come in.
func TestANewcomerAsksASecondTrackerHoweverLargeTheAudience(t *testing.T) {
	t.Parallel()
	for _, comeBack := range []time.Duration{20 * time.Second, 5 * time.Minute} {
		v := newViewer(t, ann, bob, cat, dan, eve, script.Crowd, script.Crowd+1)
		v.trackers, v.comeBack = 3, comeBack
		v.join(10).run(10 * time.Second)
		asked := 0
		for i := range v.trackers {
			asked += len(script.Heard[*wire.Hello](v.Scene, mesh.Tracker(i)))
		}
		if asked != 2 {
			t.Errorf("told to come back after %v, it said Hello %d times", comeBack, asked)
		}
	}
}
