package relay

// idleAfter is how many bases may come while a child takes less than one. It is half of the
// usual delay, so a viewer that is so far behind is about to lose its picture anyway.
const idleAfter = 4

// use says whether a child is using its place. Asking for one costs a stranger nothing, so only
// bytes that have left count. Its time is the number of bases that the relay has had to give,
// which stands still in a pause.
type use struct {
	sent, counted int
	since         int  // when it was given its place, or last took a base's worth
	taking        bool // it has done that, and is not idle
}

// begin notes that the child has been given a place.
func (u *use) begin(bases int) { u.since, u.taking = bases, false }

// review takes the length of the latest base, and what has yet to leave for the child.
func (u *use) review(bases, baseLen, backlog int) (idle bool) {
	if left := u.sent - backlog; left-u.counted >= max(baseLen, 1) {
		u.counted, u.since, u.taking = left, bases, true
	}
	idle = bases-u.since > idleAfter
	u.taking = u.taking && !idle
	return idle
}
