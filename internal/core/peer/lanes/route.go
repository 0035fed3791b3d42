package lanes

// The choice. Each stripe has a cost at each parent, and the viewer makes whichever single change lowers the sum most.

import (
	"math"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/serving"
	"layermesh/internal/core/stream"
)

// Ages and costs are parts of the delay.
const (
	// No lane is taken that leaves its parent after oldestAge.
	oldestAge = 0.75
	// answerWait is how long a parent has to answer.
	answerWait = 1500 * time.Millisecond
	// A better way is looked for about every improveEvery. A lane stays for settling, and moves only for leastGain.
	improveEvery = 500 * time.Millisecond
	settling     = 2 * time.Second
	leastGain    = 0.08
	// A stripe's age counts for more by the power reachWeight of the viewers that it reaches.
	reachWeight = 0.6
	// A parent costs up to missCost for its misses, which keep missMemory of their weight at each look, and retireCost if it is to go.
	missCost   = 0.5
	missMemory = 0.95
	retireCost = 0.3
	// A full one costs loadCost, since a block that is held up there never catches up.
	loadCost = 0.2
	// The origin's offers are always taken.
	originGain = 1
	// A stripe's reckoned age is at least realShare of the one that is measured, whatever its parent says.
	realShare = 0.3
	// A viewer that feeds others takes a stripe only from a parent that has it before its floor, so never from one of those.
	// The floor follows a later age by floorStep at each review, which is slower than news of that age spreads down the tree.
	// One that has lost its lane may go a hop beyond, to a parent that has a block which it lacks.
	floorStep = 15 * time.Millisecond
	hop       = 0.15
	// A parent that would not make way for a tree is not asked to again for rebuff.
	rebuff = time.Second
	// A home is a stripe to which a viewer would give up to homeLanes of its lanes. Each that it has yet to grant
	// counts as reaching homeReach, or a newcomer would stay at the bottom of every tree, where nobody wants what it has.
	homeLanes = 5
	homeReach = 2
)

// Viewer is where the viewer stands.
type Viewer struct {
	Takes   bool    // lanes
	Goodput float64 // the video that it can send, in bytes a second
	Starved bool    // manifests have stopped reaching it, so no age means anything
}

// Review seeks the lanes that are lacking, and better ones, and says what the viewer can grant.
// It is to be called several times a second. The viewer can take none until the window has had a manifest.
func (r *Router) Review(now mesh.Time, v Viewer) {
	if !r.Active() && !v.Takes {
		return
	}
	if !r.Active() {
		r.begin()
	}
	r.viewer, r.wanted = v, 0
	if v.Takes {
		r.wanted = r.base()
	}
	r.chooseHomes()
	var lacking stream.Stripes
	for k := range r.lanes {
		r.tend(now, k)
		r.offer(now, k)
		if l := &r.lanes[k]; l.parent == None && l.asked == None {
			lacking |= stream.Stripe(k)
		}
	}
	r.server.ReviewGrants(now, v.Goodput)
	r.seek(now, lacking&r.wanted)
	if now >= r.next {
		r.next = now + time.Duration((0.5+r.rng.Float64())*float64(improveEvery))
		r.improve(now)
		for i := range r.parents.All() {
			r.links[i].misses *= missMemory
		}
	}
}

// chooseHomes picks the stripes that have most children, or else are earliest.
func (r *Router) chooseHomes() {
	granted, upload := r.server.Granted()
	rate := r.window.Newest().StripeRate()
	r.homes = 0
	for range min(int(math.Ceil(upload/rate/homeLanes)), r.base().Len()) {
		best, most := None, math.Inf(-1)
		for k := range (r.base() &^ r.homes).All() {
			if worth := float64(r.server.Fed(k)) - r.lanes[k].reckoned; r.lanes[k].parent != None && worth > most {
				best, most = k, worth
			}
		}
		if best != None {
			r.homes |= stream.Stripe(best)
		}
	}
	r.spare = int(homeReach*max(upload-granted, 0)/rate) / max(r.homes.Len(), 1)
}

// claim returns how many viewers have a stripe by way of this one, or could if that is a home.
func (r *Router) claim(k int) int {
	if r.homes.Has(k) {
		return min(r.server.Reach(k)+r.spare, math.MaxUint8)
	}
	return r.server.Reach(k)
}

// tend ends a stripe's lane if it is dead or needless.
func (r *Router) tend(now mesh.Time, k int) {
	l, next := &r.lanes[k], r.window.Newest().Seq+1
	if l.asked != None && now-l.askedAt > answerWait {
		r.change(l.asked, l.askedFrom)
		l.asked = None
	}
	if r.server.Fed(k) == 0 {
		l.fedFrom = next - 1
	}
	if l.parent == None {
		return
	}
	q, link := r.parents.At(l.parent), &r.links[l.parent]
	switch {
	case !r.wanted.Has(k) || q.Quiet(now) || !q.Proven() && q.Unreliable():
		r.leave(k, next)
	case r.claim(k) > 2*int(link.told.Reach[k])+1:
		r.change(l.parent, next)
	}
}

// offer reckons a stripe's age, and offers it to the children if it has a lane. One that feeds them stays on offer while it looks for one.
func (r *Router) offer(now mesh.Time, k int) {
	l, fed := &r.lanes[k], r.server.Fed(k) > 0
	if l.parent != None && r.offered(l.parent, k) > 0 {
		l.reckoned = max(r.promise(l.parent, k), realShare*l.age)
	} else {
		l.reckoned = max(l.reckoned, l.age)
	}
	l.floor = min(l.floor+r.part(floorStep), l.reckoned)
	if !fed && l.parent != None {
		l.floor = l.reckoned
	}
	if r.wanted.Has(k) && (fed || l.parent != None) {
		r.server.OfferStripe(k, l.reckoned)
	} else {
		r.server.OfferStripe(k, 0)
	}
}

