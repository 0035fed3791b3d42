package explore

// The one excuse for missing the base: that no system could have delivered it.

import (
	"cmp"
	"slices"
	"time"

	"gonum.org/v1/gonum/graph/network"
	"gonum.org/v1/gonum/graph/simple"

	"layermesh/internal/core/mesh"
	"layermesh/internal/lab/link"
	"layermesh/internal/lab/record"
	"layermesh/internal/lab/scenario"
	"layermesh/internal/lab/score"
)

const (
	// The stretches of a run that are examined begin and end on multiples of stretchStep. The flow is worked out
	// for the tightestStretches, by total upload. To overlook one can only deny an excuse.
	stretchStep       = 4 * time.Second
	tightestStretches = 3
	// No protocol can send a byte of video for less than these, which are the headers of full packets.
	plainCost  = 1.04
	webRTCCost = 1.08
	// The link model gives a new connection these round trips. On WebRTC three open a socket to the tracker, which
	// crashed too, one carries the signals, and five the handshake. But after a short outage, SCTP need only restart.
	plainTrips   = 3
	webRTCTrips  = 9
	restartTrips = 1.5
)

// stretch is the segments that are made and fall due within some time. Its figures are bytes of video.
type stretch struct {
	origin           float64
	give, take, need []float64 // by viewer
}

// impossible reports whether no system could have given every live viewer the base. It could not if, for some stretch, the
// maximum flow over the pairs that can connect is less than what is owed. Loss and requests are taken to cost nothing.
func impossible(plan *scenario.Plan) bool {
	var all []stretch
	format := plan.Format()
	delay, forgiven := format.Delay, forgivenOf(int((plan.DurationS-plan.ScoreFromS)/format.Segment.Seconds()))
	for first := time.Duration(plan.ScoreFromS * float64(time.Second)); first < plan.Duration(); first += stretchStep {
		for last := first + stretchStep; last <= plan.Duration(); last += stretchStep {
			all = append(all, stretchOf(plan, nominal(plan), forgiven, first-delay, scenario.Span{From: first - delay, To: last}))
		}
	}
	slices.SortStableFunc(all, func(a, b stretch) int { return cmp.Compare(b.load(), a.load()) })
	return slices.ContainsFunc(all[:min(len(all), tightestStretches)], func(s stretch) bool { return s.short(plan) })
}

// lostBacklogs returns when the segments were made that an outage held back for too long. Nothing can leave the origin until it has
// restarted and a viewer has connected. Only so many of the oldest are lost that a flow could deliver the rest by their deadlines.
func lostBacklogs(plan *scenario.Plan, size sizes) (lost []scenario.Span) {
	format := plan.Format()
	for _, held := range plan.Outages() {
		held.To += reconnection(plan, held.To-held.From)
		until := held.From
		for made := madeFrom(plan, held.From); made < held.To; made += format.Segment {
			due := made + format.Delay
			for until <= made && stretchOf(plan, size, 0, until, scenario.Span{From: min(held.To, due), To: due}).short(plan) {
				until = min(madeFrom(plan, until)+format.Segment, held.To)
			}
		}
		if until > held.From {
			lost = append(lost, scenario.Span{From: held.From, To: until})
		}
	}
	return lost
}

// reconnection returns how long the nearest viewer takes to connect to the origin after an outage.
func reconnection(plan *scenario.Plan, outage time.Duration) time.Duration {
	trip := (nearest(plan) + plan.OriginRTT) / 2
	switch {
	case plan.Network.Wire != scenario.WebRTC:
		return plainTrips * trip
	case outage <= link.RecallWait:
		return time.Duration(restartTrips * float64(trip))
	}
	return webRTCTrips * trip
}

// nearest returns the least round trip that any viewer drew. Two nodes are the mean of their draws apart.
func nearest(plan *scenario.Plan) time.Duration {
	return slices.MinFunc(plan.Audience, func(a, b scenario.Viewer) int { return cmp.Compare(a.RTT, b.RTT) }).RTT
}

// sizes returns the bytes of the base that was made at some time.
type sizes func(made time.Duration) float64

// nominal will do for a long stretch.
func nominal(plan *scenario.Plan) sizes {
	format := plan.Format()
	return func(time.Duration) float64 { return format.Rate(1) * format.Segment.Seconds() }
}

// recorded returns the true ones, which a backlog needs.
func recorded(plan *scenario.Plan, segments []record.Segment) sizes {
	return func(made time.Duration) float64 {
		if n := int((made - plan.FirstSegment()) / plan.Format().Segment); n < len(segments) {
			return float64(segments[n].Bytes[0])
		}
		return 0
	}
}

// madeFrom returns the first time, from some time on, at which a segment is made.
func madeFrom(plan *scenario.Plan, from time.Duration) time.Duration {
	first, segment := plan.FirstSegment(), plan.Format().Segment
	return first + (from-first+segment-1)/segment*segment
}

