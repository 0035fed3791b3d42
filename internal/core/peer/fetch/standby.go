package fetch

// A viewer without a place pays its way as far as it can. It fetches a few rare blocks of each base, its seeds, and passes
// each on several times. One that is queued fetches nothing else, which raises the cover and so shortens its wait.

import (
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/parents"
	"layermesh/internal/core/serving"
	"layermesh/internal/core/stream"
)

const (
	// It fetches enough to fill its uplink if it sends each seedCopies times, from segments younger
	// than seedAge. One that is queued has nothing else to ask for, and goes on to queuedAge.
	seedCopies = 3.15
	seedAge    = 0.35
	queuedAge  = 0.8
	// With fewer than queuedChildren who are watching, that one would take more than it passed on.
	queuedChildren = 4
)

// onStandby reports whether the next block of a base is to be asked for on standby. A viewer without
// a place asks like any other for as much as it has lately given, in bytes a second.
func (p *Policy) onStandby(slot *serving.Slot, age float64, expected stream.Set, given float64) bool {
	if p.Waited > 0 && age > p.Waited {
		return true // it was made before the viewer came, and would only bring the first picture forward
	}
	if !p.Started && !p.Room.Roomy() && slot.Format.Hurried() && age > seedAge {
		return true // it has no picture to lose, and could not pass the block on in time
	}
	if p.Waited > 0 && age > xOld {
		return true
	}
	base := slot.Base()
	if xBr {
		given = p.Brings * slot.Format.Rate(1)
	}
	return (p.Standby || p.Aim == 0) && float64((base&(slot.Have|expected)).Len()+1) > given/slot.Format.Rate(1)*float64(base.Len())
}

// nextSeed returns the rarest block of a base that is on offer, if the viewer is to have another seed of it.
func (f *Fetcher) nextSeed(now mesh.Time, slot *serving.Slot, age float64, p *Policy) (rarest stream.Set) {
	base, coming := slot.Base(), slot.Have|f.outlook.at(slot.Seq).expected
	quota := int(p.Brings*float64(base.Len())/seedCopies + 0.5)
	if p.Aim > 0 {
		quota = int(float64(quota) * xSq)
	}
	switch {
	case p.Aim > 0 && (!p.Standby || p.Room.Roomy() || age > xSa), age >= queuedAge:
		return 0
	case p.Aim == 0 && f.Server.Watching() < queuedChildren:
		quota = 0
	}
	if oldest := age > queuedAge-1/float64(slot.Format.Window()); quota == 0 && (oldest || p.Aim > 0 && p.Room < 1) && !f.supplied(now) {
		quota = 1 // one of its parents must show that it is in the mesh, or it would not believe that there is no room
	}
	if (base & coming).Len() >= quota {
		return 0
	}
	fewest := parents.Max << 8
	for piece := range (base & f.Window.Offered(slot.Seq) &^ coming).All() {
		if n := f.Window.Holders(slot.Seq, piece).Len()<<8 + f.Rand.IntN(1<<8); n < fewest {
			rarest, fewest = stream.Only(piece), n
		}
	}
	return rarest
}

// supplied reports whether a parent that has served the viewer still offers blocks. One that sent a single block, and no more, is no witness.
func (f *Fetcher) supplied(now mesh.Time) bool {
	for i := range f.Parents.Serving(now).All() {
		if !f.Parents.At(i).Hollow() {
			return true
		}
	}
	return false
}
