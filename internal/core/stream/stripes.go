package stream

import (
	"iter"

	"layermesh/internal/core/mesh"
)

// Each layer's blocks are dealt into stripes, as many as the layer has blocks at its nominal size. A stripe keeps to one
// path through the mesh. The deal moves on by one with each segment, so a layer's stripes carry the same however its size varies.

// MaxStripes bounds their number, in all layers together.
const MaxStripes = MaxPieces

// Stripes is a set of stripes.
type Stripes uint64

// Stripe returns the set that holds one stripe.
func Stripe(k int) Stripes { return 1 << k }

// Has reports whether a stripe is in the set.
func (s Stripes) Has(k int) bool { return Set(s).Has(k) }

// Len returns the number of stripes in the set.
func (s Stripes) Len() int { return Set(s).Len() }

// All yields the stripes in increasing order.
func (s Stripes) All() iter.Seq[int] { return Set(s).All() }

// deal is how a segment's blocks fall into stripes.
type deal struct {
	first [MaxLayers + 1]uint8 // stripe of each layer
	of    [MaxPieces]uint8     // each block's stripe
	layer [MaxStripes]uint8    // each stripe's
}

func newDeal(m *Manifest) (d deal) {
	sizes := make([]int, len(m.Format.Ladder))
	for j, kbps := range m.Format.Ladder {
		sizes[j] = int(min(float64(kbps)*mesh.Kbps*m.Format.Segment.Seconds()+1, MaxSegmentBytes/MaxLayers))
	}
	for j, packets := range cut(m.Format, sizes) {
		first, count := int(d.first[j]), ceilDiv(sizes[j], blockLen(packets))
		d.first[j+1] = uint8(first + count)
		for k := range count {
			d.layer[first+k] = uint8(j)
		}
		for piece := m.first[j]; piece < m.first[j+1]; piece++ {
			d.of[piece] = uint8(first + (int(piece-m.first[j])+int(m.Seq%uint32(count)))%count)
		}
	}
	return d
}

// Stripes returns those of the lowest layers.
func (m *Manifest) Stripes(layers int) Stripes {
	return Stripe(int(m.deal.first[min(layers, len(m.Sizes))])) - 1
}

// StripeOf returns a block's stripe.
func (m *Manifest) StripeOf(piece int) int { return int(m.deal.of[piece]) }

// StripeLayer returns a stripe's layer.
func (m *Manifest) StripeLayer(k int) int { return int(m.deal.layer[k]) }

// StripeRate returns a stripe's nominal bytes a second.
func (m *Manifest) StripeRate(k int) float64 {
	j := m.deal.layer[k]
	return float64(m.Format.Ladder[j]) * mesh.Kbps / float64(m.deal.first[j+1]-m.deal.first[j])
}

// Blocks returns the blocks of some stripes.
func (m *Manifest) Blocks(stripes Stripes) (blocks Set) {
	for piece := 1; stripes != 0 && piece < m.Pieces(); piece++ {
		if stripes.Has(m.StripeOf(piece)) {
			blocks |= Only(piece)
		}
	}
	return blocks
}
