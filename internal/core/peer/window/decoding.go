package window

// Above the base, a segment's pictures may refer to those of the one before. These say what can be decoded.

import (
	"iter"
	"math"

	"layermesh/internal/core/serving"
	"layermesh/internal/core/stream"
)

// Show returns how many of the next segment's lowest layers are to be shown, and takes it that they are.
//
// In mid-group, a viewer can fall only to the base. So if it is about to lose a rendition,
// and can keep a lower one to the end of the group, it takes that from the start.
func (w *Window) Show(held int) (layers int) {
	if held == 0 {
		return 0
	}
	m := w.Slot(w.next).Manifest
	_, plan := w.played.Could(m, held)
	lasting := plan.Decoded
	for slot := w.Slot(w.next + 1); slot != nil && slot.Run.Continues != 0; slot = w.Slot(slot.Seq + 1) {
		_, plan = plan.Could(slot.Manifest, w.Expected(slot, 0))
		if both := lasting & plan.Decoded; both > stream.Layers(0).With(0) {
			lasting = both
		}
	}
	for !lasting.Has(m.RenditionOf(held - 1)) {
		held--
	}
	layers, w.played = w.played.Show(m, held)
	return layers
}

// Expected returns how many layers of a segment are aimed for, or will be whole once some pieces have come.
func (w *Window) Expected(slot *serving.Slot, coming stream.Set) int {
	return max(w.Aim(slot.Seq), slot.Playable(slot.Have|coming))
}

// Playheads yields the segments that are held, oldest first, each with where a decoder could have got to before it.
// That follows from what is expected of the earlier ones, which the caller may change as it goes.
func (w *Window) Playheads(coming func(seq uint32) stream.Set) iter.Seq2[*serving.Slot, stream.Playhead] {
	return func(yield func(*serving.Slot, stream.Playhead) bool) {
		before := w.played
		for slot := range w.All() {
			if w.Relays {
				before = stream.Playhead{Seq: slot.Seq - 1, Decoded: math.MaxUint8}
			} else if slot.Seq != w.next { // any manifest between them may yet come, and be like the last
				before.Seq = slot.Seq - 1
			}
			if !yield(slot, before) {
				return
			}
			_, before = before.Could(slot.Manifest, w.Expected(slot, coming(slot.Seq)))
		}
	}
}

// Trim lowers each aim to what could be decoded.
func (w *Window) Trim() {
	for slot, before := range w.Playheads(w.Elsewhere) {
		aim, _ := before.Could(slot.Manifest, w.Aim(slot.Seq))
		w.SetAim(slot.Seq, aim)
	}
}
