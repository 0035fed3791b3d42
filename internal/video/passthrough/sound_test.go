package passthrough

import (
	"testing"

	"layermesh/internal/lab/known"
)

// In MPEG-TS, the headers of HE-AAC are just those of AAC-LC at half the rate.
func TestALadderWhoseOnlySoundIsHEAACGoesOut(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "feed-236", `HE-AAC`) {
		return
	}
	if b := pass(t, Config{Input: recipe{video: "-g 50", sound: "-ar 24000", hls: "-hls_time 2"}.make(t)}); b.err != nil || len(b.segments) < 6 {
		t.Errorf("%d segments went out: %v", len(b.segments), b.err)
	}
}
