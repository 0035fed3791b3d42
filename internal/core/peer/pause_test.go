package peer_test

// A pause in the broadcast must be told from a broadcast that goes on without the viewer.

import (
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/status"
	"layermesh/internal/core/stream"
)

// strand leaves the parents alive and prompt, but with nothing newer than they have.
func (v *viewer) strand() {
	last := v.live().Seq
	for _, q := range v.parents {
		q.holds = func(seg stream.Segment) stream.Set {
			if seg.Seq > last {
				return 0
			}
			return everything
		}
	}
}

// wantEverySkipOnTime lets time pass, and checks that each segment is reported by when it is due.
func (v *viewer) wantEverySkipOnTime(d time.Duration) {
	v.T.Helper()
	for end := v.Now + d; v.Now < end; {
		v.run(200 * time.Millisecond)
		if late := v.originTime() - v.show.Segment(v.last+1).Due; late > 0 {
			v.T.Fatalf("nothing was said of segment %d, %v after it was due; the viewer was told %v", v.last+1, late, v.states)
		}
	}
}

// cutOffParents leaves the parents alive, but with no promise to pass on.
func (v *viewer) cutOffParents() {
	for _, q := range v.parents {
		q.cutOff = true
	}
}

func TestWhenTheFeedStopsTheViewerIsToldAndNothingIsSkipped(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		befall func(*viewer)
		want   status.Reason
	}{
		"the encoder alone":         {func(*viewer) {}, status.Paused},
		"with the tracker":          {func(v *viewer) { v.noTracker = true }, status.Paused},
		"and all but one parent":    {func(v *viewer) { v.noTracker, v.parent(ann).gone = true, true }, status.Paused},
		"with every parent":         {func(v *viewer) { v.parent(ann).gone, v.parent(bob).gone = true, true }, status.Paused},
		"and its parents hear none": {(*viewer).cutOffParents, status.Paused},
		// A dead origin promises nothing, and nothing tells that from a broadcast that goes on without the viewer.
		"with the origin":         {func(v *viewer) { v.paused = false }, status.NoSignal},
		"with origin and tracker": {func(v *viewer) { v.paused, v.noTracker = false, true }, status.NoSignal},
	} {
		t.Run(name, func(t *testing.T) {
			v := watching(t, ann, bob)
			v.pause()
			v.states = nil
			c.befall(v)
			v.run(2 * time.Minute)
			if v.wantReason(c.want); len(v.states) != 1 || (len(v.missed) == 0) != (c.want == status.Paused) {
				t.Errorf("the viewer was told %v, and missed %d deadlines", v.states, len(v.missed))
			}
			played := v.picture
			if v.parent(ann).gone { // and took with it blocks that were yet to be fetched
				played = played[:len(played)-2]
			}
			if slices.Contains(played, '0') || v.last != v.live().Seq {
				t.Errorf("the last segment was %d, but it played %q, up to %d", v.live().Seq, v.picture, v.last)
			}
		})
	}
}

func TestAPauseOfAnyLengthCostsNoSkipAndNoDeadline(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{3 * time.Second, 8 * time.Second, 20 * time.Second} {
		for pause := time.Second; pause < 16*time.Second; pause += time.Second {
			v := newViewer(t, ann, bob, cat, dan)
			v.show.Format.Delay = delay
			v.join(10).run(30 * time.Second)
			v.pause()
			v.run(pause)
			v.resume()
			v.run(delay + 5*time.Second)
			if v.wantUnbroken(); len(v.missed) > 0 || slices.Contains(v.states, mesh.Queued) || v.reason != status.Playing {
				t.Errorf("with a delay of %v and a pause of %v it was told %v, and missed %v", delay, pause, v.states, v.missed)
			}
		}
	}
}

func TestAViewerWhoseParentsAreAsCutOffAsItIsGoesOnReportingSkips(t *testing.T) {
	t.Parallel()
	v := watching(t, ann, bob, cat, dan)
	v.strand()
	v.wantEverySkipOnTime(2 * time.Minute)
	if v.wantState(mesh.Queued); slices.Contains(v.states, mesh.OffAir) {
		t.Errorf("it was told %v", v.states)
	}
}

func TestAViewerThatIsLeftOutWhenTheBroadcastReturnsIsToldToWait(t *testing.T) {
	t.Parallel()
	for _, noTracker := range []bool{false, true} {
		v := watching(t, ann, bob)
		v.strand()
		v.pause()
		v.noTracker = noTracker
		v.run(15 * time.Second)
		v.resume()
		v.noTracker = false
		v.run(v.show.Format.Delay)
		v.wantReason(status.NotReceiving)
		v.wantEverySkipOnTime(10 * time.Second)
	}
}
