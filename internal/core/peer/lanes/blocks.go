package lanes

// What to expect of each block, and what its coming shows.

import (
	"math"
	"time"

	"layermesh/internal/core/serving"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
)

// Ages are parts of the delay.
const (
	// ageGain is the weight of one block in its stripe's age, and missGain in its parent's misses.
	ageGain  = 0.4
	missGain = 0.15
	// A block of the base is late when lateAge and lateTime have passed since its lane should have brought it.
	lateAge  = 0.1
	lateTime = 300 * time.Millisecond
	// A viewer that feeds nobody takes it for overdue at leafAge and leafTime. The more that it reaches, the sooner it does, so
	// that the top of a break is mended before the rest notice. That is never within margin of its usual age, nor after finalAge.
	leafAge  = 0.4
	leafTime = 700 * time.Millisecond
	margin   = 0.08
	finalAge = 0.85
)

// Wait is how a block stands that a lane is to bring.
type Wait uint8

// The ways.
const (
	OnTime  Wait = iota
	Late         // a parent with nothing else to do may be asked for it
	Overdue      // any may
)

// Carrier returns the parent whose lane is to bring a block, or [None].
func (r *Router) Carrier(slot *serving.Slot, piece int) int {
	if !r.Active() || slot.Backlog || !slot.Base().Has(piece) {
		return None
	}
	l := &r.lanes[slot.StripeOf(piece)]
	if i := l.past.bringer(slot.Seq); i != None || slot.Seq < l.askedFrom {
		return i
	}
	return l.asked
}

// Asked returns the stripes that a parent has been asked for, and so may still be sending.
func (r *Router) Asked(i int) stream.Stripes {
	if !r.Active() {
		return 0
	}
	return r.links[i].ever
}

// Owed returns the blocks of a base that children count on, even if the viewer will not play it.
func (r *Router) Owed(slot *serving.Slot) stream.Set {
	if !r.Active() || slot.Backlog {
		return 0
	}
	var fed stream.Stripes
	for k := range slot.Stripes().All() {
		if r.server.Fed(k) > 0 && slot.Seq >= r.lanes[k].fedFrom {
			fed |= stream.Stripe(k)
		}
	}
	return slot.Blocks(fed)
}

// Awaits says how a block stands that has a carrier. Travelled is for how long its segment has been in the mesh, which
// after an outage is less than its age. Begun is whether some of it has come.
func (r *Router) Awaits(slot *serving.Slot, piece int, age, travelled float64, begun bool) Wait {
	k := slot.StripeOf(piece)
	l := &r.lanes[k]
	usual, leaf := max(l.age, l.reckoned), min(kLEAF+r.part(leafTime), finalAge)
	overdue := usual + max((leaf-usual)/math.Sqrt(1+float64(r.claim(k))), kMARG)
	late := l.reckoned + lateAge + r.part(lateTime)
	if !r.parents.At(r.Carrier(slot, piece)).Proven() {
		overdue = late
	}
	switch {
	case begun && travelled < overdue+2*margin:
		return OnTime
	case travelled > overdue || age > finalAge:
		return Overdue
	case travelled > late:
		return Late
	}
	return OnTime
}

// Came notes a block, who sent it, and for how long it had travelled.
func (r *Router) Came(slot *serving.Slot, piece, from int, travelled float64) {
	if !r.Active() || slot.Backlog || !slot.Base().Has(piece) {
		return
	}
	l, carrier := &r.lanes[slot.StripeOf(piece)], r.Carrier(slot, piece)
	if l.parent != None && slot.Seq < l.from {
		return // it says nothing of the present way
	}
	travelled = max(travelled, 1.0/wire.AgeParts)
	if l.age == 0 {
		l.age = travelled
	}
	l.age += ageGain * (travelled - l.age)
	if carrier == None || carrier != from && r.parents.At(from).IsOrigin() {
		return
	}
	missed := 0.0
	if from != carrier {
		missed = 1
	}
	r.links[carrier].misses += missGain * (missed - r.links[carrier].misses)
}

// ahead reports whether a parent holds a block of a stripe that the viewer lacks, and so is not having that from the viewer.
func (r *Router) ahead(i, k int) bool {
	for slot := range r.window.All() {
		for piece := range (slot.Blocks(stream.Stripe(k)) &^ slot.Have).All() {
			if slot.Seq >= r.lanes[k].fedFrom && r.window.Holders(slot.Seq, piece).Has(i) {
				return true
			}
		}
	}
	return false
}

// firstAwaited returns the segment at which to begin a stripe that has no lane: the newest, unless its block is to be had already.
func (r *Router) firstAwaited(k int) uint32 {
	seq := r.window.Newest().Seq
	slot := r.window.Slot(seq)
	if slot == nil || r.window.Aim(seq) == 0 || r.lanes[k].past.bringer(seq) != None || slot.Blocks(stream.Stripe(k))&(slot.Have|r.window.Offered(seq)) != 0 {
		return seq + 1
	}
	return seq
}
