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

func TestWhenTheFeedStopsTheViewerIsToldAndNothingIsSkipped(t *testing.T) {
	for name, befall := range map[string]func(*viewer){
		"the encoder alone":       func(*viewer) {},
		"with origin and tracker": func(v *viewer) { v.noTracker = true },
		"with every parent":       func(v *viewer) { v.parent(ann).gone, v.parent(bob).gone = true, true },
		"with all but one parent": func(v *viewer) { v.noTracker, v.parent(ann).gone = true, true },
	} {
		t.Run(name, func(t *testing.T) {
			v := watching(t, ann, bob)
			v.offAir, v.states = v.Now, nil
			befall(v)
			v.run(2 * time.Minute)
			want := status.Paused
			if v.noTracker { // nothing tells this from a broadcast that goes on without it and its parents
				want = status.NoSignal
			}
			if v.wantReason(want); len(v.states) != 1 {
				t.Errorf("the viewer was told %v", v.states)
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

func TestWhenTheFeedStopsAViewerWithNoTrackerIsToldByAnyParentThatIsLeft(t *testing.T) {
	for _, annGone := range []bool{false, true} {
		v := watching(t, ann, bob)
		v.offAir, v.noTracker, v.states, v.parent(ann).gone = v.Now, true, nil, annGone
		v.run(3 * time.Second)
		if v.giveNotice(2*time.Minute, v.live().Mark()); !slices.Equal(v.states, []mesh.State{mesh.OffAir}) || v.last != v.live().Seq {
			t.Errorf("the last segment was %d, but it played up to %d, and was told %v", v.live().Seq, v.last, v.states)
		}
	}
}

func TestAViewerWhoseParentsAreAsCutOffAsItIsGoesOnReportingSkips(t *testing.T) {
	v := watching(t, ann, bob, cat, dan)
	v.strand()
	v.wantEverySkipOnTime(2 * time.Minute)
	if v.wantState(mesh.Queued); slices.Contains(v.states, mesh.OffAir) {
		t.Errorf("it was told %v", v.states)
	}
}

func TestAViewerThatIsLeftOutWhenTheBroadcastReturnsIsToldToWait(t *testing.T) {
	for _, noTracker := range []bool{false, true} {
		v := watching(t, ann, bob)
		v.strand()
		v.offAir, v.noTracker = v.Now, noTracker
		v.run(15 * time.Second)
		v.offAir, v.noTracker = 0, false
		v.run(v.show.Format.Delay)
		v.wantReason(status.NotReceiving)
		v.wantEverySkipOnTime(10 * time.Second)
	}
}
