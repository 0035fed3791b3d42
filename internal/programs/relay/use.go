package relay

import (
	"time"

	"layermesh/internal/core/mesh"
)

// idleAfter is how many bases may come while a child takes less than one. It is half of the
// usual delay, so a viewer that is so far behind is about to lose its picture anyway.
const idleAfter = 4

// A child that has acknowledged nothing for deafAfter has given up its socket, if it is there at all.
const deafAfter = 2 * time.Second

// use says whether a child is using its place. Asking for one costs a stranger nothing, so only
// bytes that have left count. Its time is the number of bases that the relay has had to give,
// which stands still in a pause.
type use struct {
	sent, left, counted int
	since               int  // when it was given its place, or last took a base's worth
	taking              bool // it has done that, and is not idle

	measured int     // what had left, at the last measure
	gain     float64 // what left before that one, less the base for that time
	losing   bool    // over the last two, it got less than the base

	sound  bool   // it had the last base to fall due, and was not outrun on that or a later one
	outrun uint32 // the last base that it went without while another kept up, so that its own link may be to blame

	flowed mesh.Time // when something last left for it, or nothing was waiting to
	deaf   mesh.Time // when that was last over deafAfter ago
	helped mesh.Time // when it last said that other parents feed it too
}

// begin notes that the child has been given a place.
func (u *use) begin(bases int) { u.since, u.taking, u.losing, u.sound = bases, false, false, false }

// review takes the length of the latest base, and what has yet to leave for the child.
func (u *use) review(now mesh.Time, bases, baseLen, backlog int) (idle bool) {
	if backlog == 0 || u.sent-backlog > u.left {
		u.flowed = now
	} else if now-u.flowed > deafAfter {
		u.deaf = now
	}
	if u.left = max(u.left, u.sent-backlog); u.left-u.counted >= max(baseLen, 1) {
		u.counted, u.since, u.taking = u.left, bases, true
	}
	idle = bases-u.since > idleAfter
	u.taking = u.taking && !idle
	return idle
}

// measure takes how many bytes the base has come to since it was last called, and whether the child has had time to begin.
func (u *use) measure(base float64, begun bool) {
	gain := float64(u.left-u.measured) - base
	u.measured, u.gain, u.losing = u.left, gain, begun && gain+u.gain < 0
}
