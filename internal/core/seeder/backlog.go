package seeder

// After an outage several bases wait at once, and have different times to go. The mesh doubles a block's
// copies every few round trips, so one that is nearly due needs many from the origin, and a young one few.

import (
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/serving"
	"layermesh/internal/core/stream"
)

const (
	// A segment that is past backlogAge when it is announced was held back by an outage, and not by an encoder's jitter.
	backlogAge = 0.1
	// While one is not yet due, a base block is offered to promptCopies children, or youngCopies if it is not ripe,
	// without waiting to hear that they need it. They have only just come, and cannot yet have said.
	promptCopies = 4
	youngCopies  = 6
	// Its next copy ranks by the square of the time that it has left, times the copies that are out and a little
	// more. That is less for the first, or an origin that can send only a few of each would never catch up.
	firstCopyLead = 0.1
	nextCopyLead  = 0.5
	// With under spreadTime to go, a block gets no further than the child that takes it. So those behind
	// it come first, unless there are only fewChildren, who may be the whole audience.
	spreadTime  = 700 * time.Millisecond
	fewChildren = 4
)

// catchUp is the origin's way back from an outage.
type catchUp struct {
	behind bool             // a segment that was held back is not yet due
	untold []*serving.Child // those who have been made offers in this round
}

// rank returns a block's rank, which is from -1 to 0 if it is urgent, or false if the usual one will do.
func (u *catchUp) rank(now mesh.Time, sd *seed, piece, children int) (rank float64, special bool) {
	if !u.behind {
		return 0, false
	}
	out, left := max(sd.pieces[piece].offers, sd.Copies(piece)), sd.due-now
	switch wanted := out < promptCopies || out < youngCopies && !sd.ripe || sd.needy[piece] > 0; {
	case sd.Backlog && left < spreadTime && sd.Copies(piece) > 0 && children > fewChildren:
		return spareRank, true
	case sd.LayerOf(piece) > 0 || !wanted:
		return 0, false
	}
	weight := float64(out) + nextCopyLead
	if out == 0 {
		weight = firstCopyLead
	}
	return -1 / (1 + weight*left.Seconds()*left.Seconds()), true
}

// withholds reports whether word of an offer is to wait for the end of the round. Most of a backlog goes to the
// first few children who are back, and an advert for each block would take a quarter of the upload.
func (u *catchUp) withholds(c *serving.Child, pieces stream.Set) bool {
	if !u.behind || pieces.Has(stream.ManifestPiece) {
		return false
	}
	if !slices.Contains(u.untold, c) {
		u.untold = append(u.untold, c)
	}
	return true
}

// tell ends a round of offers.
func (u *catchUp) tell(now mesh.Time, server *serving.Server) {
	for _, c := range u.untold {
		server.Tell(now, c)
	}
	u.untold = nil
}
