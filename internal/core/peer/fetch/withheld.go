package fetch

// Parents that serve all but one block of a base have served nothing. The viewer needs another
// before that base is due, and then has reason to keep the one that sent it.

import (
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/parents"
	"layermesh/internal/core/peer/schedule"
	"layermesh/internal/core/peer/window"
	"layermesh/internal/core/serving"
	"layermesh/internal/core/stream"
)

// Withheld reports whether a late block of the base is offered by no parent, or a manifest was kept back by many. A block that has
// been asked for in vain counts too, if half of a later base has come: the viewer's own link is then not to blame.
func (f *Fetcher) Withheld(now mesh.Time) bool {
	if !f.Clock.Known() {
		return false
	}
	inVain := false
	for seq, end := f.Window.Span(); seq != end; seq++ { // a newer manifest, from a new parent, does not make up for one
		if failures, _ := f.Window.Failures(seq, stream.ManifestPiece); failures >= 2*drawAfter && f.Window.Slot(seq) == nil && seq < f.Window.Newest().Seq {
			return true
		}
	}
	for slot := range f.Window.All() {
		if inVain && 2*window.Progress(slot, 0) >= 1 {
			return true
		}
		for piece := range (slot.Upto(min(f.Window.Aim(slot.Seq), 1)) &^ slot.Have).All() {
			if f.unobtainable(now, slot, piece, f.Parents.Used()) {
				if inVain = true; f.Window.Holders(slot.Seq, piece) == 0 {
					return true
				}
			}
		}
	}
	return false
}

// callOn gives a new parent the next turn at each block of the base that has often been asked for in vain.
// It is only for one that a tracker named. Anyone else waits behind those who were there, since it may be one of them under a new address.
func callOn(w *window.Window, i int) {
	for slot := range w.All() {
		for piece := range (slot.Upto(1) &^ slot.Have).All() {
			if failures, _ := w.Failures(slot.Seq, piece); failures >= drawAfter {
				w.GiveTurn(i, slot.Seq, piece)
			}
		}
	}
}

// unobtainable reports whether a block is of a late base, and some parents do not offer it, or it has often been asked for in vain.
func (f *Fetcher) unobtainable(now mesh.Time, slot *serving.Slot, piece int, from parents.Set) bool {
	failures, _ := f.Window.Failures(slot.Seq, piece)
	return (f.Window.Holders(slot.Seq, piece)&from == 0 || failures >= drawAfter) && schedule.LateBase(slot.LayerOf(piece), f.Clock.Age(now, slot.Manifest))
}

// noteRescue credits a parent that the viewer has just sought out with a block that the others would not send.
func (f *Fetcher) noteRescue(now mesh.Time, i int, slot *serving.Slot, piece int) {
	q := f.Parents.At(i)
	if q.Chosen() && now-q.Since() < slot.Format.Delay/2 && f.unobtainable(now, slot, piece, ^parents.Only(i)) {
		q.Rescue(now)
	}
}
