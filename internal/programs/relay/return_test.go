package relay

// What a relay's viewers get of the segments that an encoder hands over again, to an origin that has lost its disk.

import (
	"testing"
	"time"

	"layermesh/internal/core/stream"
)

func (c *crowd) sign(seq uint32) stream.Segment {
	return must(stream.Sign(c.key, "", format, seq, c.now+format.Delay-crowdLag, [][]byte{make([]byte, int(format.Rate(1))), {2}, {3}}))
}

// crash returns a viewer that has been playing, and the segment that the origin had only just signed when it died.
func crash(seed uint64) (*crowd, *watcher, stream.Segment) {
	c := newCrowd(seed, 5, 100)
	g := c.seat(1)[0]
	c.pass(15 * time.Second)
	c.outage = true
	c.pass(time.Second)
	return c, g, c.sign(c.newest.Seq + 1)
}

func wantPlayed(t *testing.T, when any, c *crowd, g *watcher, seg stream.Segment) {
	t.Helper()
	if c.pass(seg.Due + 500*time.Millisecond - c.now); g.pictured != seg.Seq {
		t.Errorf("%v: its last picture was of %d, and not of %d: %v, %v", when, g.pictured, seg.Seq, g.layers, g.said)
	}
}

func TestASegmentThatComesBackLateReachesARelaysViewers(t *testing.T) {
	for _, announced := range []bool{true, false} {
		for left := 800 * time.Millisecond; left < 4*time.Second; left += 150 * time.Millisecond {
			c, g, last := crash(uint64(left))
			if announced {
				c.fetch(last, false)
			}
			c.pass(last.Due - left - c.now)
			c.fetch(last, true)
			wantPlayed(t, []any{announced, left}, c, g, last)
		}
	}
}

// The relay's peer sees the first manifest after the jump, and puts it off until it has played what it awaits.
func TestAJumpInTheNumbersDoesNotCostARelaysViewersTheSegmentBeforeIt(t *testing.T) {
	for _, jump := range []uint32{3, 12, 16, 17, 100} {
		c, g, last := crash(uint64(jump))
		c.fetch(last, false)
		c.pass(2 * time.Second)
		next := c.sign(last.Seq + jump)
		c.fetch(next, false)
		c.pass(time.Second)
		c.fetch(last, true)
		wantPlayed(t, jump, c, g, last)
		c.fetch(next, true)
		wantPlayed(t, jump, c, g, next)
	}
}

// The origin has a new clock, and signs nothing new for some seconds. The viewer has only its relay to ask the time.
func TestANewClockCostsARelaysViewersNothingThatTheyHold(t *testing.T) {
	for away := time.Second; away < 4*time.Second; away += 250 * time.Millisecond {
		c, g, last := crash(uint64(away))
		c.alone = true
		c.pass(away)
		renamed := format
		renamed.Clock++
		last = must(stream.Sign(c.key, "", renamed, last.Seq, last.Due, [][]byte{make([]byte, int(format.Rate(1))), {2}, {3}}))
		c.fetch(last, true)
		c.clock = renamed.Clock
		wantPlayed(t, away, c, g, last)
		lostNothing(t, away, c.viewers)
	}
}
