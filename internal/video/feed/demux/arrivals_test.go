package demux

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"layermesh/internal/lab/bubble"
	"layermesh/internal/lab/known"
	"layermesh/internal/video/media"
	"layermesh/internal/video/playlist"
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

const slateAt, slateEnds = 10, 90

// readSlate returns the moments of a playlist in which a slate is shown again and again, for an encoder that joins at one segment and loses another.
// Each segment is a second of one picture.
func readSlate(length, from, lost int) (moments [slateEnds]media.Moment) {
	var a Arrivals
	var digests []string
	for n, line := from, int64(0); n < slateEnds; n++ {
		content, own := n, int64(n)*timed.Second
		if n >= slateAt {
			content, own = slateAt+(n-slateAt)%length, int64((n-slateAt)%length)*timed.Second
		}
		if content == slateAt {
			digests = nil
		}
		if n == lost {
			continue
		}
		digests = append(digests[max(len(digests)+1-clockDigests, 0):], fmt.Sprintf("%012x", content))
		a.From(playlist.Segment{Clock: strings.Join(digests, ","), Lost: map[bool]time.Duration{true: time.Second}[n == lost+1]})
		a.Note(own, line-own)
		moments[n], _, _ = a.Take(line)
		line += timed.Second
	}
	return moments
}

func TestNoShowingOfALoopedSlateIsTakenForAnother(t *testing.T) {
	const never = slateEnds
	for _, length := range []int{1, 2, 3, 6, 10, 20} {
		first := readSlate(length, 0, never)
		for name, c := range map[string]struct{ from, lost int }{"before it": {4, never}, "amid it": {60, never}, "after a loss": {4, 60}} {
			standby := readSlate(length, c.from, c.lost)
			for n := 4; n < slateEnds-3; n++ {
				for later := n; later <= n+3; later++ {
					d, shared := standby[later].After(first[n])
					if shared && d != time.Duration(later-n)*time.Second || !shared && name == "before it" {
						t.Fatalf("%s, with a slate of %d s: from %d to %d is %v, and shared is %t", name, length, n, later, d, shared)
					}
				}
			}
		}
	}
}

// Known issue feed-first-slate (feed): A standby that has joined during the first two showings of a looped slate can take over one showing late.

func TestAStandbyThatJoinsASlatesFirstShowingKnowsTheSecond(t *testing.T) {
	if known.Bug(t, "feed-first-slate", `seems to be`) {
		return
	}
	const length, never = 6, slateEnds
	first, standby := readSlate(length, 0, never), readSlate(length, slateAt+3, never)
	if d, shared := standby[slateAt+length].After(first[slateAt+length-1]); shared && d != time.Second {
		t.Errorf("the next segment seems to be %v later", d)
	}
}
