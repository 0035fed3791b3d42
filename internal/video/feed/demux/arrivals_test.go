package demux

import (
	"testing"
	"time"

	"layermesh/internal/lab/bubble"
	"layermesh/internal/video/media"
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
			a.Note(at(n), 0)
		}
		for n := range time.Duration(125) {
			if m, _, _ := a.Take(at(n)); m.Made.Sub(began) != n*step {
				t.Fatalf("the picture of %v is dated %v", n*step, m.Made.Sub(began))
			}
		}
	})
}

func TestTwoReadersOfOneStreamShareAClockThroughItsJumps(t *testing.T) {
	read := func(content byte, from, to, jump int64) media.Moment {
		var a Arrivals
		var at int64
		for n := from; n < to; n++ {
			at = n * timed.Second / 25
			own := at - min(n/jump, 1)*timed.Second
			a.Note(own, at-own)
			a.Digest([]byte{content, byte(n)})
		}
		m, _, _ := a.Take(at)
		return m
	}
	for other, want := range map[media.Moment]bool{read(1, 60, 300, 999): true, read(2, 60, 300, 999): false, read(1, 60, 300, 210): true} {
		if d, shared := other.After(read(1, 0, 200, 999)); shared != want || shared && d != 4*time.Second {
			t.Errorf("the clock %q is shared: %t, and %v later", other.Clock, shared, d)
		}
	}
}

// The clock jumps twice, and only the second time has the sender been away. A stall with no jump loses nothing.
func TestASenderThatBeginsAgainHasLostTheTimeThatItWasAway(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var a Arrivals
		for n := range int64(100) {
			time.Sleep(40*time.Millisecond + map[int64]time.Duration{20: time.Second, 80: 2 * time.Second}[n])
			a.Note(n%40*timed.Second/25, n/40*40*timed.Second/25)
		}
		for n := range int64(100) {
			if a.Take(n * timed.Second / 25); a.Outage() != time.Duration(n/80)*2*time.Second {
				t.Fatalf("by picture %d it has been away for %v", n, a.Outage())
			}
		}
	})
}
