package fetch

// A queued viewer does not wait idly. It fetches a few base blocks of each segment
// and passes each on several times, which raises the cover and so shortens its wait.

import (
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/serving"
	"layermesh/internal/core/stream"
)

const (
	// It fetches enough to fill its uplink if it sends each block queuedCopies times,
	// from segments younger than queuedAge.
	queuedCopies = 3.5 / 1.11
	queuedAge    = 0.8
	// With fewer than queuedChildren who are watching, it would take more than it passed on.
	queuedChildren = 4
	// It asks at queuedLead more priority. Each block that it gets comes back several times over,
	// and in a mesh that is behind, which needs that most, a young block would never have its turn.
	queuedLead = 80
)

// wanted returns the pieces of a segment that the viewer would like to hold.
func (f *Fetcher) wanted(now mesh.Time, slot *serving.Slot, age float64, p *Policy) stream.Set {
	if p.Aim > 0 {
		return slot.Upto(f.Window.Aim(slot.Seq))
	}
	// The rarest base block on offer, one at a time.
	base, coming := slot.Upto(1)&^stream.Only(stream.ManifestPiece), slot.Have|f.outlook.at(slot.Seq).expected
	var rarest stream.Set
	quota := int(p.Brings*float64(base.Len())/queuedCopies + 0.5)
	if f.Server.Watching() < queuedChildren {
		quota = 0
	}
	if oldest := age > queuedAge-1/float64(slot.Format.Window()); quota == 0 && oldest && f.Parents.Serving(now) == 0 {
		quota = 1 // it has only its parents' word that the mesh is full, so one of them must show that it is in the mesh
	}
	if age < queuedAge && (base&coming).Len() < quota {
		rarest = f.rarest(slot.Seq, base&^coming)
	}
	return rarest | f.dare(slot, age, p)
}

// dare returns the blocks of a base that are held by a parent which says that the mesh has room. They are asked
// of no other, so the mesh loses nothing if that is false. If it sends them, it is believed.
func (f *Fetcher) dare(slot *serving.Slot, age float64, p *Policy) (blocks stream.Set) {
	if sanguine := f.Parents.Sanguine(p.Supply); sanguine != 0 && age < queuedAge {
		for piece := range (slot.Upto(1) &^ slot.Have).All() {
			if f.Window.Holders(slot.Seq, piece)&sanguine != 0 {
				blocks |= stream.Only(piece)
			}
		}
	}
	return blocks
}
