package sim

// Shared lines are at the hub. Between two steps, every packet that passes there before the next is known.
// Those that cross a line are taken through it then, in order of time and sender, and filed for their receivers.

import (
	"slices"

	"layermesh/internal/core/mesh"
	"layermesh/internal/lab/link"
)

// hub is an engine's [link.Hub], and that hub's carrier.
type hub struct {
	*engine
	lines    *link.Hub
	arrivals []arrival
}

// Carry implements [link.Carrier].
func (h *hub) Carry(p link.Packet) { h.post(h.workers[0], &p) }

// atHub returns when a packet passes there.
func (e *engine) atHub(p *link.Packet) mesh.Time { return p.At - e.world.Leg(p.To) }

// fileCrossing keeps a packet until the step in which it reaches the lines has ended.
func (e *engine) fileCrossing(w *worker, p *link.Packet) {
	list := &w.laterCrossing
	if day := int((e.atHub(p) + e.lag) / e.step); day < e.today+e.days {
		list = &w.crossing[day&(e.days-1)]
	}
	*list = append(*list, *p)
}

// run follows a step.
func (h *hub) run() {
	day := h.today & (h.days - 1)
	h.arrivals = h.arrivals[:0]
	for _, w := range h.workers {
		page := w.crossing[day]
		for i := range page {
			h.arrivals = append(h.arrivals, arrival{h.atHub(&page[i]), &page[i]})
		}
		w.crossing[day] = page[:0]
	}
	slices.SortFunc(h.arrivals, func(a, b arrival) int {
		if order := a.compare(b); order != 0 {
			return order
		}
		return int(a.packet.At - b.packet.At) // for two receivers
	})
	for _, a := range h.arrivals {
		h.lines.Cross(a.at, a.packet)
	}
	h.lines.Advance(h.now() + h.step)
}
