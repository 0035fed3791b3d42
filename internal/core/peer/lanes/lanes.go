// Package lanes chooses which parent is to bring each stripe of the base, where the delay is too short to ask for every block.
//
// Each parent says how old each stripe's blocks are when it sends them, and whether it has room for another lane. A viewer takes
// each stripe from where it is youngest (route.go). One that has a stripe early is asked for it by its children, and is then served
// first because it reaches them. So each stripe forms a shallow tree, on the links that the mesh already has.
//
// A block that is late on its lane is asked for like any other (blocks.go).
package lanes

import (
	"math/rand/v2"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/parents"
	"layermesh/internal/core/peer/window"
	"layermesh/internal/core/serving"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
)

// None is the index of no parent.
const None = -1

// mostHandovers is how many of a stripe's parents are remembered.
const mostHandovers = 6

// lane is how one stripe comes. Ages are parts of the delay.
type lane struct {
	parent int    // that has granted it
	from   uint32 // its first segment
	past   history
	moved  mesh.Time

	asked     int // that has yet to answer
	askedFrom uint32
	askedAt   mesh.Time

	age      float64 // at which its blocks have been coming, by whatever way
	reckoned float64 // the age that its way implies, which is steadier, and follows a change at once
	floor    float64 // the least that that has lately been
	fedFrom  uint32  // the first segment for which children count on it
}

// handover says who brings a stripe from a segment on, if anyone.
type handover struct {
	from   uint32
	parent int
}

// history is a stripe's handovers, oldest first.
type history []handover

func (h history) bringer(seq uint32) int {
	for _, to := range slices.Backward(h) {
		if to.from <= seq {
			return to.parent
		}
	}
	return None
}

// link is what has passed between the viewer and one parent.
type link struct {
	told    wire.Lanes
	from    uint32 // the segment from which any change since then holds
	grant   wire.Grant
	offered stream.Stripes // in that
	ever    stream.Stripes // that it has been asked for
	misses  float64        // the part of its lanes' blocks that others have lately had to bring
	retired mesh.Time      // until when its lanes are to move elsewhere

	rebuffed mesh.Time // until when it is not asked to make way
}

// Router is one viewer's. Parents are named by their indexes in the table.
type Router struct {
	parents *parents.Table
	window  *window.Window
	server  *serving.Server
	rng     *rand.Rand

	lanes []lane // by stripe; nil until the first review
	links []link // by parent; likewise

	changed parents.Set // those whose lanes have, since they were told

	viewer Viewer
	wanted stream.Stripes
	homes  stream.Stripes // for which it has upload to spare
	spare  int            // how many more viewers it could reach with each
	next   mesh.Time      // when it next looks for a better way
}

// New returns a router with no lanes.
func New(t *parents.Table, w *window.Window, s *serving.Server, rng *rand.Rand) *Router {
	return &Router{parents: t, window: w, server: s, rng: rng}
}

func (r *Router) begin() {
	r.lanes, r.links = make([]lane, stream.MaxStripes), make([]link, parents.Max)
	for k := range r.lanes {
		r.lanes[k] = lane{parent: None, asked: None}
	}
}

// Active reports whether the stream has used lanes.
func (r *Router) Active() bool { return r.lanes != nil }

// Takes reports whether the viewer takes its base on them.
func (r *Router) Takes() bool { return r.viewer.Takes }

// Forget ends the lanes of a parent that has gone, or is being subscribed to afresh.
func (r *Router) Forget(i int) {
	if !r.Active() {
		return
	}
	r.links[i] = link{}
	r.changed &^= parents.Only(i)
	forget := func(parent *int) {
		if *parent == i {
			*parent = None
		}
	}
	for k := range r.lanes {
		l := &r.lanes[k]
		forget(&l.parent)
		forget(&l.asked)
		for j := range l.past {
			forget(&l.past[j].parent)
		}
	}
}

// Retire has a parent's lanes moved elsewhere, and reports whether the base no longer depends on it.
func (r *Router) Retire(until mesh.Time, i int) bool {
	if !r.Active() {
		return true
	}
	r.links[i].retired = until
	for slot := range r.window.All() {
		for piece := range (slot.Upto(1) &^ slot.Have).All() {
			if r.Carrier(slot, piece) == i {
				return false
			}
		}
	}
	return r.Held(i) == 0
}

// Held returns how many lanes are with a parent.
func (r *Router) Held(i int) int {
	if !r.Active() {
		return 0
	}
	return r.links[i].told.Stripes.Len()
}

