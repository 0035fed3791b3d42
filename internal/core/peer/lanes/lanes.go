// Package lanes chooses which parent is to bring each stripe of the base.
//
// Each parent says how old each stripe's blocks are when it sends them, and how many more lanes it would grant. A viewer takes
// each stripe from where it is youngest, as far as there is room. One that has a stripe early is asked for it by its children, and
// is then served first because it feeds them. So each stripe forms a shallow tree on the links that the mesh already has.
package lanes

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"layermesh/internal/core/knob"
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/parents"
	"layermesh/internal/core/peer/window"
	"layermesh/internal/core/serving"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
)

const (
	none = -1
	// answerWait is how long a parent has to answer.
	answerWait = 1500 * time.Millisecond
)

var (
	kWhole    = time.Duration(knob.F("whole", 2000)) * time.Millisecond
	kHold     = time.Duration(knob.F("hold", 1000)) * time.Millisecond
	kEarly    = knob.F("early", 0.1)
	kMissGain = knob.F("missgain", 0.15)
	kMiss     = knob.F("miss", 0.5)
	kRelax    = knob.F("relax", 0.003)
	kGain     = knob.F("gain", 0.4)
	kMargin   = knob.F("margin", 0.08)
	kCurve    = knob.F("curve", 0.5)
	kFinal    = knob.F("final", 0.85)
	kLast     = knob.F("last", 0.7)
)

// Viewer is where the viewer stands.
type Viewer struct {
	Placed, Queued, Roomy bool
}

// Block is one of the base. Its age is a part of the delay.
type Block struct {
	Seq    uint32
	Stripe int
	Age    float64
}

// lane is how one stripe comes.
type lane struct {
	parent int    // that has granted it
	from   uint32 // its first segment
	past   []turn // who brings which segments, oldest first

	asked     int // that has yet to answer
	askedFrom uint32
	askedAt   mesh.Time

	age      float64 // at which its blocks come, by whatever way; 0 until one has
	reckoned float64 // the age that its way implies, which is steadier, and follows a change at once
	fedFrom  uint32
	reach    int
	floor    float64 // the least that that has lately been
	heldDown mesh.Time
	moved    mesh.Time
}

// turn says who brings a stripe from a segment on, if anyone.
type turn struct {
	from   uint32
	parent int
}

func (l *lane) hand(from uint32, parent int) {
	l.parent, l.from = parent, from
	l.past = append(l.past[len(l.past)/8:], turn{from, parent})
}

func (l *lane) bringer(seq uint32) int {
	for _, t := range slices.Backward(l.past) {
		if t.from <= seq {
			return t.parent
		}
	}
	return none
}

// link is what one parent has been told.
type link struct {
	told    wire.Lanes
	from    uint32 // for the next message
	changed bool
	toldAt  mesh.Time
	grant   wire.Grant
	ever    stream.Stripes // that it has been asked for
	lag     float64        // how much later than it says its blocks come
	retired mesh.Time
}

// Router is one viewer's. Parents are named by their indexes in the table.
type Router struct {
	parents *parents.Table
	window  *window.Window
	server  *serving.Server
	rng     *rand.Rand

	viewer  Viewer
	stripes int
	pulled  mesh.Time
	homes   stream.Stripes // that it offers while it has no place
	lanes   [stream.MaxStripes]lane
	links   [parents.Max]link
	ages    [stream.MaxStripes]float64
	next    mesh.Time // when it next looks for a better way
}

// New returns a router with no lanes.
func New(t *parents.Table, w *window.Window, s *serving.Server, rng *rand.Rand) *Router {
	r := &Router{parents: t, window: w, server: s, rng: rng}
	for k := range r.lanes {
		r.lanes[k] = lane{parent: none, asked: none}
	}
	return r
}

// Forget ends the lanes of a parent that has gone, or has been subscribed to afresh.
func (r *Router) Forget(i int) {
	r.links[i] = link{}
	for k := range r.lanes {
		l := &r.lanes[k]
		for j := range l.past {
			if l.past[j].parent == i {
				l.past[j].parent = none
			}
		}
		for _, p := range [...]*int{&l.parent, &l.asked} {
			if *p == i {
				*p = none
			}
		}
	}
}

