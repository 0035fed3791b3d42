package summary

import (
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/wire"
	"layermesh/internal/network/programme"
)

func TestASteadyAudiencePeaksAtItsSizeWhateverTheSegmentsLength(t *testing.T) {
	const crowd, length, period = 30, 140 * s, 7 * s
	for _, segment := range []time.Duration{s / 4, s, 2 * s, 6 * s} {
		m, f := match(1, 0, length), format
		f.Segment = segment
		clerk := NewClerk(t.TempDir(), final, func() Air {
			return Air{Now: m.End, Format: f, Programme: programme.Programme{Matches: []programme.Match{m}, Count: 1}}
		})
		for i := range time.Duration(crowd) {
			for from := i * period / crowd; from+period <= length; from += period {
				clerk.Hear(watched((from+period).Truncate(segment)-from.Truncate(segment), from, from+period))
			}
		}
		if got := must(clerk.Sum(m)); got.Peak != crowd {
			t.Errorf("with segments of %v, the peak is %d", segment, got.Peak)
		}
	}
}

// A minute of the best rendition is 18 MB, and of all three 30 MB.
func TestASummarySaysWhatTheServersSavedOrLost(t *testing.T) {
	for fromOrigin, want := range map[int64][]string{
		4.5e6: {"saved the servers 14 MB", "Bandwidth saved<dd>75%"},
		27e6:  {"the servers sent 9.0 MB more", "Bandwidth saved<dd>−50%"},
	} {
		m := match(1, 0, time.Minute)
		clerk, seen := clerkOf(t.TempDir(), m), watched(time.Minute, 0, time.Minute)
		seen.Bytes[wire.ByOrigin], seen.Bytes[wire.ByViewers] = fromOrigin, 30e6-fromOrigin
		clerk.Hear(seen)
		var page strings.Builder
		must(0, must(clerk.Sum(m)).WritePage(&page, nil))
		for _, words := range want {
			if !strings.Contains(page.String(), words) {
				t.Errorf("with %d bytes from the origin, the page lacks %q", fromOrigin, words)
			}
		}
	}
}
