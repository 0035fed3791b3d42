package fetch

// Quicker first hops cost messages. They pay only where blocks have used much of a short delay before any parent offers them.

import (
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/parents"
	"layermesh/internal/core/serving"
	"layermesh/internal/core/wire"
)

const (
	// The mesh is deep once the last depthBlocks or so of the upper layers were deepAge old when they were first offered.
	// Quicker hops make them younger, so it stays so until they are under shallowAge.
	depthBlocks = 200
	deepAge     = 750 * time.Millisecond
	shallowAge  = 650 * time.Millisecond
	// There, a fast viewer may have fastSlots more requests open with a fast parent.
	fastSlots = 2
)

// depth is how far the viewer is from where blocks enter the mesh.
type depth struct {
	age  time.Duration
	deep bool
}

// noteOffer takes in a holding, before the window does.
func (f *Fetcher) noteOffer(now mesh.Time, h wire.Holding) {
	slot := f.Window.Slot(h.Seq)
	if slot == nil || !slot.Format.Hurried() || slot.Format.Sliced {
		return
	}
	news := h.Pieces & slot.Upto(f.Window.Aim(h.Seq)) &^ slot.Upto(1) &^ slot.Have &^ f.Window.Offered(h.Seq)
	if news == 0 || !f.Clock.Known() {
		return
	}
	d, age := &f.depth, slot.Format.Delay-(f.Clock.PlayTime(slot.Due)-now)
	d.age += (min(age, slot.Format.Delay) - d.age) * time.Duration(news.Len()) / depthBlocks
	d.deep = d.age > deepAge || d.deep && d.age > shallowAge
}

// Deep reports whether the mesh is, and has the room to quicken its first hops.
func (f *Fetcher) Deep() bool { return f.depth.deep && f.round.Haste == 1 }

// hastens reports whether the link from a parent is one of those hops.
func (f *Fetcher) hastens(q *parents.Parent, p *Policy) bool {
	return f.Deep() && serving.Fast(p.Upload, p.Supply) && serving.Fast(q.Report().Upload, p.Supply)
}
