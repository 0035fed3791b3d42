package seeder

// Nothing tells a false need from a true one. But children who pass blocks on need only one copy between them,
// and so each needs less than one who keeps them. So when the base is sent again, the child that has had least
// goes first. The honest then have their part of the upload, all of it in blocks that they lack, whoever came first.

import (
	"slices"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/serving"
	"layermesh/internal/core/stream"
)

const (
	// A child keeps a turn that it has drawn unless it has had claimSlack bases more than another.
	claimSlack = 0.25
	// With urgentLeft of its delay to go, a block cannot be counted on to come from the mesh.
	urgentLeft = 0.3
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
	return c.Claimed * f.Rate(1) * f.Segment.Seconds() / f.Delay.Seconds() * s.wanting[0] / s.line.upload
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
// No turn is kept for one that has had its fair share. An urgent block makes way only for another:
// some children can reach nobody else, and need more than their share.
func (s *Seeder) inTurn(now mesh.Time, c *serving.Child, sd *seed, piece int) (*serving.Child, *seed, int) {
	least, onlyUrgent := had(c)-claimSlack, s.urgent(now, sd)
	for _, other := range s.server.Children() {
		if had(other) < least && s.claimed(other) < 1 && (s.owable() > 0 || s.crowdedOut(other)) {
			if needed, p := s.neediest(now, other, onlyUrgent); needed != nil {
				c, sd, piece, least = other, needed, p, had(other)
			}
		}
	}
	return c, sd, piece
}

func (s *Seeder) urgent(now mesh.Time, sd *seed) bool {
	return float64(sd.due-now) < urgentLeft*float64(s.cfg.Format.Delay)
}

// neediest returns the block that a child should be sent, if any. It is the one that has waited longest since
// it was offered to anyone, or friends would each be sent the same before they had heard that one of them has it.
func (s *Seeder) neediest(now mesh.Time, c *serving.Child, onlyUrgent bool) (best *seed, bestPiece int) {
	for i := range s.seeds {
		sd := &s.seeds[i]
		if onlyUrgent && !s.urgent(now, sd) {
			break
		}
		for piece := range sd.wants(c).All() {
			older := best == nil || sd.pieces[piece].last < best.pieces[bestPiece].last
			if older && s.believed(c, sd, piece) && (s.owable() > 0 || sd.late || !s.withItsLike(c, sd, piece)) {
				best, bestPiece = sd, piece
			}
		}
	}
	return best, bestPiece
}

// crowdedOut reports whether those who claim more than a child are enough to take every copy of the base. Otherwise
// it is heard soon enough, and at a small origin its turn might be taken from one that can reach nobody else.
func (s *Seeder) crowdedOut(c *serving.Child) bool {
	copies := s.line.upload / s.cfg.Format.Rate(1)
	for _, other := range s.server.Children() {
		if had(other) > had(c) {
			copies--
		}
	}
	return copies <= 0
}

// withItsLike reports whether a block has gone to a child that claims no more than this one. It is then
// probably on its way, as most that are needed are, and an origin that is too small to owe the base cannot afford to send those again.
func (s *Seeder) withItsLike(c *serving.Child, sd *seed, piece int) bool {
	return slices.ContainsFunc(s.server.Children(), func(other *serving.Child) bool {
		return had(other) <= had(c)+claimSlack && other.Offer(sd.seq).Pieces.Has(piece)
	})
}

// modestLack returns the part of the children who need a block of the base, and have claimed little.
func (s *Seeder) modestLack(sd *seed, piece int) float64 {
	weight := 0.0
	for _, c := range s.server.Children() {
		if sd.wants(c).Has(piece) && s.claimed(c) < modestShare {
			weight += c.Weight
		}
	}
	return weight / max(s.wanting[0], 1)
}
