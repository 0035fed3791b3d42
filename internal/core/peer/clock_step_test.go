package peer_test

// The origin's time is its wall clock as it stood when the program started, so a restart can move it. A
// viewer's own clock can stop (a paused virtual machine) or leap (a browser, when the wall clock is corrected).

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/status"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

// restartAhead has the origin come back at once, on a clock that is so far ahead of its last.
func (v *viewer) restartAhead(step time.Duration) {
	v.skew -= step
	v.show.Format.Clock += 1 << 16
}

// lagging lets time pass, in which each segment reaches the viewer's parents so long after it should have been made.
func (v *viewer) lagging(lag, d time.Duration) {
	for end := v.Now + d; v.Now < end; v.run(200 * time.Millisecond) {
		v.offAir = v.originTime() - lag
	}
}

// inLargeAudience returns a viewer that is asked for a Hello every 1,000 s, and is a second from the origin.
func inLargeAudience(t *testing.T) *viewer {
	v := newViewer(t, ann, bob, cat, dan, eve, script.Crowd, script.Crowd+1)
	v.comeBack, v.show.First = 1000*time.Second, 10_000
	v.join(10).lagging(time.Second, time.Minute)
	return v
}

func (v *viewer) hellos() int { return len(script.Heard[*wire.Hello](v.Scene, mesh.Tracker(0))) }

// stepOrigin has a viewer watch, and then puts the origin's clock forward. Its numbers go on
// with no gap. The tracker asks for a Hello every 1,000 s, as it does of 200,000 viewers.
func stepOrigin(t *testing.T, step time.Duration) *viewer {
	v := newViewer(t, ann, bob, cat, dan, eve, script.Crowd, script.Crowd+1)
	v.comeBack = 1000 * time.Second
	v.join(10).run(30 * time.Second)
	v.wantLately("333")
	v.restartAhead(step)
	v.deceived = true
	v.show.First -= uint32(step / v.show.Format.Segment)
	return v
}

func TestAViewerNoticesAStepOfTheOriginsClock(t *testing.T) {
	t.Parallel()
	for _, step := range []time.Duration{time.Second, 3 * time.Second, 6 * time.Second, time.Minute} {
		t.Run(fmt.Sprint(step), func(t *testing.T) {
			s := stepOrigin(t, step)
			s.run(2 * time.Second) // for a manifest to come, and an answer
			s.deceived = false
			s.run(s.show.Format.Delay)
			s.picture = s.picture[len(s.picture)-1:]
			s.run(time.Minute)
			s.wantUnbroken()
		})
	}
}

func TestAViewerNoticesThatTheOriginsClockHasBeenPutBack(t *testing.T) {
	t.Parallel()
	for _, step := range []time.Duration{time.Second, 2 * time.Second, 6 * time.Second} {
		t.Run(fmt.Sprint(step), func(t *testing.T) {
			v := stepOrigin(t, -step)
			v.run(20 * time.Second)
			v.deceived, v.picture, v.missed = false, v.picture[len(v.picture)-1:], nil
			v.run(time.Minute)
			v.wantUnbroken()
		})
	}
}

func TestNoPictureIsLateAfterASmallStepOfTheOriginsClock(t *testing.T) {
	t.Parallel()
	v := inLargeAudience(t)
	v.restartAhead(600 * time.Millisecond)
	v.lagging(time.Second, time.Minute)
	if strings.Count(string(v.picture), "0") > 1 { // the step may take a segment past due
		t.Errorf("it played %q", v.picture)
	}
}

// A large audience takes a minute or more to answer. Nothing that comes meanwhile shows how far the new clock is ahead.
func TestAViewerPlaysNothingByANewClockUntilATrackerHasGivenItsTime(t *testing.T) {
	t.Parallel()
	const ms = time.Millisecond
	for _, lag := range []time.Duration{1000 * ms, 2500 * ms} { // of an encoder that catches up just then
		for _, step := range []time.Duration{-200 * ms, 0, 400 * ms, 900 * ms, 1800 * ms} {
			t.Run(fmt.Sprint(lag, ", ", step), func(t *testing.T) {
				v := inLargeAudience(t)
				v.lagging(lag, 5*time.Minute)
				old := v.live()
				v.restartAhead(step)
				v.noTracker, v.deceived = true, step != 0 // what the old clock signed is played by it
				for v.last < old.Seq {
					v.lagging(time.Second, 200*ms)
				}
				v.wantUnbroken()
				v.deceived, v.picture = false, nil
				v.lagging(time.Second, time.Minute)
				if v.wantReason(status.ClockUnsure); strings.Trim(string(v.picture), "0") != "" || v.last+1 < v.show.Live(v.originTime()-v.show.Format.Delay)-1 {
					t.Errorf("it played %q", v.picture)
				}
				v.noTracker = false
				v.lagging(time.Second, 35*time.Second)
				v.wipe()
				v.picture = nil
				if v.lagging(time.Second, time.Minute); v.hellos() > 0 {
					t.Errorf("once answered, it said Hello %d more times", v.hellos())
				}
				v.wantUnbroken()
			})
		}
	}
}

