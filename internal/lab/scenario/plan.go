package scenario

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"layermesh/internal/core/mesh"
)

// Plan is a scenario with every draw made. It depends on the scenario alone, so
// the hosts of a swarm agree on it without talking. Its times count from the
// start of the run, and its rates are bytes a second.
type Plan struct {
	*Scenario
	// Audience is everyone who ever joins, in order of arrival.
	Audience []Viewer
	// OriginRTT is the origin's end of a round trip: the middle of the range.
	OriginRTT time.Duration
	// Sites and Providers are each one of the scenario's, in the order of their numbers.
	Sites, Providers []Place
}

// Viewer is one member of the audience, and all that will happen to it.
type Viewer struct {
	ID    int // its index in the Audience
	Class *Class
	Join  time.Duration
	Leave time.Duration // the end of the run, if it stays
	Exit  Exit
	RTT   time.Duration // its draw; a pair's round trip is the mean of two
	Skew  time.Duration // how far ahead its wall clock is
	// Rates are its true rates. The first holds from Join, and is all that the
	// peer may be told.
	Rates      []Rate
	Pauses     []Span // in order, without overlaps
	Stalls     []Span // likewise. They are as pauses, but the viewer is owed whatever does not fall due in one.
	Partitions []Side

	Site, Provider Seat
	// Trials are the times at which it crashes if it has been fetching from outside its site, in order.
	Trials []time.Duration
}

// NextTrial returns the first of those from some time on, or [mesh.Never].
func (v *Viewer) NextTrial(from time.Duration) time.Duration {
	if i, _ := slices.BinarySearch(v.Trials, from); i < len(v.Trials) {
		return v.Trials[i]
	}
	return mesh.Never
}

// Exit is how a viewer goes.
type Exit uint8

// The ways to go.
const (
	Stays   Exit = iota // it is there when the run ends
	Crashes             // silence: no goodbye and no reset
	SaysBye
)

// Rate is a viewer's link from some time on.
type Rate struct {
	From             time.Duration
	Upload, Download float64
}

// Span is the time from From up to, but not including, To.
type Span struct{ From, To time.Duration }

// Contains reports whether t is in the span.
func (s Span) Contains(t time.Duration) bool { return s.From <= t && t < s.To }

// Side is a spell on the far side of a partition, with the others of its Group.
type Side struct {
	Span
	Group int
}

// Addr returns the viewer's address in the mesh.
func (v *Viewer) Addr() mesh.Addr { return mesh.FirstViewer + mesh.Addr(v.ID) }

// RateAt returns the viewer's true rates at a time.
func (v *Viewer) RateAt(t time.Duration) Rate {
	i := len(v.Rates) - 1
	for i > 0 && v.Rates[i].From > t {
		i--
	}
	return v.Rates[i]
}

// CutOff returns when the viewer is paused or partitioned, in order and without overlaps.
func (v *Viewer) CutOff() []Span {
	spans := slices.Clone(v.Pauses)
	for _, side := range v.Partitions {
		spans = append(spans, side.Span)
	}
	return Merge(spans)
}

// FrozenAt reports whether the viewer is paused or stalled at a time, and when that may next change, or [mesh.Never].
func (v *Viewer) FrozenAt(t time.Duration) (frozen bool, until time.Duration) {
	until = mesh.Never
	for _, spans := range [...][]Span{v.Pauses, v.Stalls} {
		switch i := sort.Search(len(spans), func(i int) bool { return spans[i].To > t }); {
		case i == len(spans):
		case spans[i].Contains(t):
			frozen, until = true, min(until, spans[i].To)
		default:
			until = min(until, spans[i].From)
		}
	}
	return frozen, until
}

// Viewer returns the viewer at an address, or nil for any other node.
func (p *Plan) Viewer(a mesh.Addr) *Viewer {
	if a < mesh.FirstViewer || a-mesh.FirstViewer >= mesh.Addr(len(p.Audience)) {
		return nil
	}
	return &p.Audience[a-mesh.FirstViewer]
}

// Unreachable reports whether two nodes can never connect. Everyone can reach
// the trackers, and all who have UDP can reach the origin.
func (p *Plan) Unreachable(a, b mesh.Addr) bool {
	va, vb := p.Viewer(a), p.Viewer(b)
	if va == nil || vb == nil {
		v := cmp.Or(va, vb)
		return v != nil && v.Class.NAT == Blocked && !a.IsTracker() && !b.IsTracker()
	}
	if va.Site.Shares(vb.Site) && va.Class.NAT != Blocked && vb.Class.NAT != Blocked {
		return va.Site.Place(p.Sites).Split
	}
	if !va.Class.NAT.Meets(vb.Class.NAT) {
		return true
	}
	// A generator seeded with the pair serves as a hash of it.
	var pair rand.PCG
	pair.Seed(uint64(p.Seed), uint64(min(a, b))<<32|uint64(max(a, b)))
	return float64(pair.Uint64()>>11)/(1<<53) < p.Network.UnreachablePercent/100
}

// Partitioned reports whether a partition lies between two nodes at a time.
func (p *Plan) Partitioned(a, b mesh.Addr, t time.Duration) bool {
	va, vb := p.Viewer(a), p.Viewer(b)
	return va.beyond(vb, t) || vb.beyond(va, t)
}

// beyond reports whether v is behind a partition that other is not behind. A
// nil viewer is on the origin's side of them all.
func (v *Viewer) beyond(other *Viewer, t time.Duration) bool {
	if v == nil {
		return false
	}
	for _, side := range v.Partitions {
		same := func(s Side) bool { return s.Group == side.Group && s.Contains(t) }
		if side.Contains(t) && (other == nil || !slices.ContainsFunc(other.Partitions, same)) {
			return true
		}
	}
	return false
}

// Merge sorts spans and joins those that touch, in place.
func Merge(spans []Span) []Span {
	slices.SortFunc(spans, func(a, b Span) int { return cmp.Compare(a.From, b.From) })
	merged := spans[:0]
	for _, s := range spans {
		if last := len(merged) - 1; last >= 0 && s.From <= merged[last].To {
			merged[last].To = max(merged[last].To, s.To)
		} else {
			merged = append(merged, s)
		}
	}
	return merged
}
