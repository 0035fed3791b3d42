package peer_test

// What a viewer still gets wrong about the time. README.md lists these among the known issues.

import (
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/lab/known"
)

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

func TestEvenTheFirstSkipIsOnTimeWhenABacklogEndsAPauseJustAsTheViewerIsCutOff(t *testing.T) {
	cutOffJustBeforeABacklog(t, ann, bob)
}

// One lost heartbeat is then just like the start of a cut.
func TestEvenTheFirstSkipIsOnTimeWhenAViewerWithOneParentIsCutOffInAPause(t *testing.T) {
	if !known.Bug(t, "time-3", `nothing was said of a deadline`) {
		cutOffJustBeforeABacklog(t, ann)
	}
}

func TestAViewerStaysOffAirWhileOneOfItsParentsIsHeard(t *testing.T) {
	v := watching(t, ann, bob)
	v.offAir, v.noTracker = v.Now, true
	newest := v.live().Mark()
	v.giveNotice(30*time.Second, newest)
	v.wantState(mesh.OffAir)
	v.states, v.missed, v.parent(bob).gone = nil, nil, true
	if v.giveNotice(30*time.Second, newest); len(v.states) > 0 || len(v.missed) > 0 {
		t.Errorf("it was told %v, and missed %v", v.states, v.missed)
	}
}

func cutOffJustBeforeABacklog(t *testing.T, parents ...mesh.Addr) {
	v := watching(t, parents...)
	v.offAir = v.Now
	v.run(30 * time.Second)
	due := v.show.Segment(v.show.Live(v.Now + 2*time.Second - v.show.Format.Delay)).Due
	v.run(due - 200*time.Millisecond - v.Now)
	v.offAir = 0
	if v.hearNothing(due + time.Second - v.Now); v.lastMissed() < due {
		t.Errorf("nothing was said of a deadline, a second after it; the viewer was told %v", v.states)
	}
}

func TestAViewersStatusDoesNotFlickerWhileTheOriginSignsItsBacklog(t *testing.T) {
	v := watching(t, ann, bob, cat, dan)
	v.offAir, v.noTracker = v.Now, true
	newest := v.live()
	v.giveNotice(30*time.Second, newest.Mark())
	v.wantState(mesh.OffAir)
	v.states = nil
	next := v.show.Segment(newest.Seq + 1)
	v.Give(ann, next, stream.ManifestPiece)
	v.run(20 * time.Millisecond)
	v.Say(ann, v.notice(0, next.Mark()))
	if v.run(20 * time.Millisecond); slices.Contains(v.states, mesh.OffAir) {
		t.Errorf("the viewer was told %v at once", v.states)
	}
}

// Here neither the origin's wall clock nor its encoder's has run on, and too few of its children say so. It keeps its clock's name.
func TestNoPictureIsEarlyAfterAFreezeThatTheOriginCannotSee(t *testing.T) {
	if known.Bug(t, "time-2", `was played -1\.\d+s after it was due`) {
		return
	}
	v := inLargeAudience(t)
	v.skew, v.deceived = time.Second, true
	v.lagging(time.Second, 20*time.Second)
	v.deceived = false
	v.lagging(time.Second, time.Minute)
}

// The clock has not moved, but manifests come sooner, just as if it had.
func TestNoPictureIsEarlyWhenAnEncoderCatchesUpJustAsTheClockIsRenamed(t *testing.T) {
	if known.Bug(t, "time-2", `was played -1\.\d+s after it was due`) {
		return
	}
	v := inLargeAudience(t)
	v.lagging(2500*time.Millisecond, 5*time.Minute)
	v.restartAhead(0)
	v.noTracker = true
	v.lagging(time.Second, 20*time.Second)
}
