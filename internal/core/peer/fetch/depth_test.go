package fetch_test

import (
	"testing"
	"time"
)

// offerAt has ann offer the upper layer of so many more segments, each at some age.
func (v *viewer) offerAt(age float64, segments int) {
	for range segments {
		v.Window.Advance()
		for v.seg = v.show.Segment(v.seg.Seq + 1); v.Clock.Age(v.Now, v.seg.Manifest) > age; {
			v.seg = v.show.Segment(v.seg.Seq + 1)
		}
		v.Window.MoveTo(v.seg.Seq)
		v.Window.Add(v.seg.Manifest, v.Aim)
		v.ageTo(age)
		v.Clock.Observe(v.Now, v.Now, v.Now)
		v.offer(ann, v.seg.Upto(2)&^v.seg.Upto(1))
	}
	v.round()
}

func TestAMeshIsDeepWhileBlocksAreOldWhenFirstOfferedAtAShortDelay(t *testing.T) {
	v := newViewerWithDelay(t, 3*time.Second)
	v.add(ann, trickle, 0)
	for _, step := range []struct {
		seconds float64
		deep    bool
	}{{0.7, false}, {1.2, true}, {0.7, true}, {0.4, false}} {
		if v.offerAt(step.seconds/3, 100); v.Deep() != step.deep {
			t.Errorf("after many offers at %v s, deep is %v", step.seconds, v.Deep())
		}
	}

	long := newViewer(t)
	long.add(ann, trickle, 0)
	if long.offerAt(0.5, 100); long.Deep() {
		t.Error("it is deep at a long delay")
	}
}

func TestAtAShortDelayASlowUpperBlockIsNotAskedForTwice(t *testing.T) {
	for delay, again := range map[time.Duration]bool{3 * time.Second: false, 8 * time.Second: true} {
		v := newViewerWithDelay(t, delay)
		v.add(ann, trickle, 0)
		v.add(bob, trickle, 0)
		last := v.seg.Upto(2) &^ (v.seg.Upto(2) >> 1)
		v.hold(v.seg.Upto(2) &^ last &^ 1)
		v.ageTo(0.76)
		v.offer(ann, last)
		v.round()
		v.offer(bob, last)
		v.wait(350 * ms)
		if got := v.round()[bob] == last; got != again {
			t.Errorf("at a delay of %v, asked again is %v", delay, got)
		}
	}
}
