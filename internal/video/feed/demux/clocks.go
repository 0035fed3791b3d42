package demux

import (
	"time"

	"layermesh/internal/video/timed"
)

// Times here are in ticks.
const (
	// In a feed, sound and the pictures that come with it may differ in their times by up to mostApart more than usual.
	mostApart = 2 * timed.Second
	// After one track's clock has jumped, the other's is waited for until both have run for doubtFor, or for mostDoubted pieces of sound.
	doubtFor, mostDoubted = timed.Second, 1000
)

// clocks keeps a feed's sound with its pictures when the clock of only one of them jumps. Only the order in which the two come can
// tell that from a gap. The sound is held back while it is in doubt, and then given a coding that moves its times.
type clocks struct {
	last, step [2]int64 // of each track
	begun      [2]bool
	latest     Kind
	lead       int64 // of the sound, once moved, over a picture that came just before it
	leap       int64 // by how much more the sound's clock has jumped than theirs, since then
	shift      int64
	doubted    bool
	ran        [2]int64 // each track, in doubt
	held       []heldSound
	own, moved *Coding
}

func abs(n int64) int64 { return max(n, -n) }

func (c *clocks) advance(kind Kind, at int64) {
	step := timed.Since(c.last[kind], at)
	if c.begun[kind] && abs(step) > mostApart {
		c.leap, c.ran = c.leap+(step-c.step[kind])*[]int64{Picture: -1, Sound: 1}[kind], [2]int64{}
	} else if c.begun[kind] {
		c.step[kind], c.ran[kind] = step, c.ran[kind]+step
	}
	c.last[kind], c.begun[kind], c.latest = at, true, kind
}

// picture takes the time at which the next is decoded.
func (c *clocks) picture(at int64, to Sink) {
	if c.advance(Picture, at); c.doubted && c.ran[Picture] > doubtFor+mostApart { // the sound has stopped
		c.release(to)
	}
}

// sound takes the time of the next of it. If that raises a doubt, it first has all before it put.
func (c *clocks) sound(at int64, flush func()) {
	known, beside := c.begun == [2]bool{true, true}, c.begun[Picture] && c.latest == Picture
	c.advance(Sound, at)
	lead := timed.Since(c.last[Picture], at+c.shift)
	switch {
	case !known || c.leap == 0 || abs(lead-c.lead) <= mostApart || abs(lead) <= mostApart:
		if c.leap, c.doubted = 0, false; beside {
			c.lead = lead
		}
	case !c.doubted:
		flush()
		c.doubted, c.ran = true, [2]int64{} // pictures that came in a block may yet be caught up with
	case min(c.ran[Picture], c.ran[Sound]) >= doubtFor:
		if abs(timed.Since(c.leap, lead-c.lead)) > mostApart/2 { // there was a gap too
			c.leap = lead - c.lead
		}
		if c.shift, c.leap, c.doubted = timed.Since(c.leap, c.shift), 0, false; abs(c.shift) < mostApart/2 { // they agree again
			c.shift = 0
		}
	}
}

func (c *clocks) put(coding *Coding, data []byte, to Sink) {
	if c.held = append(c.held, heldSound{coding, data}); !c.doubted || len(c.held) > mostDoubted {
		c.release(to)
	}
}

func (c *clocks) release(to Sink) {
	start := time.Duration(c.shift/(timed.Second/1000)) * time.Millisecond
	for _, s := range c.held {
		if s.coding != c.own || s.coding.Start+start != c.moved.Start {
			c.own, c.moved = s.coding, new(*s.coding)
			c.moved.Start, c.moved.Rough = s.coding.Start+start, start != 0
		}
		to.Put(Sound, c.moved, s.data)
	}
	c.held = nil
}

type heldSound struct {
	coding *Coding
	data   []byte
}