func TestAViewerPlaysOnAndIsNotLateWhileItWaitsToHearOfAClockThatHasLostTime(t *testing.T) {
	t.Parallel()
	for _, lost := range []time.Duration{0, 200 * time.Millisecond, 1500 * time.Millisecond} {
		v := inLargeAudience(t)
		v.show.Format.Clock++
		v.skew, v.far, v.noTracker = lost, lost+v.show.Format.Segment/2, true
		v.lagging(time.Second, time.Minute)
		v.noTracker = false
		v.lagging(time.Second, 35*time.Second)
		v.far = 0
		v.lagging(time.Second, time.Minute)
		v.wantUnbroken()
	}
}

func TestANewClockThatIsNamedInAPauseCostsNoPicture(t *testing.T) {
	t.Parallel()
	v := inLargeAudience(t)
	v.pause()
	v.run(20 * time.Second)
	v.restartAhead(600 * time.Millisecond)
	v.run(5 * time.Second)
	v.noTracker = true
	v.resume()
	v.run(30 * time.Second)
	v.wantLately("333")
	v.wantUnbroken()
}

func TestAnotherClockCostsNoPictureIfATrackerAnswersWithinAFewSeconds(t *testing.T) {
	t.Parallel()
	for lag := time.Second; lag < 2*time.Second; lag += 200 * time.Millisecond {
		v := inLargeAudience(t)
		v.restartAhead(0)
		v.noTracker = true
		v.lagging(lag, 3*time.Second)
		v.noTracker = false
		v.lagging(lag, 20*time.Second)
		v.wantUnbroken()
	}
}

// The origin restarts, and then comes back on an empty disk, each time with a backlog. That gives its clock another name, though it has not moved.
func TestABacklogDoesNotMakeTheNextClockSeemAhead(t *testing.T) {
	t.Parallel()
	for _, outage := range []time.Duration{4 * time.Second, 5 * time.Second, 6 * time.Second} {
		t.Run(fmt.Sprint(outage), func(t *testing.T) {
			v := newViewer(t, ann, bob, cat, dan, eve, script.Crowd, script.Crowd+1)
			v.comeBack = 1000 * time.Second
			v.join(10).run(time.Minute)
			for _, emptied := range []bool{false, false, true} {
				v.offAir = v.Now
				v.run(outage)
				if v.offAir = 0; emptied {
					v.restartAhead(0)
				}
				v.run(time.Second)
			}
			v.run(20 * time.Second)
			v.wantUnbroken()
		})
	}
}

// A lone tracker that the new origin cannot reach goes on giving the old time.
func TestATrackerThatIsStillOnTheOldClockIsNotBelieved(t *testing.T) {
	t.Parallel()
	v := newViewer(t, ann, bob, cat, dan)
	v.trackers, v.comeBack = 2, 10*time.Second
	v.join(10).lagging(time.Second, time.Minute)
	v.restartAhead(600 * time.Millisecond)
	v.Hear = func(f script.Sent) {
		if m, ok := f.Message().(*wire.Hello); ok && f.To == mesh.Tracker(1) {
			v.Say(f.To, &wire.Introduction{Nonce: m.Nonce, Time: v.Now, ComeBack: v.comeBack})
		} else {
			v.answer(f)
		}
	}
	v.deceived = true
	v.lagging(time.Second, 3*time.Second) // for a manifest to come, and two answers
	v.deceived, v.picture = false, nil
	v.lagging(time.Second, time.Minute)
	v.wantUnbroken()
}

func TestAViewerNoticesThatItsOwnClockHasStoodStill(t *testing.T) {
	t.Parallel()
	for _, stood := range []time.Duration{200 * time.Millisecond, 600 * time.Millisecond} {
		v := inLargeAudience(t)
		v.wipe()
		v.skew, v.stood, v.deceived = -stood, stood, true
		v.lagging(time.Second, time.Second)
		v.deceived, v.picture = false, nil
		if v.lagging(time.Second, time.Minute); v.hellos() > 2 {
			t.Errorf("after %v it said Hello %d times", stood, v.hellos())
		}
		v.wantUnbroken()
	}
}

