package peer_test

import (
	"testing"
	"time"
)

// starve keeps a viewer off the processor for so long, from just before a segment is to be handed over. No tracker
// answers it afterwards. It returns how long after that segment was due it was reported, and how much of that was after the wait.
func starve(t *testing.T, lead, d time.Duration) (late, own time.Duration) {
	v := newViewer(t, ann, bob, cat, dan)
	v.slept = func() time.Duration { return time.Hour } // all before it joined
	v.join(10).SetLead(lead)
	v.run(20 * time.Second)
	next := v.show.Segment(v.last + 2)
	v.run(next.Due - v.originTime() - lead - 300*time.Millisecond)
	v.noTracker = true
	v.Now += d
	woken := v.Now
	for v.last < next.Seq {
		v.run(10 * time.Millisecond)
	}
	return v.originTime() - next.Due, v.Now - woken
}

func TestAViewerThatWasOnlyKeptWaitingReportsItsSkipAtOnce(t *testing.T) {
	for name, lead := range map[string]time.Duration{"native": 0, "in a page": 400 * time.Millisecond} {
		if late, own := starve(t, lead, 1400*time.Millisecond); own > 50*time.Millisecond {
			t.Errorf("%s, the report was %v late, and %v of that was its own doing", name, late, own)
		}
	}
}

// A program that does not run can report nothing, so this report is late.
func TestAViewerThatGetsNoProcessorForSecondsReportsItsSkipAsSoonAsItRuns(t *testing.T) {
	if _, own := starve(t, 0, 2*time.Second); own > 50*time.Millisecond {
		t.Errorf("the report came %v after it ran again", own)
	}
}

func TestAStepThatTheDriverTakesForSleepStillCostsNoPicture(t *testing.T) {
	var step time.Duration
	v := newViewer(t, ann, bob, cat, dan)
	v.slept = func() time.Duration { return step }
	v.join(10).run(20 * time.Second)
	step = 20 * time.Second
	v.Machine = steppedClock{v.Peer, step}
	v.run(time.Minute)
	v.wantUnbroken()
}
