package quality

import (
	"time"

	"layermesh/internal/core/knob"
	"layermesh/internal/core/mesh"
)

type rest struct {
	layers int
	left   float64
}

func (r *rest) limit(layers int) int {
	if r.left > 0 {
		return min(layers, r.layers)
	}
	return layers
}

func (r *rest) pass(late float64) {
	r.left -= 0.5 * min(max(1+(knob.RestLate-late)/0.05, 0.25), 4)
}

// Played follows each segment.
func (p *Plan) Played(now mesh.Time, layers int, late float64) {
	seq, _ := p.window.Span()
	slot := p.window.Slot(seq)
	if knob.Rest == 0 || slot == nil || layers == 0 || layers >= min(p.window.Aim(seq), p.Layers()) || late < knob.RestLate || now-p.joined < 8*time.Second {
		return
	}
	for piece := range (slot.Upto(layers+1) &^ slot.Have).All() {
		if p.window.Holders(seq, piece).Len() < 4 {
			return
		}
		if n, _ := p.window.Failures(seq, piece); n == 0 {
			return
		}
	}
	lot := p.selector.lot * 1000
	lot -= float64(int(lot))
	p.rest = rest{layers: p.Layers() - 1, left: knob.Rest * (0.3 + 1.4*lot)}
}
