package peer_test

// Bugs of the time that are still open.

import (
	"strings"
	"testing"
	"time"

	"layermesh/internal/lab/known"
)

// Known issue lim-16 (time): When the origin has had to guess the time, or a single origin moves it forward, each viewer must
// ask a tracker within about 6 s or lose the picture until it has. By calculation, this affects audiences of over about 7,000
// for each tracker.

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
