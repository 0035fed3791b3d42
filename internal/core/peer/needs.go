package peer

// The origin cannot see the mesh, so it cannot tell a block that has spread from one
// that a liar swallowed. Its children can, and tell it what they need.

import (
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
)

const (
	// needsEvery is how often the origin is told, while there is anything to tell.
	needsEvery = 250 * time.Millisecond
	// A block is needed from unseenAge if no parent that serves has it, and a base
	// block from lateAge even if some have.
	unseenAge = 0.2
	lateAge   = 0.6
	// mainstayShare is the part of the supply from which one parent's share is much of it.
	mainstayShare = 0.4
)

// needs is what the origin was last told, and when.
type needs struct {
	wire.Needs
	told mesh.Time
}

// tellNeeds tells the origin, if it is a parent, which blocks the viewer needs of it.
func (p *Peer) tellNeeds(now mesh.Time) {
	n, origin := &p.needs, p.parents.index(mesh.Origin)
	if origin < 0 || !p.clock.Known() || now-n.told < time.Duration(p.ticksToRound())*needsEvery {
		return
	}
	var serving uint32
	if !p.mainstay(&p.parents.all[origin]) { // or else the others could never send it all
		serving = p.parents.serving(now) &^ (1 << origin)
	}
	wasInNeed := len(n.Holdings) > 0
	n.Holdings = n.Holdings[:0]
	for slot := range p.server.All() {
		seg, age := p.window.at(slot.Seq), p.clock.Age(now, slot.Manifest)
		if age < unseenAge {
			break
		}
		h := wire.Holding{Seq: slot.Seq}
		for piece := range (slot.Upto(seg.aim) &^ slot.Have).All() {
			if seg.holders[piece]&serving == 0 || lateBase(slot.LayerOf(piece), age) {
				h.Pieces |= stream.Only(piece)
			}
		}
		if h.Pieces != 0 {
			n.Holdings = append(n.Holdings, h)
		}
	}
	if wasInNeed || len(n.Holdings) > 0 {
		n.told = now
		p.up.Send(now, mesh.Origin, n.Append(p.up.Buffer()))
	}
}

func lateBase(layer int, age float64) bool { return layer == 0 && age > lateAge }

// mainstay reports whether much of the supply is one parent's share alone.
func (p *Peer) mainstay(q *parent) bool {
	return p.supply() > 0 && q.report.Share >= mainstayShare*p.supply()
}
