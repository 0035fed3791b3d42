package downlink

// A link with little room beyond the base is filled by whatever else the viewer does: adverts from more parents, handshakes
// to find them, a try at another layer. Those are just what a viewer does when its base is late, so it must know that its own link is why.

import (
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/x"
)

const (
	// A limit lapses so that it can be tried. Until leanMemory has passed, or the link has carried twice
	// the base, that is no reason to take it for wide: it gets only the layers that fit in leanStep times what comes.
	leanMemory = 15 * time.Second
	leanStep   = 1.3
)

// leanness is the evidence that a link has little room beyond the base.
type leanness struct {
	until  mesh.Time // it had
	common mesh.Time // until when a queue that nearly all parents' frames have met speaks for it
}

// Queued takes the delay that nearly all parents' frames have in common. No parent's uplink can cause that.
func (d *Downlink) Queued(now mesh.Time, by time.Duration) {
	if by > queued {
		d.lean.common = now + leanMemory
	}
}

// Holds reports whether the viewer's own link has lately been seen to hold its frames up.
func (d *Downlink) Holds() bool { return x.On("xHolds") || d.began < d.lean.common }

// Lean reports whether the link seems to have little room beyond the base, or lately did.
// Among slow parents, the cause may be their own uplinks: see [Downlink.Holds].
func (d *Downlink) Lean() bool { return d.Cramped(1) || d.began < d.lean.until }

// reviewLeanness follows an epoch, given the rate that has lately come through.
func (d *Downlink) reviewLeanness(through float64) {
	if d.Cramped(1) {
		d.lean.until = d.began + leanMemory
	} else if crampedUse*through > d.format.Rate(1) {
		d.lean.until = 0
	}
}
