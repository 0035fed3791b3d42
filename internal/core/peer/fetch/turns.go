package fetch

// A parent can say anything of its speed, and so be the first choice for a piece that it never
// sends. Whether it refuses, stays silent or leaves, it has had its turn, and the others have theirs.

import (
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/schedule"
	"layermesh/internal/core/peer/window"
)

// drawAfter is how many requests for a manifest or a block of the base may fail before the
// next parent is drawn by lot. Otherwise several boasters could each have a turn, until it was due.
const drawAfter = 3

// letDown notes that a request has come to nothing, unless that was known.
func (f *Fetcher) letDown(r *request) (first bool) {
	if first = r.fail(); first && f.Window.Contains(r.Seq) {
		f.Window.Fail(r.parent, r.Seq, r.Piece, f.Parents.Used())
	}
	return first
}

// takeTurns tells the scheduler what has come of the earlier requests for a want.
func takeTurns(w *schedule.Want, in *window.Window) {
	w.Failures, _ = in.Failures(w.Seq, w.Piece)
	if failures, untried := in.Failures(w.Seq, w.Piece); failures > 0 {
		w.Tried, w.ByLot = ^untried, failures >= drawAfter && w.Layer == 0
	} else {
		w.Tried, w.ByLot = 0, false
	}
}

// outOfTurn reports whether a request for a late block of the base was made of a parent that has had its
// turn, because the others who hold it were busy. It is not counted on, so one of them is asked when it can be.
func (f *Fetcher) outOfTurn(now mesh.Time, r *request) bool {
	failures, untried := f.Window.Failures(r.Seq, r.Piece)
	if failures < drawAfter || untried.Has(r.parent) || untried&f.Window.Holders(r.Seq, r.Piece) == 0 {
		return false
	}
	slot := f.Window.Slot(r.Seq)
	return slot != nil && schedule.LateBase(slot.LayerOf(r.Piece), f.Clock.Age(now, slot.Manifest))
}
