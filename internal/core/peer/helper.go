package peer

// A queued viewer does not wait idly. It fetches a few base blocks of each segment
// and passes each on several times, which raises the cover and so shortens its wait.

import (
	"math/bits"

	"layermesh/internal/core/serving"
	"layermesh/internal/core/stream"
)

const (
	// A helper fetches enough to fill its uplink if it sends each block helperCopies
	// times, from segments younger than helperAge, and keeps helperChildren.
	helperCopies   = 3.5
	helperAge      = 0.8
	helperChildren = 8
	// mostHelpers is how many such parents a viewer takes, beyond its usual number.
	mostHelpers = 6
)

// helperQuota returns how many blocks of a segment a queued viewer fetches.
func (p *Peer) helperQuota(baseBlocks int) int {
	return int(p.gate.Brings()*1.11*float64(baseBlocks)/helperCopies + 0.5)
}

// wanted returns the pieces of a segment that the viewer would like to hold.
func (p *Peer) wanted(slot *serving.Slot, seg *segment, age float64) stream.Set {
	if p.aim > 0 {
		return slot.Upto(seg.aim)
	}
	// A queued viewer takes the rarest base block on offer, one at a time.
	base := slot.Upto(1) &^ stream.Only(stream.ManifestPiece)
	var rarest stream.Set
	if age < helperAge && (base&(slot.Have|seg.asked)).Len() < p.helperQuota(base.Len()) {
		fewest := maxParents << 8
		for piece := range (base & seg.offered &^ slot.Have &^ seg.asked).All() {
			if n := bits.OnesCount32(seg.holders[piece])<<8 + p.rng.IntN(1<<8); n < fewest {
				rarest, fewest = stream.Only(piece), n
			}
		}
	}
	return rarest
}
