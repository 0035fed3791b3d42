package lanes

// The choice. Each stripe has a cost at each parent, and the viewer makes whichever single change lowers the sum most.

import (
	"math"
	"time"

	"layermesh/internal/core/knob"
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
)

var (
	kPot    = knob.F("pot", 2)
	kReal   = knob.F("real", 0.3)
	kSlack  = knob.F("slack", 0)
	kHome   = knob.F("home", 5)
	kRetire = knob.F("retire", 0.3)
	kRank   = knob.F("rank", 0.6)
	kLoad   = knob.F("load", 0.2)
	kSteep  = knob.F("steep", 2)
	kKnee   = knob.F("knee", 0.4)
	kHyst   = knob.F("hyst", 0.05)
	kEvery  = knob.F("every", 1)
	kSettle = knob.F("settle", 2)
	kLayer  = knob.F("layer", 0.02)
	kOn     = knob.F("on", 1)
)

// Review seeks the lanes that are lacking, and better ones. It is to be called several times a second.
func (r *Router) Review(now mesh.Time, v Viewer) {
	if kOn == 0 {
		return
	}
	r.viewer, r.stripes = v, r.window.Format().Stripes()
	r.chooseHomes()
	for k := range r.stripes {
		r.tend(now, k)
	}
	for more := true; more; {
		more = !(v.Queued && r.homes == 0 && r.asking()) && r.seek(now)
	}
	if now >= r.next {
		r.next = now + time.Duration(kEvery*(0.5+r.rng.Float64())*float64(time.Second))
		r.improve(now)
		for i := range r.parents.All() {
			r.links[i].lag *= 0.95
		}
	}
}

func (r *Router) asking() bool {
	for k := range r.stripes {
		if r.lanes[k].asked != none {
			return true
		}
	}
	return false
}

// homesWanted returns how many stripes the viewer's upload can pass on many times each.
func (r *Router) homesWanted() int {
	_, slots := r.server.Granted()
	if slots < 3 {
		return 0
	}
	return int(math.Ceil(slots / kHome))
}

// chooseHomes picks the stripes that a viewer without a place offers, and keeps if it is queued: those that feed most, or else are earliest.
func (r *Router) chooseHomes() {
	r.homes = 0
	for range r.homesWanted() {
		best, most := none, math.Inf(-1)
		for k := range r.stripes {
			l := &r.lanes[k]
			if worth := float64(r.server.Fed(k)) - l.reckoned; !r.homes.Has(k) && (l.parent != none || r.server.Fed(k) > 1) && worth > most {
				best, most = k, worth
			}
		}
		if best != none {
			r.homes |= stream.Stripe(best)
		}
	}
}

// tend ends a stripe's lane if it is dead or needless, and decides whether to offer the stripe.
func (r *Router) tend(now mesh.Time, k int) {
	l, next := &r.lanes[k], r.window.Newest().Seq+1
	l.reach = r.server.Reach(k)
	if l.parent == none && !r.viewer.Queued {
		r.pulled = now
	}
	if l.reach == 0 {
		l.fedFrom = next - 1
	}
	if l.asked != none && now-l.askedAt > answerWait {
		r.change(l.asked, l.askedFrom)
		l.asked = none
	}
	if l.parent != none && (!r.wants(k) || r.parents.At(l.parent).Quiet(now)) {
		r.leave(k, next)
	}
	switch {
	case l.parent != none && r.offered(l.parent, k) > 0:
		l.reckoned = max(r.promise(l.parent, k), kReal*l.age)
	default:
		l.reckoned = max(l.reckoned, l.age)
	}
	if l.floor = min(l.floor+kRelax/r.window.Format().Delay.Seconds(), l.reckoned); r.feeds(k) == 0 && l.parent != none {
		l.floor = l.reckoned
	}
	r.ages[k] = 0
	if now < l.heldDown && l.reach == 0 {
		l.floor = 1
	} else if (r.viewer.Placed || r.homes.Has(k)) && (l.parent != none || r.server.Fed(k) > 0) {
		r.ages[k] = l.reckoned
	}
	if l.parent != none && r.claim(k) > 2*int(r.links[l.parent].told.Feeds[k])+1 {
		r.change(l.parent, next)
	}
}

func (r *Router) feeds(k int) int { return r.lanes[k].reach }

// claim returns how many the viewer feeds with a stripe, or could if that is a home.
func (r *Router) claim(k int) int {
	if !r.homes.Has(k) {
		return r.feeds(k)
	}
	granted, slots := r.server.Granted()
	return min(r.feeds(k)+int(kPot*max(slots-float64(granted), 0))/r.homes.Len(), math.MaxUint8)
}

func (r *Router) weight(k int) float64 { return math.Pow(1+float64(r.claim(k)), kRank) }

func (r *Router) wants(k int) bool {
	return !r.viewer.Queued || r.homes.Has(k) || r.homes == 0 && r.homesWanted() > 0
}