// stretchOf returns the segments that are made from some time on and fall due within a span, in which they must be sent.
// Each viewer may go without some. It has nothing to send until that could have come from the origin, and what it sends must have time to arrive.
// But it may take as soon as the nearest, since a stretch that is short excuses everyone.
func stretchOf(plan *scenario.Plan, size sizes, forgiven int, from time.Duration, span scenario.Span) stretch {
	format, cost := plan.Format(), plainCost
	if plan.Network.Wire == scenario.WebRTC {
		cost = webRTCCost
	}
	outages, near := plan.Outages(), nearest(plan)
	sending := func(from, rtt time.Duration) scenario.Span {
		return within(span, scenario.Span{From: from, To: span.To - (rtt+near)/4})
	}
	s := stretch{origin: plan.OriginUpload() * outside(sending(span.From, plan.OriginRTT), outages).Seconds() / cost}
	for i := range plan.Audience {
		v, owed := &plan.Audience[i], -float64(forgiven)*format.Rate(1)*format.Segment.Seconds()
		stay, cutOff := within(span, scenario.Span{From: max(v.Join, span.From+(plan.OriginRTT+near)/4), To: v.Leave}), v.CutOff()
		for made := madeFrom(plan, max(from, v.Join)); made+format.Delay <= min(span.To, v.Leave); made += format.Segment {
			flight := scenario.Span{From: made, To: made + format.Delay}
			if outside(flight, cutOff) == format.Delay && score.Owes(format.Rate(1), v.RateAt(made).Download, format.Delay-outside(flight, outages)) {
				owed += size(made)
			}
		}
		s.need = append(s.need, max(owed, 0))
		s.give = append(s.give, canSend(v, within(stay, sending(span.From+(plan.OriginRTT+v.RTT)/4, v.RTT)))/cost)
		s.take = append(s.take, v.Rates[0].Download*(stay.To-stay.From).Seconds()/cost) // no event widens a download
	}
	return s
}

// forgivenOf returns how many of the segments that a viewer is owed it may miss.
func forgivenOf(owed int) int { return max(owed/100, 1) }

// short reports whether some of what is owed cannot be delivered. Whoever passes it on, all that one viewer needs must leave the origin.
func (s stretch) short(plan *scenario.Plan) bool {
	owed := sum(s.need) - 1
	return s.origin+sum(s.give) < owed || s.origin < slices.Max(s.need) || s.flow(plan) < owed
}

// canSend returns the bytes that a viewer is able and willing to send in some part of its stay.
func canSend(v *scenario.Viewer, span scenario.Span) (bytes float64) {
	if !serves(v.Class) {
		return 0
	}
	until := mesh.Never
	for _, r := range slices.Backward(v.Rates) {
		bytes += r.Upload * outside(within(span, scenario.Span{From: r.From, To: until}), v.CutOff()).Seconds()
		until = r.From
	}
	return bytes
}

func serves(c *scenario.Class) bool {
	return !c.KeepsUpload && slices.Contains([]scenario.Behaviour{scenario.Honest, scenario.Understate, scenario.Overstate}, c.Behaviour)
}

// load returns what is owed, for each byte that can be sent.
func (s stretch) load() float64 { return sum(s.need) / max(s.origin+sum(s.give), 1) }

// flow returns the most of what is owed that can be delivered.
func (s stretch) flow(plan *scenario.Plan) float64 {
	const source, sink, origin = simple.Node(0), simple.Node(1), simple.Node(2) // MaxFlowDinic needs them numbered without gaps
	sender := func(i int) simple.Node { return simple.Node(2*i + 3) }
	receiver := func(i int) simple.Node { return simple.Node(2*i + 4) }
	g := simple.NewWeightedDirectedGraph(0, 0)
	join := func(from, to simple.Node, bytes float64) { g.SetWeightedEdge(g.NewWeightedEdge(from, to, bytes)) }
	g.AddNode(sink)
	join(source, origin, s.origin)
	for i, need := range s.need {
		join(source, sender(i), s.give[i])
		join(origin, receiver(i), need)
		join(receiver(i), sink, min(need, s.take[i]))
		for j, give := range s.give {
			if i != j && need > 0 && give > 0 && !plan.Unreachable(plan.Audience[i].Addr(), plan.Audience[j].Addr()) {
				join(sender(j), receiver(i), need)
			}
		}
	}
	return network.MaxFlowDinic(g, source, sink, 1e-6)
}

func sum(xs []float64) (total float64) {
	for _, x := range xs {
		total += x
	}
	return total
}

// within returns the part of one span that is in another.
func within(a, b scenario.Span) scenario.Span {
	from := max(a.From, b.From)
	return scenario.Span{From: from, To: max(from, min(a.To, b.To))}
}

// outside returns how much of a span is in none of some others, which do not overlap.
func outside(span scenario.Span, others []scenario.Span) time.Duration {
	left := span.To - span.From
	for _, other := range others {
		both := within(span, other)
		left -= both.To - both.From
	}
	return left
}
