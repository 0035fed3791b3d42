package downlink

// A link with little room beyond the base is filled by whatever else the viewer does: adverts from more parents, handshakes
// to find them, a try at another layer. Those are just what a viewer does when its base is late, so it must know that its own link is why.

import (
	"time"

	"layermesh/internal/core/mesh"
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
func (d *Downlink) Holds() bool { return d.began < d.lean.common }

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

// SetTight says whether the viewer has several parents, in a mesh whose uplinks are all busy.
func (d *Downlink) SetTight(tight bool) { d.tight = tight }

// blamed reports whether to put queues or losses down to the link, given the rate that came through. In a tight mesh they are mostly in
// parents' uplinks, and a false limit keeps a viewer from catching up. So a first one needs a queue common to all, and a link that was in use.
func (d *Downlink) blamed(through float64) bool {
	if !d.tight || d.sole || d.Rate() > 0 {
		return true
	}
	return d.Holds() && through >= videoShare*d.format.Rate(1)
}