// HasRoom reports whether a parent would grant one more.
func (r *Router) HasRoom(i int) bool { return r.Active() && r.links[i].grant.Room > 0 }

// Granted reports whether the viewer has a lane for each stripe of the base, or room for those that it lacks, with parents that have been seen to serve.
func (r *Router) Granted() bool {
	if !r.Active() {
		return false
	}
	lacking := r.base().Len()
	for i, q := range r.parents.All() {
		if q.Proven() {
			lacking -= r.Held(i) + int(r.links[i].grant.Room)
		}
	}
	return lacking <= 0
}

func (r *Router) base() stream.Stripes { return r.window.Newest().Stripes() }

// Hear takes in what a parent grants, and reports whether a lane has begun or ended.
func (r *Router) Hear(now mesh.Time, i int, g *wire.Grant) (news bool) {
	if !r.Active() {
		return false
	}
	link := &r.links[i]
	link.grant, link.offered = *g, g.Ages.Stripes()
	if g.Turn != link.told.Turn || r.changed.Has(i) { // it has yet to hear of the latest change
		link.grant.Room = 0
		return false
	}
	for k := range link.told.Stripes.All() {
		l := &r.lanes[k]
		news = news || l.asked == i || !g.Stripes.Has(k)
		switch {
		case l.asked == i && g.Stripes.Has(k):
			r.leave(k, l.askedFrom)
			r.handOver(k, l.askedFrom, i)
			l.asked, l.moved = None, now
			l.age = r.promise(i, k) + max(l.age-l.reckoned, 0)
		case l.asked == i:
			l.asked, link.rebuffed = None, now+rebuff
		case l.parent == i && !g.Stripes.Has(k):
			r.handOver(k, r.window.Newest().Seq+1, None)
		}
	}
	link.told.Stripes &= g.Stripes
	return news
}

// handOver has a stripe come from a parent, or from none, from a segment on.
func (r *Router) handOver(k int, from uint32, parent int) {
	l := &r.lanes[k]
	l.parent, l.from = parent, from
	if len(l.past) == mostHandovers {
		l.past = slices.Delete(l.past, 0, 1)
	}
	l.past = append(l.past, handover{from, parent})
}

// leave gives up a stripe's lane, if it has one, from a segment on.
func (r *Router) leave(k int, from uint32) {
	if l := &r.lanes[k]; l.parent != None {
		r.handOver(k, r.change(l.parent, from), None)
	}
}

// ask wants a stripe of a parent, from a segment on. Any lane that it has lasts until the answer.
func (r *Router) ask(now mesh.Time, i, k int, from uint32) {
	l, link := &r.lanes[k], &r.links[i]
	l.asked, l.askedFrom, l.askedAt = i, r.change(i, from), now
	link.ever |= stream.Stripe(k)
	if link.grant.Room > 0 {
		link.grant.Room--
	}
}

// change notes that a parent is to be told. One message has one first segment for all its changes, which it returns.
func (r *Router) change(i int, from uint32) uint32 {
	link := &r.links[i]
	if !r.changed.Has(i) {
		r.changed |= parents.Only(i)
		link.from = from
	}
	return link.from
}

// Changed returns the parents that are owed a message.
func (r *Router) Changed() parents.Set { return r.changed }

// Tell fills in the lanes of a Request that is being sent, if they are news.
func (r *Router) Tell(i int, request *wire.Request) {
	if !r.Active() {
		return
	}
	link := &r.links[i]
	m := wire.Lanes{Turn: link.told.Turn, From: link.told.From}
	for k := range r.base().All() {
		l := &r.lanes[k]
		if l.parent == i || l.asked == i {
			m.Stripes |= stream.Stripe(k)
		}
		m.Reach[k] = uint8(r.claim(k))
	}
	if m == link.told && !r.changed.Has(i) {
		return
	}
	m.From = r.window.Newest().Seq + 1
	if r.changed.Has(i) {
		m.Turn, m.From = m.Turn+1, link.from
	}
	link.told = m
	r.changed &^= parents.Only(i)
	request.Lanes, request.HasLanes = m, true
}

// offered returns the age at which a parent says that it sends a stripe.
func (r *Router) offered(i, k int) float64 { return float64(r.links[i].grant.Ages[k]) / wire.AgeParts }

// promise returns the age at which the stripe should then come.
func (r *Router) promise(i, k int) float64 { return r.offered(i, k) + r.part(r.parents.At(i).RTT()/2) }

// part returns a time as a part of the delay.
func (r *Router) part(d time.Duration) float64 { return float64(d) / float64(r.window.Format().Delay) }
