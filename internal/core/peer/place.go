package peer

// How much room a viewer finds in the mesh, and what admission and playout are told of its place.

import (
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/admission"
	"layermesh/internal/core/peer/neighbours"
	"layermesh/internal/core/peer/parents"
	"layermesh/internal/core/peer/playout"
)

const (
	// joinTrips is about how many round trips a newcomer needs before it can ask for anything: to a tracker, and then to a parent.
	joinTrips = 11
	// A newcomer is not told of a turn that comes within briefTurn, which is less than joining takes anyway.
	briefTurn = 2 * time.Second
	// surelyRoomy is more cover than most votes in a tight mesh show, even in a rush.
	surelyRoomy = 2.5
)

// ownRoom is the room that the viewer can see for itself, until it has a picture. In a rush the votes are seconds
// behind, and a crowd that went back for old segments on their word would keep the young ones from spreading.
func (p *Peer) ownRoom(now mesh.Time) admission.Room {
	room, f := p.room(), p.window.Format()
	if p.playout.Watching() || p.site.Follows() || p.parents.Trusted().Len() < parents.Few {
		return room
	}
	if implied := p.parents.ImpliedSupply(); implied > 0 && !p.playout.Started() {
		implied *= max(neighbours.UsualParents(p.tide.Guess(), f)/float64(max(p.parents.Wanted(), parents.Least)), 1) // it has yet to want as many
		room = min(room, max(admission.Room(implied/f.Rate(1)), admission.TightCover))
	}
	return room
}

// ownLevel is the tide, unless the viewer is short of the base in a poor corner of the mesh, as behind a strict NAT. The votes
// there come from the other side, and upper layers taken on their word would use up the little upload that reaches it and its like.
func (p *Peer) ownLevel(now mesh.Time) float64 {
	settled := p.playout.Watching() && now-p.joined > neighbours.FindingFeet
	if own := p.parents.Supply(now); settled && own < p.tide.Supply()/2 && p.plan.Short(now) {
		return min(p.tide.Level(), own)
	}
	return p.tide.Level()
}

// unsure reports whether the viewer is a newcomer that has yet to see room for more than the base.
func (p *Peer) unsure(now mesh.Time) bool { return !p.playout.Started() && !p.ownRoom(now).Roomy() }

// starting reports whether the viewer is hurrying to its first picture, which only a roomy mesh can afford.
func (p *Peer) starting(now mesh.Time) bool {
	return (!p.playout.Started() || p.Sources.parent.Backs()) && now-p.joined < p.window.Format().Delay/2+joinTrips*p.trackers.RoundTrip() && p.ownRoom(now).Roomy()
}

// waited returns the part of the delay for which the viewer has waited for a picture in a mesh that is not roomy, or else 0.
func (p *Peer) waited(now mesh.Time) float64 {
	if f := p.window.Format(); !p.playout.Watching() && !p.ownRoom(now).Roomy() {
		return float64(now-p.gate.Since()+f.Segment/4) / float64(f.Delay)
	}
	return 0
}

func (p *Peer) forAdmission(now mesh.Time) admission.Reading {
	if p.site.Follows() {
		return p.amongMates()
	}
	base, cover := p.window.Format().Rate(1), p.cover()
	lonely := p.parents.Trusted().Len() < parents.Few
	if told := p.parents.ReportedSupply() / base; !lonely && admission.Room(told).Roomy() {
		cover = max(cover, told) // its own links are a poor corner, so its going would make room for nobody
	}
	if lonely {
		cover = max(cover, p.parents.Supply(now)/base) // few votes can be old ones, from an outage
	}
	return admission.Reading{
		Delay: p.window.Format().Delay, Cover: cover, Lateness: p.parents.Lateness(),
		Brings: p.budget.Goodput() / base, Measured: p.uplink.Measured() || p.budget.Upload() == 0,
		Watching: p.playout.Watching(), InHand: p.plan.InHand(now), Dark: p.playout.Dark(), Backlog: p.plan.CatchingUp(now),
		Granted: p.lanes.Granted(), Served: p.parents.Serving(now) != 0 && p.parents.Hollow() < parents.Few,
		Lonely: lonely, Choked: p.congestion.Choked(now),
	}
}

func (p *Peer) forPlayout(now mesh.Time) playout.Place {
	return playout.Place{
		Aim: p.aim(), Since: p.gate.Since(), Full: p.gate.Full(), EverQueued: p.gate.EverQueued(), Roomy: p.window.IsOpen() && p.ownRoom(now).Roomy(),
		Narrow: p.downlink.Lean(), Choked: p.congestion.Choked(now), HeldUp: p.congestion.HasWitness() || p.parents.Discredited(now) != 0,
		Rushed: p.trackers.Schedule().Busy() && !p.parents.Has(mesh.Origin), Gathering: p.neighbours.Gathering(now, p.window.Format()),
		InLine: p.trackers.Schedule().Turn(now) > p.joined+briefTurn && p.parents.Alive(now) == 0,
		CutOff: p.tide.CutOffAt(), Backed: p.Sources.parent.Backs(), Stocking: p.Sources.parent.Stocking(now), HeldOut: p.Sources.parent.Stats().AllFull && p.parents.Alive(now) == 0,
	}
}