// cost returns what it costs to have a stripe from a parent, or infinity if that will not do.
func (r *Router) cost(now mesh.Time, i, k int) float64 {
	l, link, q := &r.lanes[k], &r.links[i], r.parents.At(i)
	if link.grant.Ages[k] == wire.NoAge || q.Quiet(now) {
		return math.Inf(1)
	}
	if i != l.parent && !q.IsOrigin() {
		// Whoever has it later than the viewer may be having it from the viewer.
		if r.feeds(k) > 0 && r.offered(i, k) > l.floor+kSlack/r.window.Format().Delay.Seconds() && (l.parent != none || !r.ahead(i, k)) || r.server.Feeds(q.Addr(), k) || q.Unreliable() {
			return math.Inf(1)
		}
		if !q.Proven() && (r.feeds(k) > 0 || link.told.Stripes != 0 || link.changed) {
			return math.Inf(1)
		}
	}
	age := r.promise(i, k)
	cost := age*r.weight(k) + kSteep*max(age-kKnee, 0) + kMiss*link.lag*link.lag
	if now < link.retired {
		cost += kRetire
	}
	if q.IsOrigin() {
		return cost - 1
	}
	return cost
}

// ahead reports whether a parent holds a recent block of a stripe that the viewer lacks.
func (r *Router) ahead(i, k int) bool {
	for slot := range r.window.All() {
		for piece := range (slot.Base() &^ slot.Have).All() {
			if slot.StripeOf(piece) == k && slot.Seq >= r.lanes[k].fedFrom && r.window.Contains(slot.Seq) && r.window.Holders(slot.Seq, piece).Has(i) {
				return true
			}
		}
	}
	return false
}

// toll returns what it costs the mesh to have a lane more, or fewer, with a parent.
func (r *Router) toll(i int, more float64) float64 {
	q := r.parents.At(i)
	load := r.links[i].grant.Load + more*r.window.Format().StripeRate()/max(q.Report().Upload, 1)
	return kLoad*math.Pow(load, 4) + kLayer*float64(q.Report().Aim)
}

// seek asks for the cheapest lane of those that are lacking, and reports whether there was any.
func (r *Router) seek(now mesh.Time) bool {
	parent, stripe, least := none, 0, math.Inf(1)
	for k := range r.stripes {
		if l := &r.lanes[k]; l.parent != none || l.asked != none || !r.wants(k) {
			continue
		}
		for i := range r.parents.All() {
			if r.links[i].grant.Room == 0 || r.links[i].changed && r.links[i].from < r.firstAwaited(i, k) || r.offered(i, k) > 0.75 {
				continue
			}
			if cost := (r.cost(now, i, k) + r.toll(i, 1)) / float64(1+r.feeds(k)*r.feeds(k)); cost < least {
				parent, stripe, least = i, k, cost
			}
		}
	}
	if parent != none {
		knob.Count("seeks")
		r.ask(now, parent, stripe, r.firstAwaited(parent, stripe))
	}
	return parent != none
}

// firstAwaited returns the first segment from which on the viewer lacks a stripe, and a parent has yet to have it.
func (r *Router) firstAwaited(i, k int) uint32 {
	from := r.window.Newest().Seq + 1
	for slot := r.window.Slot(from - 1); slot != nil && r.lanes[k].bringer(from-1) == none && from+1 > r.window.Newest().Seq; slot = r.window.Slot(from - 1) {
		if blocks := r.blocks(slot, k); blocks&(slot.Have|r.window.Offered(slot.Seq)) != 0 || r.window.Aim(slot.Seq) == 0 {
			break
		}
		from--
	}
	return from
}

// improve moves a lane to another parent, or has two parents swap their stripes, if that gains enough.
func (r *Router) improve(now mesh.Time) {
	var movable stream.Stripes
	for k := range r.stripes {
		if l := &r.lanes[k]; l.parent != none && l.asked == none && (now-l.moved).Seconds() > kSettle && !r.links[l.parent].changed {
			movable |= stream.Stripe(k)
		}
	}
	most, stripe, to, other := 0.0, none, none, none
	for k := range movable.All() {
		from := r.lanes[k].parent
		here := min(r.cost(now, from, k), 100)
		for i := range r.parents.All() {
			gain := here - r.cost(now, i, k) - kHyst*r.weight(k)
			if i == from || math.IsInf(gain, -1) || r.links[i].changed {
				continue
			}
			if moved := gain + r.toll(from, 0) - r.toll(i, 1); r.links[i].grant.Room > 0 && moved > most {
				most, stripe, to, other = moved, k, i, none
			}
			for j := range (r.links[i].told.Stripes & movable).All() {
				if swapped := gain + min(r.cost(now, i, j), 100) - r.cost(now, from, j) - kHyst*(r.weight(j)-1); swapped > most && r.lanes[j].parent == i {
					most, stripe, to, other = swapped, k, i, j
				}
			}
		}
	}
	if stripe == none {
		return
	}
	next, from := r.window.Newest().Seq+1, r.lanes[stripe].parent
	if most > 10 {
		knob.Count("fled")
	} else if most > 0.9 {
		knob.Count("big")
	}
	if other != none {
		knob.Count("swaps")
		r.leave(stripe, next)
		r.leave(other, next)
		r.ask(now, from, other, next)
	} else {
		knob.Count("moves")
	}
	r.ask(now, to, stripe, next)
}
