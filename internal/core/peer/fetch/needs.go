package fetch

// The origin cannot see the mesh, so it cannot tell a block that has spread from one
// that a liar swallowed. Its children can, and tell it what they need.

import (
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/parents"
	"layermesh/internal/core/peer/schedule"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
)

const (
	// needsEvery is how often the origin is told, while there is anything to tell.
	needsEvery = 250 * time.Millisecond
	// A block is needed from unseenAge if no parent that serves has it. A late block
	// of the base is needed even if some have.
	unseenAge = 0.2
)

// tellNeeds tells the origin, if it is a parent, which blocks the viewer needs of it.
func (f *Fetcher) tellNeeds(now mesh.Time, p *Policy) {
	origin := f.Parents.Index(mesh.Origin)
	every := needsEvery
	if xneed && p.CatchingUp { every/=4 }
	if origin < 0 || !f.Clock.Known() || now-f.seeded.toldAt < time.Duration(f.gathered())*every {
		return
	}
	var serving parents.Set
	if !p.mainstay(f.Parents.At(origin)) { // or else the others could never send it all
		serving = f.Parents.Serving(now) &^ parents.Only(origin)
	}
	m := wire.Needs{Standing: f.seeded.standing(f, p)}
	for slot := range f.Window.All() {
		age := f.Clock.Age(now, slot.Manifest)
		if age < unseenAge {
			break
		}
		if f.hopeless(slot, f.Clock.PlayTime(slot.Due)-now) {
			continue // it would not take the offer
		}
		var needed stream.Set
		for piece := range (slot.Upto(f.Window.Aim(slot.Seq)) &^ slot.Have &^ f.outlook.at(slot.Seq).laned).All() {
			if f.Window.Holders(slot.Seq, piece)&serving == 0 || schedule.LateBase(slot.LayerOf(piece), age) {
				needed |= stream.Only(piece)
			}
		}
		if needed != 0 {
			m.Holdings = append(m.Holdings, wire.Holding{Seq: slot.Seq, Pieces: needed})
		}
	}
	if f.seeded.tell(now, m) {
		f.Uplink.Send(now, mesh.Origin, m.Append(f.Uplink.Buffer()))
	}
}
