package seeder

// Nothing tells a false need from a true one. But children who pass blocks on need only one copy between them,
// and so each needs less than one who keeps them. So when the base is sent again, the child that has had least
// goes first. The honest then have their part of the upload, all of it in blocks that they lack, whoever came first.

import (
	"layermesh/internal/core/serving"
	"layermesh/internal/core/stream"
)

const (
	// A child keeps a turn that it has drawn unless it has had claimSlack bases more than another.
	claimSlack = 0.25
	// Claims of up to modestShare are believed of anyone, on top of a fair share of the other offers.
	modestShare = believedGreed - 1
)

// claim charges a child for a block of the base that it is offered on its word.
func (sd *seed) claim(c *serving.Child, piece int) {
	c.Claimed += 1 / float64((sd.blocks() & sd.Upto(1)).Len()) / c.Weight
}

// fadeClaims forgets one round's worth. They are remembered for about a delay.
func (s *Seeder) fadeClaims() {
	keep := 1 - offerEvery.Seconds()/s.cfg.Format.Delay.Seconds()
	for _, c := range s.server.Children() {
		c.Claimed, c.Presumed = keep*c.Claimed, keep*c.Presumed
	}
}

// usualClaim returns what a new child is presumed to have had, so that a new address gains no turn.
// It is the mean of the others, in which each counts by its claims, or idle children could bring it down.
func (s *Seeder) usualClaim() float64 {
	sum, squares := 0.0, 0.0
	for _, c := range s.server.Children() {
		sum, squares = sum+had(c), squares+had(c)*had(c)
	}
	return squares / max(sum, claimSlack)
}

func had(c *serving.Child) float64 { return c.Claimed + c.Presumed }

// claimed returns what a child's claims come to, in fair shares of the upload.
func (s *Seeder) claimed(c *serving.Child) float64 {
	f := s.cfg.Format
	return c.Claimed * f.Rate(1) * f.Segment.Seconds() / f.Delay.Seconds() * s.wanting[0] / s.cfg.Upload
}

// wants returns the blocks of a ripe base that a child needs, and has yet to be offered.
func (sd *seed) wants(c *serving.Child) stream.Set {
	if !sd.ripe || c.Aim == 0 || c.Throttled {
		return 0
	}
	o := c.Offer(sd.seq)
	return o.Needed & sd.blocks() & sd.Upto(1) &^ o.Pieces
}

// inTurn returns the offer to make in place of one that a child has drawn by its need of the base.
// No turn is kept for one that has had its fair share.
func (s *Seeder) inTurn(c *serving.Child, sd *seed, piece int) (*serving.Child, *seed, int) {
	least := had(c) - claimSlack
	for _, other := range s.server.Children() {
		if had(other) < least && s.claimed(other) < 1 {
			if needed, p := s.neediest(other); needed != nil {
				c, sd, piece, least = other, needed, p, had(other)
			}
		}
	}
	return c, sd, piece
}

// neediest returns the block that a child should be sent, if any. It is the one that has waited longest since
// it was offered to anyone, or friends would each be sent the same before they had heard that one of them has it.
func (s *Seeder) neediest(c *serving.Child) (best *seed, bestPiece int) {
	for i := range s.seeds {
		sd := &s.seeds[i]
		for piece := range sd.wants(c).All() {
			if s.believed(c, sd, piece) && (best == nil || sd.pieces[piece].last < best.pieces[bestPiece].last) {
				best, bestPiece = sd, piece
			}
		}
	}
	return best, bestPiece
}
