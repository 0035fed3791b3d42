package peer_test

// Bugs of the time that are still open.

import (
	"strings"
	"testing"
	"time"

	"layermesh/internal/lab/known"
)

func TestAViewerThatWaitsForACrowdedTrackerKeepsItsPictureOnAGuessedClock(t *testing.T) {
	if t.Parallel(); known.Bug(t, "lim-16", `it skipped`) {
		return
	}
	v := inLargeAudience(t)
	v.restartAhead(0)
	v.noTracker = true
	if v.lagging(time.Second, time.Minute); strings.Contains(string(v.picture), "0") {
		t.Errorf("it skipped: %q", v.picture)
	}
}
