package fetch_test

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

// lowestUpper is the first block above the base.
const lowestUpper = first << blocks

// newTrustingViewer returns a viewer three seconds behind live, with one parent that is worth one open request, and has sent so many blocks.
func newTrustingViewer(t *testing.T, parent mesh.Addr, delivered int) *viewer {
	v := newViewerWithDelay(t, 3*time.Second)
	v.Ease = 1
	v.add(parent, trickle, 5)
	for q := v.Parents.At(v.Parents.Index(parent)); q.Delivered() < delivered; {
		q.Deliver()
	}
	return v
}

func TestARequestSaysThatItCanWaitOnlyIfNothingDependsOnItSoon(t *testing.T) {
	for _, c := range []struct {
		why       string
		parent    mesh.Addr
		delivered int
		block     stream.Set
		age, ease float64
		want      time.Duration
	}{
		{"a young block", ann, 16, lowestUpper, 0.05, 1, 1600 * ms},
		{"an older one", ann, 16, lowestUpper, 0.45, 1, 600 * ms},
		{"an old one", ann, 16, lowestUpper, 0.6, 1, 0},
		{"the base", ann, 16, first, 0.05, 1, 0},
		{"with too little of the base in hand", ann, 16, lowestUpper, 0.05, 0.9, 0},
		{"of a parent that has sent little", ann, 15, lowestUpper, 0.05, 1, 0},
		{"of the origin", origin, 16, lowestUpper, 0.05, 1, 0},
	} {
		v := newTrustingViewer(t, c.parent, c.delivered)
		v.Ease = c.ease
		v.ageTo(c.age)
		v.offer(c.parent, c.block)
		if asked := v.round()[c.parent]; asked != c.block {
			t.Fatalf("%s: it asked for %b", c.why, asked)
		}
		if got := script.Heard[*wire.Request](v.Scene, c.parent)[0].Patience; (got - c.want).Abs() > 20*ms {
			t.Errorf("%s: the patience is %v, want %v", c.why, got, c.want)
		}
	}
}

func TestAParentHasAsLongAsTheRequestSaid(t *testing.T) {
	v := newTrustingViewer(t, ann, 16)
	v.add(bob, trickle, 1)
	v.offer(ann, lowestUpper)
	v.round()
	v.offer(bob, lowestUpper)
	if v.wait(1500 * ms); v.round()[bob] != 0 {
		t.Error("it gave up on ann too soon")
	}
	if v.wait(500 * ms); v.round()[bob] != lowestUpper {
		t.Error("it still waits for ann")
	}
}

func TestAPatientRequestDoesNotKeepBackABaseThatIsShort(t *testing.T) {
	v := newTrustingViewer(t, ann, 16)
	v.offer(ann, lowestUpper)
	v.round()
	if v.offer(ann, first); v.round()[ann] != 0 {
		t.Error("with the base in hand, it opened a second request")
	}
	if v.Ease = 0.5; v.round()[ann] != first {
		t.Error("the base waits behind the patient request")
	}
}