// suits reports whether a stripe that a parent offers may be moved there.
func (r *Router) suits(now mesh.Time, i, k int) bool {
	l, link, q := &r.lanes[k], &r.links[i], r.parents.At(i)
	fed := r.server.Fed(k) > 0
	switch {
	case q.Quiet(now):
		return false
	case q.IsOrigin():
		return true
	case r.viewer.Starved || q.Unreliable() || r.server.Feeds(q.Addr(), k):
		return false
	case !q.Proven():
		return !fed && link.told.Stripes == 0 && !r.changed.Has(i) // it is tried with one lane, on which nobody else depends
	case fed && l.parent == None:
		return r.ahead(i, k) && r.offered(i, k) <= l.floor+hop
	}
	// Whoever has it later than the viewer may be having it from the viewer.
	return r.offered(i, k) <= oldestAge && (!fed || r.offered(i, k) <= l.floor)
}

func (r *Router) weight(k int) float64 { return math.Pow(1+float64(r.claim(k)), reachWeight) }

// cost returns what it costs to have a stripe from a parent.
func (r *Router) cost(now mesh.Time, i, k int) float64 {
	link := &r.links[i]
	cost := r.promise(i, k)*r.weight(k) + missCost*link.misses*link.misses
	if r.parents.At(i).IsOrigin() {
		return cost - originGain*r.weight(k)
	}
	if now < link.retired {
		cost += retireCost
	}
	return cost
}

// toll returns what a stripe's lane costs the mesh at a parent.
func (r *Router) toll(i, k int) float64 {
	load := r.links[i].grant.Load
	if r.lanes[k].parent != i {
		load += r.window.Newest().StripeRate() / max(r.parents.At(i).Report().Upload, 1)
	}
	return loadCost * load * load * load * load
}

// open returns the stripes for which a parent would grant one more lane.
func (r *Router) open(i int) stream.Stripes {
	link := &r.links[i]
	if link.grant.Room == 0 {
		return 0
	}
	return link.offered
}

// forced returns the stripes for which a parent may be asked to make way, since trees hang from the viewer.
func (r *Router) forced(now mesh.Time, i int) (trees stream.Stripes) {
	link := &r.links[i]
	if r.changed.Has(i) || link.grant.Turn != link.told.Turn || now < link.rebuffed || r.parents.At(i).IsOrigin() {
		return 0
	}
	for k := range link.offered.All() {
		if r.server.Reach(k) >= serving.TreeReach {
			trees |= stream.Stripe(k)
		}
	}
	return trees
}

// seek asks for the lanes that are lacking: first those that others depend on, and then the cheapest.
func (r *Router) seek(now mesh.Time, lacking stream.Stripes) {
	for lacking != 0 {
		parent, stripe, least := None, 0, math.Inf(1)
		for i := range r.parents.All() {
			link := &r.links[i]
			for k := range ((r.open(i) | r.forced(now, i)) & lacking).All() {
				if !r.suits(now, i, k) || r.changed.Has(i) && link.from < r.firstAwaited(k) {
					continue
				}
				reach := float64(r.server.Reach(k))
				if cost := (r.cost(now, i, k) + r.toll(i, k)) / (1 + reach*reach); cost < least {
					parent, stripe, least = i, k, cost
				}
			}
		}
		if parent == None {
			return
		}
		r.ask(now, parent, stripe, r.firstAwaited(stripe))
		lacking &^= stream.Stripe(stripe)
	}
}

// step is a change: a stripe moves to a parent, in exchange for another unless that is [None].
type step struct {
	stripe, to, other int
	gain              float64
}

// improve makes the step that gains most, if any gains enough.
func (r *Router) improve(now mesh.Time) {
	var movable stream.Stripes
	for k := range r.base().All() {
		if l := &r.lanes[k]; l.parent != None && l.asked == None && now-l.moved > settling && !r.changed.Has(l.parent) {
			movable |= stream.Stripe(k)
		}
	}
	best := step{stripe: None}
	for i := range r.parents.All() {
		for k := range (r.links[i].offered & movable &^ r.links[i].told.Stripes).All() {
			if s := r.bestStep(now, k, i, movable); s.gain > best.gain {
				best = s
			}
		}
	}
	if best.stripe == None {
		return
	}
	next, from := r.window.Newest().Seq+1, r.lanes[best.stripe].parent
	if best.other != None { // neither parent need have room for that
		r.leave(best.stripe, next)
		r.leave(best.other, next)
		r.ask(now, from, best.other, next)
	}
	r.ask(now, best.to, best.stripe, next)
}

// bestStep returns the best way to move a stripe to a parent that offers it.
func (r *Router) bestStep(now mesh.Time, k, to int, movable stream.Stripes) (best step) {
	from := r.lanes[k].parent
	if r.changed.Has(to) || !r.suits(now, to, k) {
		return best
	}
	gain := r.saving(now, k, to)
	if r.open(to).Has(k) {
		best = step{k, to, None, gain + r.toll(from, k) - r.toll(to, k)}
	}
	for other := range (r.links[to].told.Stripes & r.links[from].offered & movable).All() {
		both := gain + r.saving(now, other, from) + leastGain
		if both > best.gain && r.lanes[other].parent == to && r.suits(now, from, other) {
			best = step{k, to, other, both}
		}
	}
	return best
}

// saving returns what a stripe gains by another parent, beyond the least that is worth a move.
func (r *Router) saving(now mesh.Time, k, to int) float64 {
	return r.cost(now, r.lanes[k].parent, k) - r.cost(now, to, k) - leastGain*r.weight(k)
}
