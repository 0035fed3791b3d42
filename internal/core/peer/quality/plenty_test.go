package quality_test

import (
	"testing"

	"layermesh/internal/core/peer/quality"
)

func TestANewcomerAmidPlentyKeepsEveryLayerFromItsSecondSegment(t *testing.T) {
	v := arrive(now, quality.Viewer{Room: 25, New: true, Started: true, Watching: true})
	if got, want := v.follow(plenty), "15555555"; got != want {
		t.Errorf("it aims for %s, want %s", got, want)
	}
	if v.New = false; v.follow(plenty)[1] == '5' {
		t.Error("it is no longer new, and keeps layers that it has not begun")
	}
}
