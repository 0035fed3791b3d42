package emulate

// The sites and providers of a [World].

import (
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/lab/link"
	"layermesh/internal/lab/record"
	"layermesh/internal/lab/scenario"
)

// The two kinds of place, the inner first.
const (
	inSite = iota
	inProvider
	kinds
)

// seats is where a viewer is: the number of each of its places, or 0, and its leg inside that, in microseconds.
type seats [kinds]struct{ number, leg int32 }

// places is nil in a world that has none.
type places struct {
	seats    []seats // by viewer
	out, in  [kinds][]*link.Line
	scored   scenario.Span // when the scored segments are, on average, on their way
	imported []record.Imported
}

func newPlaces(plan *scenario.Plan) *places {
	early := plan.Format().Delay / 2
	p := &places{
		seats: make([]seats, len(plan.Audience)), imported: make([]record.Imported, len(plan.Audience)),
		scored: scenario.Span{From: time.Duration(plan.ScoreFromS*float64(time.Second)) - early, To: plan.Duration() - early},
	}
	for i := range plan.Audience {
		for kind, seat := range [kinds]scenario.Seat{plan.Audience[i].Site, plan.Audience[i].Provider} {
			p.seats[i][kind].number, p.seats[i][kind].leg = int32(seat.Number), int32(legOf(seat.RTT).Microseconds())
		}
	}
	for kind, all := range [kinds][]scenario.Place{plan.Sites, plan.Providers} {
		for _, place := range all {
			upload, download, buffer := place.Line()
			p.out[kind], p.in[kind] = append(p.out[kind], link.NewLine(upload, buffer)), append(p.in[kind], link.NewLine(download, buffer))
		}
	}
	return p
}

// of returns a node's seats. Servers have none.
func (p *places) of(a mesh.Addr) seats {
	if i := a - mesh.FirstViewer; p != nil && i < mesh.Addr(len(p.seats)) {
		return p.seats[i]
	}
	return seats{}
}

// leaves reports whether the way to another node leaves one's place of a kind.
func (s seats) leaves(kind int, other seats) bool {
	return s[kind].number != 0 && s[kind].number != other[kind].number
}

// inside returns the delay to another node in the innermost place that they share, if there is one.
func (s seats) inside(other seats) (time.Duration, bool) {
	for kind := range kinds {
		if s[kind].number != 0 && s[kind].number == other[kind].number {
			return time.Duration(s[kind].leg+other[kind].leg) * time.Microsecond, true
		}
	}
	return 0, false
}

// placeOf returns what a tracker knows of where viewers are, or nil if there are no places.
func (s *Env) placeOf() func(mesh.Addr) mesh.Place {
	if s.places == nil || s.Plan.Network.Unlabelled {
		return nil
	}
	return func(a mesh.Addr) mesh.Place {
		seats := s.places.of(a)
		return mesh.Place{Site: uint64(seats[inSite].number), Provider: uint64(seats[inProvider].number)}
	}
}

// Crosses reports whether a packet must pass a shared line, and so go by way of a [link.Hub]. What the CDN sends does not.
func (w *World) Crosses(p *link.Packet) bool {
	if w.places == nil || p.Member == cdnMember {
		return false
	}
	from, to := w.places.of(p.From), w.places.of(p.To)
	return from[inSite].number != to[inSite].number || from[inProvider].number != to[inProvider].number
}

// Lines implements [link.Topology].
func (w *World) Lines(list []*link.Line, sender, receiver mesh.Addr) []*link.Line {
	from, to := w.places.of(sender), w.places.of(receiver)
	for kind := range kinds {
		if from.leaves(kind, to) {
			list = append(list, w.places.out[kind][from[kind].number-1])
		}
	}
	for kind := kinds - 1; kind >= 0; kind-- {
		if to.leaves(kind, from) {
			list = append(list, w.places.in[kind][to[kind].number-1])
		}
	}
	return list
}

// Crossed implements [link.Topology].
func (w *World) Crossed(now mesh.Time, sender, receiver mesh.Addr, bytes, video int) {
	p := w.places
	if !p.scored.Contains(now) {
		return
	}
	from, to := p.of(sender), p.of(receiver)
	if from.leaves(inSite, to) {
		p.imported[sender-mesh.FirstViewer].SiteOut += int64(bytes)
	}
	if to.leaves(inSite, from) {
		p.imported[receiver-mesh.FirstViewer].SiteIn += int64(bytes)
	}
	if to.leaves(inProvider, from) || to[inProvider].number == 0 && to.leaves(inSite, from) {
		p.imported[receiver-mesh.FirstViewer].Video += int64(video)
	}
}

// Imported returns what has crossed shared lines for a viewer. No [link.Hub] may be running.
func (w *World) Imported(id int) record.Imported {
	if w.places == nil {
		return record.Imported{}
	}
	return w.places.imported[id]
}

// importerShare is the part of the base that a viewer must have had from outside its site, in the last countEvery, to be an importer.
const importerShare = 0.25

// watchImports notes a packet, for an event that may pick importers.
func (v *Viewer) watchImports(now mesh.Time, p *link.Packet) {
	places := v.env.places
	if trial := v.Plan.NextTrial(now); now >= trial-countEvery && places.of(p.To).leaves(inSite, places.of(p.From)) {
		v.imports += len(p.Frame().Body)
	}
}

// standsTrial reports whether such an event has come, and picks the viewer.
func (v *Viewer) standsTrial(now mesh.Time) (picked bool) {
	if v.Plan.NextTrial(now) == now {
		picked = float64(v.imports) > importerShare*v.env.Plan.Format().Rate(1)*countEvery.Seconds()
		v.imports = 0
	}
	return picked
}
