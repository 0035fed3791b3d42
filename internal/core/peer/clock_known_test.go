package peer_test

// What a viewer still gets wrong about the time. README.md lists these among the known issues.

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/known"
	"layermesh/internal/lab/script"
)

// lagging lets time pass, in which each segment reaches the viewer's parents so long after it should have been made.
func (v *viewer) lagging(lag, d time.Duration) {
	for end := v.Now + d; v.Now < end; v.run(200 * time.Millisecond) {
		v.offAir = v.originTime() - lag
	}
}

// inLargeAudience returns a viewer that is asked for a Hello every 1,000 s, and is a second from the origin.
func inLargeAudience(t *testing.T) *viewer {
	v := newViewer(t, ann, bob, cat, dan, eve, script.Crowd, script.Crowd+1)
	v.comeBack = 1000 * time.Second
	v.join(10).lagging(time.Second, time.Minute)
	return v
}

func TestNoPictureIsLateAfterASmallStepOfTheOriginsClock(t *testing.T) {
	if known.Bug(t, "time-2", `was played 3[\d.]+ms after it was due`) {
		return
	}
	v := inLargeAudience(t)
	v.skew = -600 * time.Millisecond
	v.lagging(time.Second, time.Minute)
}

func TestAnEncoderThatFallsBehindDoesNotSendTheAudienceToTheTracker(t *testing.T) {
	if known.Bug(t, "time-11", `it said Hello`) {
		return
	}
	v := inLargeAudience(t)
	v.wipe()
	v.lagging(2*time.Second, 30*time.Second)
	v.lagging(time.Second, 30*time.Second)
	if n := len(script.Heard[*wire.Hello](v.Scene, mesh.Tracker(0))); n > 0 {
		t.Errorf("it said Hello %d times", n)
	}
}

func TestANewcomerBehindAStandingQueuePlaysNoMoreThanASegmentEarly(t *testing.T) {
	if known.Bug(t, "time-6", `was played -2\.\d+s after it was due`) {
		return
	}
	v := newViewer(t, ann, bob, cat, dan)
	run := v.join(10).farFromTracker(func() (there, back time.Duration) { return 2500 * time.Millisecond, 0 })
	for range 3000 {
		v.far = 0 // time in a queue is no excuse
		run(10 * time.Millisecond)
	}
}

// An origin that returns signs its encoder's backlog with the due times that it would have had.
func TestSkipsAreOnTimeWhenABacklogEndsAPause(t *testing.T) {
	if known.Bug(t, "time-3", `nothing was said of a deadline`) {
		return
	}
	for into := range 64 {
		v := watching(t, ann, bob)
		v.offAir = v.Now
		v.run(30*time.Second + time.Duration(into)*250*time.Millisecond)
		v.offAir = 0
		for _, q := range v.parents {
			q.gone = true
		}
		due := v.show.Segment(v.show.Live(v.Now + 2*time.Second - v.show.Format.Delay)).Due // over a second away
		if v.runUntil(due + time.Second); v.show.Segment(v.last).Due < due && v.lastMissed() < due {
			t.Errorf("nothing was said of a deadline, a second after it; the viewer was told %v", v.states)
		}
	}
}