// Retire has a parent's lanes moved elsewhere, and reports whether they have been.
func (r *Router) Retire(until mesh.Time, i int) bool {
	r.links[i].retired = until
	for k := range r.stripes {
		if r.lanes[k].parent == i {
			return false
		}
	}
	for slot := range r.window.All() {
		for piece := range (slot.Base() &^ slot.Have).All() {
			if r.Carrier(slot.StripeOf(piece), slot.Seq) == i {
				return false
			}
		}
	}
	return true
}

func (r *Router) blocks(slot *serving.Slot, k int) (set stream.Set) {
	for piece := range slot.Base().All() {
		if slot.StripeOf(piece) == k {
			set |= stream.Only(piece)
		}
	}
	return set
}

// Held returns how many stripes have a lane, and how many there are.
func (r *Router) Held() (held, all int) {
	for k := range r.stripes {
		if r.lanes[k].parent != none {
			held++
		}
	}
	return held, r.stripes
}

// From returns how many lanes a parent has granted.
func (r *Router) From(i int) int { return r.links[i].told.Stripes.Len() }

// Room returns how many more lanes the parents would grant.
func (r *Router) Room() (n int) {
	for i := range r.parents.All() {
		n += int(r.links[i].grant.Room)
	}
	return n
}

// Owed returns the blocks of a segment that the viewer's children count on.
func (r *Router) Owed(slot *serving.Slot) (blocks stream.Set) {
	for k := range r.stripes {
		if r.server.Fed(k) > 0 && slot.Seq >= r.lanes[k].fedFrom {
			blocks |= r.blocks(slot, k)
		}
	}
	return blocks
}

// Ages returns the age at which the viewer has each stripe that it offers, and 0 for the rest.
func (r *Router) Ages() *[stream.MaxStripes]float64 { return &r.ages }

// MayBring reports whether a parent has been asked for a stripe.
func (r *Router) MayBring(i, stripe int) bool { return r.links[i].ever.Has(stripe) }

// Brings reports whether it has been asked for any.
func (r *Router) Brings(i int) bool { return r.links[i].ever != 0 }

// Carrier returns the parent that is to bring a stripe's blocks of a segment, or -1.
func (r *Router) Carrier(stripe int, seq uint32) int {
	l := &r.lanes[stripe]
	i := l.bringer(seq)
	if i == none && seq >= l.askedFrom {
		return l.asked
	}
	return i
}

// Wait is how long to go on waiting for a block that has a carrier.
type Wait uint8

// The ways.
const (
	OnTime  Wait = iota
	Late         // a parent with nothing else to do may be asked for it
	Overdue      // any may
)

// Awaits returns that. Age is its segment's. Those that feed others repair it first, so that the rest need not.
func (r *Router) Awaits(b Block, begun bool, age float64) Wait {
	l, delay := &r.lanes[b.Stripe], r.window.Format().Delay.Seconds()
	usual, last := max(l.age, l.reckoned), min(0.4+kLast/delay, 0.8)
	overdue := usual + max((last-usual)/math.Pow(1+float64(r.claim(b.Stripe)), kCurve), kMargin)
	switch {
	case begun && b.Age < overdue+2*kMargin:
		return OnTime
	case b.Age > overdue || age > kFinal:
		return Overdue
	case b.Age > l.reckoned+kEarly+0.3/delay:
		return Late
	}
	return OnTime
}

