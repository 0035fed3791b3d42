// Package congestion tells whether a viewer's own link is why things are slow.
//
// An uplink can be so slow that even requests queue in it. It is then choked: every parent seems
// to fail, and looking for others only fills it with handshakes. Yet the base can be had for a
// few hundred bytes a second, if the viewer spends them on nothing else.
//
// The evidence is requests that a parent should have answered by now. Any one neighbour may
// be slow, or slow on purpose, so it takes two in a row. This is the only part that gives such a
// verdict: pacer and downlink estimate the rates of links that still carry blocks.
package congestion

import (
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/parents"
)

const (
	// Delay is how long a message must have queued to count as held up.
	Delay = 500 * time.Millisecond
	// No more than longestTrip of a round trip is put down to distance.
	longestTrip = 500 * time.Millisecond
	// suspectSpell is how long one witness counts. A few handshakes begun while the viewer
	// waited for another would keep the queue full for seconds.
	suspectSpell = 2 * time.Second
	// chokeSpell is about as long as a full queue takes to drain, so that one that is still
	// full is noticed again in time.
	chokeSpell = 4 * time.Second
	// longService is more blocks than a decoy would send to be believed.
	longService = 16
)

// Uplink is told that even the smallest messages are queueing, and reports whether it believes that.
type Uplink interface{ Choked(now mesh.Time) bool }

// Detector is the evidence on one viewer's link.
type Detector struct {
	up Uplink

	witness        mesh.Addr // who was last asked for something small, if that was held up
	suspectedUntil mesh.Time
	chokedUntil    mesh.Time
	jury           []mesh.Addr // the witnesses behind that, who have not been discredited since
	through        mesh.Time   // when the latest message to be answered was sent
	clear          mesh.Time   // and the latest to be answered promptly
	back           mesh.Time   // when the viewer's computer was last held up
}

// New returns a detector with no evidence.
func New(up Uplink) *Detector { return &Detector{up: up} }

// Choked reports whether the viewer should take no children, blame no parent, and
// shake hands only if it is nearly alone.
func (d *Detector) Choked(now mesh.Time) bool { return now < d.chokedUntil }

// Suspected is also true while there is only one witness, which is enough to hold back handshakes.
func (d *Detector) Suspected(now mesh.Time) bool { return d.Choked(now) || now < d.suspectedUntil }

// HasWitness reports whether the last small message to be judged was held up.
func (d *Detector) HasWitness() bool { return d.witness != 0 }

// Away notes that the viewer's computer has been held up until now. No request from before then is evidence of anything.
func (d *Detector) Away(now mesh.Time) { d.back = now }

// Through returns when the latest message that is known to have got out was sent.
func (d *Detector) Through() mesh.Time { return d.through }

// GotOut notes that a message sent at the given time has left the uplink, and so have all before it.
func (d *Detector) GotOut(sent mesh.Time) { d.through = max(d.through, sent) }

// Answered also notes if the answer was prompt, so that none of them can have waited long.
func (d *Detector) Answered(now, sent mesh.Time) {
	if d.GotOut(sent); now-sent < Delay {
		d.clear = max(d.clear, sent)
	}
}

// Overdue reports whether a request for a manifest had not reached a parent long after it should
// have, going by a frame that would have come at the given time but for queues.
func Overdue(q *parents.Parent, asked, frame mesh.Time) bool {
	return frame-asked > min(q.RTT(), longestTrip)+Delay
}

// Blame weighs such a request. If something sent since was answered promptly, the uplink was
// clear, and the parent is discredited instead of being taken as a witness.
func (d *Detector) Blame(now mesh.Time, q *parents.Parent, asked mesh.Time) {
	if asked < d.back {
		return
	}
	if asked <= d.clear {
		q.Discredit(now)
		d.strike(q.Addr())
	}
	if !q.Discredited(now) {
		d.heldUp(now, q.Addr())
	}
}

// TimedOut weighs a request that is overdue. It is a witness too if its parent has served the viewer and lived to get it, and nothing
// sent since has been answered. An uplink that acknowledgements have filled lets some requests through, but none without a wait.
// So for a block, and a parent that has served long, it is enough that nothing has been answered promptly.
func (d *Detector) TimedOut(now mesh.Time, q *parents.Parent, asked mesh.Time, block bool) {
	alone := asked > d.through || asked > d.clear && block && q.Delivered() >= longService
	if alone && asked >= d.back && q.Proven() && !q.Quiet(now) && !q.Discredited(now) && q.Heard() > asked+q.RTT()+Delay/2 {
		d.heldUp(now, q.Addr())
	}
}

func (d *Detector) heldUp(now mesh.Time, witness mesh.Addr) {
	if d.witness == 0 || d.witness == witness {
		d.witness, d.suspectedUntil = witness, now+suspectSpell
		return
	}
	if d.up.Choked(now) {
		d.chokedUntil, d.jury = now+chokeSpell, append(d.jury[:0], d.witness, witness)
	}
	d.witness = 0
}

// strike withdraws all that rested on a discredited witness alone, so that the viewer can look for other parents in time.
func (d *Detector) strike(witness mesh.Addr) {
	if d.jury = slices.DeleteFunc(d.jury, func(a mesh.Addr) bool { return a == witness }); len(d.jury) == 0 {
		d.chokedUntil = 0
	}
	if d.witness == witness {
		d.witness = 0
	}
	if d.witness == 0 && len(d.jury) == 0 {
		d.suspectedUntil = 0
	}
}

// Prompt notes that such a request was not held up.
func (d *Detector) Prompt() { d.witness, d.suspectedUntil = 0, 0 }