func TestAnEncoderThatFallsBehindDoesNotSendTheAudienceToTheTracker(t *testing.T) {
	t.Parallel()
	v := inLargeAudience(t)
	v.wipe()
	v.lagging(2*time.Second, 30*time.Second)
	v.lagging(time.Second, 30*time.Second)
	if v.lagging(0, 30*time.Second); v.hellos() > 0 {
		t.Errorf("it said Hello %d times", v.hellos())
	}
}

func TestAViewerThatKnowsItsTimeToBeWrongPlaysNothingUntilItIsPutRight(t *testing.T) {
	t.Parallel()
	for name, tracker := range map[string]func(*viewer){
		"no tracker answers": func(v *viewer) { v.noTracker = true },
		"the tracker is still on the old clock": func(v *viewer) {
			v.Hear = func(f script.Sent) {
				if m, ok := f.Message().(*wire.Hello); ok {
					v.Say(f.To, &wire.Introduction{Nonce: m.Nonce, Time: v.Now, ComeBack: v.comeBack})
				} else {
					v.answer(f)
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			v := stepOrigin(t, 3*time.Second)
			tracker(v)
			v.run(time.Second)
			v.deceived = false
			v.run(30 * time.Second)
			v.wantReason(status.ClockUnsure)
			v.noTracker, v.Hear = false, v.answer
			v.run(40 * time.Second)
			v.wantLately("333")
		})
	}
}

func TestAnEncoderThatIsAheadOfItsTimetableCostsNoHello(t *testing.T) {
	t.Parallel()
	v := newViewer(t, ann, bob, cat, dan, eve, script.Crowd, script.Crowd+1)
	v.comeBack = 1000 * time.Second
	v.join(10).run(30 * time.Second)
	v.wipe()
	for range 600 {
		v.offAir = v.Now + 900*time.Millisecond // so that parents have each segment that much sooner
		v.run(200 * time.Millisecond)
	}
	if v.wantUnbroken(); v.hellos() > 0 {
		t.Errorf("it said Hello %d times", v.hellos())
	}
}

// steppedClock is a machine whose own clock has been put forward, while everyone else's runs on as before.
// That is what node.Now gives in a browser, and on Windows, when the computer's time is corrected by over a second.
type steppedClock struct {
	mesh.Machine
	by time.Duration
}

func (s steppedClock) NextWake() mesh.Time                   { return s.Machine.NextWake() - s.by }
func (s steppedClock) Wake(now mesh.Time)                    { s.Machine.Wake(now + s.by) }
func (s steppedClock) Connected(now mesh.Time, to mesh.Addr) { s.Machine.Connected(now+s.by, to) }
func (s steppedClock) Closed(now mesh.Time, addr mesh.Addr)  { s.Machine.Closed(now+s.by, addr) }
func (s steppedClock) Receive(now mesh.Time, from mesh.Addr, f mesh.Frame) {
	s.Machine.Receive(now+s.by, from, f)
}

func TestAViewerWhoseClockIsPutForwardKeepsItsPicture(t *testing.T) {
	t.Parallel()
	for _, step := range []time.Duration{1200 * time.Millisecond, 2 * time.Second, 5 * time.Second, 20 * time.Second, time.Hour} {
		t.Run(fmt.Sprint(step), func(t *testing.T) {
			v := newViewer(t, ann, bob, cat, dan)
			v.comeBack = 1000 * time.Second
			v.join(10).run(20 * time.Second)
			v.Machine = steppedClock{v.Peer, step}
			if v.run(10 * time.Minute); len(v.missed) > 0 {
				t.Errorf("it reported %d deadlines as missed", len(v.missed))
			}
			v.wantUnbroken()
			v.wantLately("333")
		})
	}
}

func TestAViewerWhoseClockIsPutForwardGoesOnFetchingThoughNoTrackerAnswers(t *testing.T) {
	t.Parallel()
	v := watching(t, ann, bob, cat, dan)
	v.Machine, v.deceived, v.noTracker = steppedClock{v.Peer, 1200 * time.Millisecond}, true, true
	v.run(5 * time.Second)
	v.picture = nil
	v.run(10 * time.Minute)
	v.wantUnbroken()
	v.wantLately("333")
}