// Came notes a block, who sent it, and whether that was unasked.
func (r *Router) Came(now mesh.Time, b Block, from int, unasked bool) {
	l, carrier := &r.lanes[b.Stripe], r.Carrier(b.Stripe, b.Seq)
	b.Age = max(b.Age, 1.0/wire.AgeParts)
	switch {
	case unasked && r.parents.At(from).IsOrigin():
		knob.Count("came: seeded")
	case unasked:
		knob.Count("came: lane")
	case carrier == none:
		knob.Count("came: pulled")
	default:
		knob.Count("came: repaired")
	}
	if carrier != none && b.Seq >= l.from {
		link, missed := &r.links[carrier], 0.0
		if from != carrier {
			missed = 1
		}
		link.lag += kMissGain * (missed - link.lag)
	}
	if !unasked {
		r.pulled = now
	}
	if l.age == 0 {
		l.age = b.Age
	}
	if b.Seq >= l.from || l.parent == none {
		l.age += kGain * (b.Age - l.age)
	}
}

// offered returns the age at which a parent says that it sends a stripe.
func (r *Router) offered(i, k int) float64 { return float64(r.links[i].grant.Ages[k]) / wire.AgeParts }

// promise returns the age at which the stripe should then come.
func (r *Router) promise(i, k int) float64 {
	trip := float64(r.parents.At(i).RTT()) / 2 / float64(r.window.Format().Delay)
	return r.offered(i, k) + trip
}

// Hear takes in what a parent grants, and reports whether that calls for a message.
func (r *Router) Hear(now mesh.Time, i int, g *wire.Grant) (news bool) {
	link := &r.links[i]
	link.grant = *g
	if g.Turn != link.told.Turn || link.changed {
		link.grant.Room = 0
		return false
	}
	for k := range link.told.Stripes.All() {
		switch l := &r.lanes[k]; {
		case l.asked == i && g.Stripes.Has(k):
			r.leave(k, l.askedFrom)
			l.hand(l.askedFrom, i)
			l.asked, l.moved = none, now
			l.age, news = max(l.age+r.promise(i, k)-l.reckoned, r.promise(i, k)), true
		case l.asked == i:
			l.asked, news = none, true
		case l.parent == i && !g.Stripes.Has(k):
			l.hand(r.window.Newest().Seq+1, none)
			news = true
		}
	}
	link.told.Stripes &= g.Stripes
	return news
}

// leave gives up a stripe's lane, from a segment on.
func (r *Router) leave(k int, from uint32) {
	if l := &r.lanes[k]; l.parent != none {
		r.change(l.parent, from)
		l.hand(r.links[l.parent].from, none)
	}
}

// ask wants a stripe of a parent, from a segment on.
func (r *Router) ask(now mesh.Time, i, k int, from uint32) {
	l, link := &r.lanes[k], &r.links[i]
	r.change(i, from)
	l.asked, l.askedFrom, l.askedAt = i, link.from, now
	if l.reach == 0 && r.offered(i, k) > l.floor && l.floor > 0 {
		l.heldDown, r.ages[k] = now+kHold, 0
	}
	link.ever |= stream.Stripe(k)
	link.grant.Room -= min(link.grant.Room, 1)
}

// change notes that a parent is to be told. One message has one first segment for all its changes.
func (r *Router) change(i int, from uint32) {
	if link := &r.links[i]; !link.changed {
		link.changed, link.from = true, from
	}
}

// HasNews reports whether a parent is owed a message.
func (r *Router) HasNews(i int) bool { return r.links[i].changed }

// Tell returns the lanes for a Request that is being sent, and whether they are news.
func (r *Router) Tell(now mesh.Time, i int) (wire.Lanes, bool) {
	link := &r.links[i]
	m := wire.Lanes{Turn: link.told.Turn, Placed: r.viewer.Placed, Whole: now-r.pulled > kWhole, From: link.told.From}
	for k := range r.stripes {
		if l := &r.lanes[k]; l.parent == i || l.asked == i {
			m.Stripes |= stream.Stripe(k)
		}
		m.Feeds[k] = uint8(r.claim(k))
	}
	if m == link.told && !link.changed {
		return wire.Lanes{}, false
	}
	if link.changed {
		m.Turn, m.From = m.Turn+1, link.from
	} else {
		m.From = r.window.Newest().Seq + 1
	}
	link.told, link.changed, link.toldAt = m, false, now
	return m, true
}
