package quality

// A picture that keeps changing is worse than a steady one that is a little poorer. A download that is
// near a layer's rate would cause that, and so would a layer that the mesh brings only now and then.

import (
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
)

const (
	// A layer that a viewer gives up may be taken again at once, as after a shock. But if the aim
	// turns downwards a second time within turnMemory, it stays below that layer for holdTime.
	turnMemory = 2 * time.Minute
	holdTime   = 40 * time.Second
	// That ends once a ladder that follows the audience has come down to eased of the rate that was too much.
	eased = 0.9
	// None of this applies for findingFeet after a viewer arrives.
	findingFeet = 20 * time.Second
)

// damper keeps a viewer from going back and forth between two qualities.
type damper struct {
	below      int       // the layers that it turned from
	rate       float64   // that they then had
	rose       bool      // the last change was upwards
	fell, held mesh.Time // when the aim last turned downwards, and until when it may not go back
}

// Undamp forgets the changes so far. It is for when the viewer chooses its quality, which must take effect however often it does.
func (p *Plan) Undamp() { p.damper = damper{} }

// most returns the most layers to aim for.
func (d *damper) most(now mesh.Time, f stream.Format) int {
	if now < d.held && f.Rate(d.below) > eased*d.rate {
		return d.below - 1
	}
	return stream.MaxLayers
}

// moved notes the aim before a choice, and after.
func (d *damper) moved(now mesh.Time, f stream.Format, from, to int) {
	if to == from {
		return
	}
	if to < from && d.rose {
		if d.fell != 0 && now-d.fell < turnMemory {
			d.held = now + holdTime
		}
		d.fell, d.below, d.rate = now, from, f.Rate(from)
	}
	d.rose = to > from
}
