package emulate

import (
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/lab/scenario"
)

// minLeg makes the shortest round trip 2 ms. With none at all, no two nodes
// could be simulated independently for any time.
const minLeg = 500 * time.Microsecond

// World is the network of a plan. Since a pair's round trip is the mean of two
// draws, it is a star: every packet travels the sender's leg to a hub, and then
// the receiver's. Two nodes in one site or provider have shorter legs to each other.
type World struct {
	plan *scenario.Plan
	// Every frame needs two of these, so they are kept small enough to stay in
	// cache: microseconds, by viewer.
	legs      []int32
	originLeg time.Duration
	barriers  bool // some pairs are unreachable
	splits    bool // some partition is planned
	places    *places
}

func legOf(rtt time.Duration) time.Duration { return max(minLeg, (rtt / 4).Round(time.Microsecond)) }

// NewWorld returns a plan's network.
func NewWorld(plan *scenario.Plan) *World {
	w := &World{plan: plan, legs: make([]int32, len(plan.Audience)), originLeg: legOf(plan.OriginRTT)}
	for i := range plan.Audience {
		w.legs[i] = int32(legOf(plan.Audience[i].RTT).Microseconds())
	}
	w.barriers = plan.Network.UnreachablePercent > 0 || slices.ContainsFunc(plan.Classes, func(c scenario.Class) bool { return !c.NAT.Meets(c.NAT) })
	w.splits = slices.ContainsFunc(plan.Events, func(e scenario.Event) bool { return e.Do == scenario.Partition })
	if plan.HasPlaces() {
		w.places = newPlaces(plan)
		w.barriers = w.barriers || slices.ContainsFunc(plan.Sites, func(p scenario.Place) bool { return p.Split })
	}
	return w
}

// Leg returns the shortest delay between a node and the hub.
func (w *World) Leg(a mesh.Addr) time.Duration {
	if w.places != nil {
		seats := w.places.of(a)
		if both, ok := seats.inside(seats); ok {
			return both / 2
		}
	}
	return w.farLeg(a)
}

// farLeg returns a node's leg to those outside its places. Any address that is not a
// planned viewer's is taken to be beside the origin.
func (w *World) farLeg(a mesh.Addr) time.Duration {
	if i := a - mesh.FirstViewer; i < mesh.Addr(len(w.legs)) {
		return time.Duration(w.legs[i]) * time.Microsecond
	}
	return w.originLeg
}

// Route implements link.World.
func (w *World) Route(now mesh.Time, from, to mesh.Addr) (time.Duration, bool) {
	cut := w.barriers && w.plan.Unreachable(from, to) || w.splits && w.plan.Partitioned(from, to, now)
	if w.places != nil {
		if delay, ok := w.places.of(from).inside(w.places.of(to)); ok {
			return delay, !cut
		}
	}
	return w.farLeg(from) + w.farLeg(to), !cut
}
