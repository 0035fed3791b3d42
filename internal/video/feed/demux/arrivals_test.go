package demux

import (
	"testing"
	"time"

	"layermesh/internal/lab/bubble"
	"layermesh/internal/video/timed"
)

// The line stalls for 3 s, and meanwhile the feed's clock wraps, and then jumps.
func TestABacklogKeepsItsAge(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const step = 40 * time.Millisecond
		var a Arrivals
		began := time.Now()
		at := func(n time.Duration) int64 { return (timed.Wrap + int64(n-50+n/110*9000)*timed.Second/25) % timed.Wrap }
		for n := range time.Duration(125) {
			if time.Sleep(time.Until(began) + n*step); n == 25 {
				time.Sleep(3 * time.Second)
			}
			a.Note(at(n))
		}
		for n := range time.Duration(125) {
			if m, _, _ := a.Take(at(n)); m.Made.Sub(began) != n*step {
				t.Fatalf("the picture of %v is dated %v", n*step, m.Made.Sub(began))
			}
		}
	})
}
