package quality_test

import (
	"slices"
	"testing"
	"time"
)

func TestAViewerThatIsHeldDownRisesOnceTheLadderHasComeDown(t *testing.T) {
	v, m := watching(5, 5, 5, 5, 5, 5, 5, 5), plenty
	for i, layers := range []int{all - 1, all, all - 1, all, all - 1, all} {
		m.Layers = layers
		v.Follow(now+time.Duration(i)*time.Second, v.Viewer, m)
	}
	if v.Layers() == all {
		t.Fatal("it is not held down")
	}
	lower := format
	lower.Ladder = slices.Clone(format.Ladder)
	lower.Ladder[all-1] /= 2
	v.window.Reformat(lower)
	if v.Follow(now+10*time.Second, v.Viewer, m); v.Layers() != all {
		t.Errorf("it aims for %d layers", v.Layers())
	}
}
