package stream

import (
	"time"

	"layermesh/internal/core/mesh"
)

// Run places a segment among those that have followed on from each other since the last break.
// From any one manifest, a relay can then list the whole run as HLS, just as every other relay does.
type Run struct {
	// Count is how many segments the run has so far, this one included. It is 0 in a place without video.
	Count uint32
	// Vacant counts the numbers so far that have no video: empty places, and those that a jump passed over.
	Vacant uint32
	// Due is when the run's first segment was due.
	Due mesh.Time
	// Long says that its segments last a thousandth more than the format's, as at 59.94 frames a second.
	Long bool
	// Joined counts the segments so far that carried on a group within a run. HLS lists each with the one before it.
	Joined uint32 `json:",omitzero"`
	// Coding is this segment's. Within a run, each has the place in its group after the one before.
	Coding
}

// Contents is what the origin knows of a segment that it is about to sign.
type Contents struct {
	Empty  bool // it has no video
	Long   bool // as in [Run]
	Breaks bool // it comes after a pause, or from another encoder
	Coding Coding
}

// After returns the heading with its Breaks and Run, given the heading that was signed last, or else the zero one.
// Video begins a new run after an empty place, a jump in the numbers, a change of length or of clock, or a group that was cut short too.
func (h Heading) After(last Heading, c Contents) Heading {
	h.Breaks, h.Run = last.Breaks, last.Run
	h.Run.Vacant += h.Seq - last.Seq - 1
	switch {
	case c.Empty:
		h.Run = Run{Vacant: h.Run.Vacant + 1, Due: h.Due, Joined: h.Run.Joined}
	case c.Breaks || last.Run.Count == 0 || h.Seq != last.Seq+1 || c.Long != last.Run.Long || h.Format.Clock != last.Format.Clock,
		c.Coding.Group != last.Run.Group.Next():
		h.Run = Run{Count: 1, Vacant: h.Run.Vacant, Due: h.Due, Long: c.Long, Joined: h.Run.Joined, Coding: c.Coding}
		if last.Seq > 0 {
			h.Breaks++
		}
	default:
		h.Run.Count, h.Run.Coding = h.Run.Count+1, c.Coding
		if c.Coding.Group.Place > 0 {
			h.Run.Joined++
		}
	}
	return h
}

// Jumped returns the first number of the segment's run if that began with a jump in the numbers, or else 0. An origin that has lost count of
// its breaks takes every number so far for one, so the count is then the run's first number, which it never is otherwise.
func (h Heading) Jumped() uint32 {
	if h.Run.Count == 0 || h.Breaks != h.Seq-h.Run.Count+1 {
		return 0
	}
	return h.Breaks
}

// Length returns how long the segment's video lasts.
func (h Heading) Length() time.Duration {
	if h.Run.Long {
		return h.Format.Segment + h.Format.Segment/1000
	}
	return h.Format.Segment
}
