package stream

import (
	"iter"
	"math"
)

// The base's blocks are dealt into stripes, about one block of each segment to a stripe. A stripe keeps to one path
// through the mesh. The deal moves on by one with each segment, so all stripes carry the same however the sizes vary.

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

// Stripes returns how many the base has.
func (f Format) Stripes() int {
	blocks := f.Rate(1) * f.Segment.Seconds() / float64(blockLen(leastPackets))
	return int(min(math.Ceil(blocks), MaxStripes))
}

// StripeRate returns the bytes a second of each.
func (f Format) StripeRate() float64 { return f.Rate(1) / float64(f.Stripes()) }

// Base returns the blocks of the base.
func (m *Manifest) Base() Set { return m.Upto(1) &^ Only(ManifestPiece) }

// StripeOf returns the stripe of a block of the base.
func (m *Manifest) StripeOf(piece int) int { return (piece + int(m.Seq)) % m.Format.Stripes() }
