package fetch

// Upload can carry only the layers that its owner holds. Where fast uplinks have slow downloads, two things keep
// them busy: their children leave the lower layers to them, and they pass on a few blocks that they do not play.

import (
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/parents"
	"layermesh/internal/core/serving"
	"layermesh/internal/core/stream"
)

const (
	// A block is left to the carriers until carryAge. After that, any parent may be asked for it.
	carryAge = 0.35
	// One that is past passAge has too few takers left to be worth passing on.
	passAge = 0.5
)

// Lopsided is the part of a [Policy] that does so. Its zero value does neither.
type Lopsided struct {
	Reserved [stream.MaxLayers]parents.Set // for each layer, the parents that the layers above it need
	PassOn   float64                       // bytes a second to fetch beyond the aim
	Reach    int                           // from how many layers
	Scarce   bool                          // much of the parents' upload lacks the upper layers
}

// toPassOn returns the next block of a segment to fetch for the children alone, if there is room for one.
func (f *Fetcher) toPassOn(slot *serving.Slot, age float64, p *Policy) stream.Set {
	if p.Lopsided.PassOn == 0 || age > passAge {
		return 0
	}
	beyond, coming := slot.Upto(p.Lopsided.Reach)&^slot.Upto(p.Aim), slot.Have|f.outlook.at(slot.Seq).expected
	room := p.Lopsided.PassOn*slot.Format.Segment.Seconds() - float64(slot.Bytes(beyond&coming))
	// The top layer has the fewest holders, and its blocks are the last to be offered. So the last place is kept for one,
	// unless the origin may offer a block, which needs passing on most.
	top := beyond &^ slot.Upto(p.Lopsided.Reach-1)
	if top&coming == 0 && !f.Parents.Has(mesh.Origin) && room*float64(top.Len()) < 1.5*float64(slot.Bytes(top)) {
		beyond = top
	}
	if block := f.rarest(slot.Seq, beyond&^coming); float64(slot.Bytes(block))/2 < room {
		return block
	}
	return 0
}

// rarest returns the one of some pieces that is offered by the fewest parents, if any is offered.
func (f *Fetcher) rarest(seq uint32, among stream.Set) (rarest stream.Set) {
	fewest := parents.Max << 8
	for piece := range (among & f.Window.Offered(seq)).All() {
		if n := f.Window.Holders(seq, piece).Len()<<8 + f.Rand.IntN(1<<8); n < fewest {
			rarest, fewest = stream.Only(piece), n
		}
	}
	return rarest
}

// spared returns the parents that are not to be asked for a piece yet.
func (l *Lopsided) spared(slot *serving.Slot, piece int, age float64) parents.Set {
	if slot == nil || age >= carryAge {
		return 0
	}
	return l.Reserved[slot.LayerOf(piece)]
}
