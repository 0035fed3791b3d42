package seeder

// There is one order of blocks. The next to be offered is the one with the fewest recent copies for each child
// that lacks it. All are taken to lack a new block. Once it has had time to spread, they say whether they do.
//
// Nothing tells a false need from a true one, so liars can outvote the rest. But children who pass blocks on need
// only one copy between them, and so each claims less than one who keeps them. A needed block of the base therefore
// goes to the child that has claimed least, and once it is overdue it ranks no worse than that child's claims.

import (
	"math"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/serving"
	"layermesh/internal/core/stream"
)

const (
	// A block with no copies has firstRank. A copy adds 1, which fades over copyMemory of the delay: it may have been swallowed.
	firstRank  = 0.5
	copyMemory = 0.25
	// Each higher layer adds layerRank, so that an origin which cannot send them all finishes the lower ones.
	layerRank = 1.0 / 16
	// baseFavour is how many copies of the base are sent for each of the other layers.
	baseFavour = 2
	// An offer that has not been taken in offerLife has been declined.
	offerLife = 500 * time.Millisecond
	// In ripeAge of the delay a block should have spread, and from lateAge it is late.
	ripeAge = 0.25
	lateAge = 0.45
	// A base is overdue after overdueAfter, or overdueAge of the time that it had. Until then most children lack it anyway, and their claims would take half of the upload.
	overdueAfter = 2 * time.Second
	overdueAge   = 0.6
	// With under spreadTime to go, a block gets no further than the child that takes it.
	spreadTime = 700 * time.Millisecond
	// Viewers take a late base first, so the layers above it need upperTime.
	upperTime = 3 * time.Second
	// A block that lostShare of the children need is lost: the rest may be those who swallowed it. If more need an upper block, it gets more copies than a new one.
	lostShare = 0.7
	// A block that no child needs counts as lacked by leastLack of them: it is offered only if there is nothing else to send.
	leastLack = 0.001
)

// seed is a segment that is not yet due.
type seed struct {
	*serving.Slot
	seq        uint32
	due        mesh.Time
	began      mesh.Time  // when it was first offered, or 0
	held       bool       // it was ripe before it was announced, as after an outage
	ripe, late bool       // by its age
	spread     bool       // it has had time to, which after an outage is later than it is ripe
	open       stream.Set // the blocks that may yet find a taker in this round
	block      []block    // by piece
}

type block struct {
	offers  int
	out     float64        // those, fading
	last    mesh.Time      // of the latest
	needy   float64        // children who need it, and have yet to be offered it
	claimer *serving.Child // the one of those who has claimed least, if it is of the base
	rank    float64        // in this round of offers
}

func (sd *seed) blocks(layers int) stream.Set {
	return sd.Upto(layers) &^ stream.Only(stream.ManifestPiece)
}

// rank returns a block's place in the order, lowest first.
func (s *Seeder) rank(now mesh.Time, sd *seed, piece int) float64 {
	b, layer, left := &sd.block[piece], sd.LayerOf(piece), sd.due-now
	lack := s.lack(sd, piece) / lostShare
	if layer == 0 { // claims see to a lost base
		lack = min(lack, 1)
	}
	lack = max(lack*lack, leastLack/float64(1+layer)) // one that only some lack is on its way to the rest
	unspread := (!sd.spread || sd.Copies(piece) == 0) && (!sd.late || left > upperTime || layer == 0 && left > spreadTime)
	if unspread {
		lack = 1
	}
	rank := firstRank / lack
	if sd.Copies(piece) > 0 || now-b.last < offerLife { // or else all who were offered it may have gone
		rank += b.out / lack
	}
	if layer > 0 {
		return rank + layerRank*float64(layer-1)
	}
	if rank /= baseFavour; unspread {
		// The mesh doubles the copies every few round trips, so a base that an outage held back needs more from the origin.
		part := float64(sd.due-sd.first(now)) / float64(sd.Format.Delay)
		rank *= part * part
	}
	if b.claimer != nil && sd.overdue(now) {
		rank = min(rank, b.claimer.Claimed)
		if xR > 0 { rank = min(rank, key(b.claimer)) }
	}
	return rank
}

// overdue reports whether the mesh should have brought the base by now. Its time runs from the first offer:
// all need a backlog at first, and their claims would leave no upload for the other layers.
func (sd *seed) overdue(now mesh.Time) bool {
	first := sd.first(now)
	return now-first > min(overdueAfter, time.Duration(overdueAge*float64(sd.due-first)))
}

// first returns when the segment was first offered, or now if it has yet to be.
func (sd *seed) first(now mesh.Time) mesh.Time {
	if sd.began == 0 {
		return now
	}
	return sd.began
}

// next returns the first block in the order, or nil if none can be offered. Of equals, it is the one that has waited longest
// for the time that it has left, or friends would each be sent the same before they had heard that one of them has it.
func (s *Seeder) next(now mesh.Time, among []seed) (best *seed, bestPiece int) {
	least, longest := math.MaxFloat64, 0.0
	for i := range among {
		sd := &among[i]
		for piece := range sd.open.All() {
			b := &sd.block[piece]
			if b.rank > least {
				continue
			}
			b.rank = s.rank(now, sd, piece) // within a round it can only rise
			waited := float64(now-b.last) / float64(sd.due-now+1)
			if b.rank < least || b.rank == least && waited > longest {
				best, bestPiece, least, longest = sd, piece, b.rank, waited
			}
		}
	}
	return best, bestPiece
}
