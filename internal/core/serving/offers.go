package serving

// What only the origin needs of a server, since it alone makes offers.

import (
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
)

const (
	// For base that was offered it stops sooner, or the copies that liars took would keep it from an honest child.
	mostOfferedCopies = 3
	// In a backlog it gains offeredAgeWeight over its life, so that about a second of age outweighs those copies.
	offeredAgeWeight = 40
	// After manifestCopies, a manifest is withheld if the uplink is more than a block
	// and manifestBacklog behind.
	manifestCopies  = 2
	manifestBacklog = 100 * time.Millisecond
	// Taking what was offered harms nobody while slackIdle of the uplink is unused. Children who ask
	// for nothing could otherwise make a share so small that all the others are throttled.
	slackIdle = 0.1
)

// Seeded is what the origin knows of a child.
type Seeded struct {
	// Offered, if not nil, is a ring of what the child may ask for. Otherwise it
	// is told of, and may ask for, all that the server holds.
	Offered []Offer
	// Doubt is how much of the mesh, from 0 to 1, lacked what it had lately been offered.
	Doubt float64
	// Claimed is how many bases it has lately been offered because it said that it needed them.
	// Presumed is how many it is taken to have claimed before it came, perhaps under another address.
	Claimed, Presumed float64
	// Testimony is for a parent that makes offers.
	Testimony Testimony
}

// Offer is what a child may ask for of one segment. It may have each block a
// second time, in case the first was lost, but no more: a child that kept the
// queue full with repeats would keep anything from being offered to the others.
type Offer struct {
	wire.Holding
	Needed      stream.Set // what it says that it cannot get elsewhere
	once, twice stream.Set // sent
}

// entitled reports whether a child may have a piece that the server holds. One that
// is made offers must do without a manifest that others have, while the uplink is
// behind: after an outage, a window of them for every child can take seconds.
func (s *Server) entitled(now mesh.Time, c *Child, slot *Slot, piece int) bool {
	switch {
	case c.Offered == nil:
		return true
	case piece == stream.ManifestPiece:
		if slot.Copies(piece) < manifestCopies {
			return true
		}
		o := c.Offer(slot.Seq) // the first for a child that was there when it came out is no extra
		return s.up.Next() < now+manifestBacklog+s.time(slot.Len(1)) && ((o.Pieces &^ o.once).Has(piece) || s.Extras.Allow(now, len(slot.Raw)))
	}
	ref := wire.Ref{Seq: slot.Seq, Piece: piece}
	o := c.Offer(ref.Seq)
	return (o.Pieces &^ o.twice).Has(ref.Piece) && !slices.ContainsFunc(s.queue, func(r request) bool { return r.child == c && r.Ref == ref })
}

// Offer returns the child's place in Offered for a segment.
func (c *Child) Offer(seq uint32) *Offer {
	h := &c.Offered[int(seq)&(len(c.Offered)-1)]
	if h.Seq != seq {
		*h = Offer{Holding: wire.Holding{Seq: seq}}
	}
	return h
}

// offeredPriority takes the place of what a child claims, since the offer was the decision.
// But after an outage several segments wait at once, and the base that is due first must leave first.
// Only then does age count, or false needs of old blocks would keep young ones from the honest.
func offeredPriority(now mesh.Time, slot *Slot, piece int) int {
	if !slot.Backlog || slot.LayerOf(piece) > 0 {
		return 0
	}
	return int(offeredAgeWeight * min(max(1-float64(slot.Due-now)/float64(slot.Format.Delay), 0), 1))
}

func (s *Server) volunteerBacklog(now mesh.Time, addr mesh.Addr, m wire.Subscribe, newest *stream.Manifest) {
	// To be asked for those of a backlog would take a round trip, in which nobody has a block.
	for seq := max(m.Beyond, newest.Seq-min(newest.Seq, uint32(len(s.slots)))); m.Beyond != 0 && seq < newest.Seq; seq++ {
		if slot := s.Slot(seq); slot != nil && slot.Backlog && (slot.Copies(stream.ManifestPiece) < manifestCopies || s.up.Next() < now+manifestBacklog) {
			slot.copied(stream.ManifestPiece)
			s.volunteer(now, addr, slot.Manifest)
		}
	}
}
