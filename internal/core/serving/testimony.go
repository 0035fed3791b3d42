package serving

import (
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
)

const (
	// promptDelay is the most that a slice waits in an uplink that is not overfull: twice what a pacer keeps there.
	promptDelay = 50 * time.Millisecond
	// longestTrip is the longest that a round trip takes on a clear line.
	longestTrip = 700 * time.Millisecond
	// The odd slice gets through any flood, and the odd one is lost on any line. So a prompt receipt earns
	// one credit, up to mostCredit, a late one costs lateCost, and it takes steadyCredit to be believed.
	steadyCredit = 3
	mostCredit   = 4
	lateCost     = 2
)

// Testimony is what one child's receipts say of the way to it.
type Testimony struct {
	Sent    mesh.Time     // when the slice in its last receipt was sent, or 0
	Delay   time.Duration // how late that was
	Awaited mesh.Time     // when it was first sent a slice after that receipt, or 0
	credit  int

	LostTime mesh.Time // when it last said that this node's clock had lost time against its own, or 0
}

// Late reports whether its last receipt told of a queue.
func (t Testimony) Late() bool { return t.Delay > promptDelay }

// Overdue reports whether a slice had been without a receipt for over a round trip, at some time.
func (t Testimony) Overdue(at mesh.Time) bool { return t.Awaited != 0 && at-t.Awaited > longestTrip }

// Steady reports whether its receipts have been telling of none.
func (t Testimony) Steady() bool { return t.credit >= steadyCredit }

// note takes a receipt, unless it tells of more delay than there has been time for.
func (t *Testimony) note(now mesh.Time, r wire.Receipt) {
	age := wire.StampAt(now).Since(r.Sent)
	if age < 0 || r.Delay > age+promptDelay {
		return
	}
	if t.Sent, t.Delay, t.Awaited = now-age, r.Delay, 0; t.Late() {
		t.credit = max(t.credit-lateCost, 0)
	} else {
		t.credit = min(t.credit+1, mostCredit)
	}
}
