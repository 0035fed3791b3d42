package emulate

import (
	"cmp"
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
	plan      *scenario.Plan
	ends      []end // by viewer
	originLeg time.Duration
	splits    bool // some partition is planned
	places    *places
}

// end is what a route needs of a viewer. Every frame needs two of these, so they are kept small enough to stay in cache.
type end struct {
	leg int32 // in microseconds
	// nat is one bit for the kind that it is behind, and meets has those that it can always reach. For the rest, the plan must be asked.
	nat, meets uint8
}

func endOf(v *scenario.Viewer, onlyNATsBar bool) end {
	e := end{leg: int32(legOf(v.RTT).Microseconds())}
	for i, nat := range [...]scenario.NAT{scenario.OpenNAT, scenario.ConeNAT, scenario.SymmetricNAT} {
		if nat == cmp.Or(v.Class.NAT, scenario.OpenNAT) {
			e.nat = 1 << i
		}
		if onlyNATsBar && v.Class.NAT.Meets(nat) {
			e.meets |= 1 << i
		}
	}
	return e
}

func legOf(rtt time.Duration) time.Duration { return max(minLeg, (rtt / 4).Round(time.Microsecond)) }

// NewWorld returns a plan's network.
func NewWorld(plan *scenario.Plan) *World {
	w := &World{plan: plan, ends: make([]end, len(plan.Audience)), originLeg: legOf(plan.OriginRTT)}
	w.splits = slices.ContainsFunc(plan.Events, func(e scenario.Event) bool { return e.Do == scenario.Partition })
	if plan.HasPlaces() {
		w.places = newPlaces(plan)
	}
	splitSite := slices.ContainsFunc(plan.Sites, func(p scenario.Place) bool { return p.Split })
	onlyNATsBar := plan.Network.UnreachablePercent == 0 && !splitSite
	for i := range plan.Audience {
		w.ends[i] = endOf(&plan.Audience[i], onlyNATsBar)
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

// endAt takes any address that is not a planned viewer's to be beside the origin.
func (w *World) endAt(a mesh.Addr) end {
	if i := a - mesh.FirstViewer; i < mesh.Addr(len(w.ends)) {
		return w.ends[i]
	}
	return end{leg: int32(w.originLeg.Microseconds())}
}

// farLeg returns a node's leg to those outside its places.
func (w *World) farLeg(a mesh.Addr) time.Duration {
	return time.Duration(w.endAt(a).leg) * time.Microsecond
}

// Route implements link.World.
func (w *World) Route(now mesh.Time, from, to mesh.Addr) (time.Duration, bool) {
	barred := w.endAt(from).meets&w.endAt(to).nat == 0 && w.plan.Unreachable(from, to)
	cut := barred || w.splits && w.plan.Partitioned(from, to, now)
	if w.places != nil {
		if delay, ok := w.places.of(from).inside(w.places.of(to)); ok {
			return delay, !cut
		}
	}
	return w.farLeg(from) + w.farLeg(to), !cut
}
