package stream

import (
	"iter"
	"math"
)

// The base's blocks are dealt into stripes, as many as it has blocks at its nominal size. A stripe keeps to one path
// through the mesh. The deal moves on by one with each segment, so all stripes carry the same however the size varies.

// MaxStripes bounds their number.
const MaxStripes = 16

// Stripes is a set of stripes.
type Stripes uint16

// Stripe returns the set that holds one stripe.
func Stripe(k int) Stripes { return 1 << k }

// Has reports whether a stripe is in the set.
func (s Stripes) Has(k int) bool { return s&Stripe(k) != 0 }

// Len returns the number of stripes in the set.
func (s Stripes) Len() int { return Set(s).Len() }

// All yields the stripes in increasing order.
func (s Stripes) All() iter.Seq[int] { return Set(s).All() }

func (f Format) countStripes() int {
	blocks := f.Rate(1) * f.Segment.Seconds() / float64(blockLen(leastPackets))
	return int(min(max(math.Ceil(blocks), 1), MaxStripes))
}

// Stripes returns all of the stream's.
func (m *Manifest) Stripes() Stripes { return Stripe(m.stripes) - 1 }

// StripeRate returns the nominal bytes a second of each.
func (m *Manifest) StripeRate() float64 { return m.Format.Rate(1) / float64(m.stripes) }

// Base returns the blocks of the base.
func (m *Manifest) Base() Set { return m.Upto(1) &^ Only(ManifestPiece) }

// StripeOf returns the stripe of one of those.
func (m *Manifest) StripeOf(piece int) int { return int((uint32(piece) + m.Seq) % uint32(m.stripes)) }

// Blocks returns those of some stripes.
func (m *Manifest) Blocks(stripes Stripes) (blocks Set) {
	for piece := range m.Base().All() {
		if stripes.Has(m.StripeOf(piece)) {
			blocks |= Only(piece)
		}
	}
	return blocks
}
