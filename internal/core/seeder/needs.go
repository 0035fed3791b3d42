package seeder

// The children are the origin's sample of the mesh. Each says which blocks it cannot
// get there. No few of them can hide that a block is lost, or make one seem so.

import (
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/serving"
	"layermesh/internal/core/stream"
)

const (
	// doubtGain is the weight of one block in the doubt of a child. A new child starts
	// at firstDoubt, or a liar would gain by being replaced with another.
	doubtGain  = 0.1
	firstDoubt = 0.4
	// Needs cost nothing to claim, so those of a child that already takes over
	// believedGreed fair shares of the uplink go unheard.
	believedGreed = 1.5
	// The eldest is the child that has served longest, of those that claim upload for eldestCopies of the base.
	eldestCopies = 8
)

// noteNeeds takes in what a child needs, in place of what it needed before.
func (s *Seeder) noteNeeds(c *serving.Child, f mesh.Frame) error {
	if err := s.needs.Decode(f); err != nil {
		return err
	}
	for i := range c.Offered {
		c.Offered[i].Needed = 0
	}
	for _, h := range s.needs.Holdings {
		if s.server.Slot(h.Seq) != nil {
			c.Offer(h.Seq).Needed = h.Pieces
		}
	}
	return nil
}

// trust falls fast if what a child is given goes no further.
func trust(c *serving.Child) float64 { return (1 - c.Doubt) * (1 - c.Doubt) * (1 - c.Doubt) }

// believed reports whether a child's need of a block counts. A base block that has never left the origin is
// needed beyond doubt: idle children could otherwise so shrink a fair share that nobody who asks is heard.
// The eldest may always have the base, though in a crowd that is over its share: it may be all that the others have.
// So may one that has claimed little: what else it takes was the origin's own choice.
func (s *Seeder) believed(c *serving.Child, sd *seed, piece int) bool {
	return sd.LayerOf(piece) == 0 && (sd.Copies(piece) == 0 || c == s.eldest || s.claimed(c) < modestShare) || s.server.Greed(c) <= believedGreed
}

// lags reports whether a child needs a base block that is late.
func (s *Seeder) lags(c *serving.Child) bool {
	for i := 0; i < len(s.seeds) && s.seeds[i].late; i++ {
		if sd := &s.seeds[i]; c.Offer(sd.seq).Needed&sd.blocks()&sd.Upto(1) != 0 {
			return true
		}
	}
	return false
}

// poll weighs the children who want each layer, those who lag, and those who need each
// block and have yet to be offered it.
func (s *Seeder) poll() {
	s.wanting, s.lagging = [stream.MaxLayers]float64{}, 0
	for i := range s.seeds {
		s.seeds[i].needy = [stream.MaxPieces]float64{}
	}
	s.eldest = nil
	for _, c := range s.server.Children() {
		if c.Upload >= eldestCopies*s.cfg.Format.Rate(1) && c.Aim > 0 && (s.eldest == nil || c.Since < s.eldest.Since) {
			s.eldest = c
		}
		if c.Throttled {
			continue
		}
		for layer := range c.Aim {
			s.wanting[layer] += c.Weight
		}
	}
	for _, c := range s.server.Children() {
		if c.Throttled {
			continue
		}
		if c.Aim > 0 && s.lags(c) {
			s.lagging += c.Weight
		}
		for i := range s.seeds {
			sd := &s.seeds[i]
			o := c.Offer(sd.seq)
			for piece := range (o.Needed & sd.blocks() & sd.Upto(c.Aim) &^ o.Pieces).All() {
				if s.believed(c, sd, piece) {
					sd.needy[piece] += c.Weight
				}
			}
		}
	}
}

// lack returns the part of the children who want a block that need it.
func (s *Seeder) lack(sd *seed, piece int) float64 {
	return sd.needy[piece] / max(s.wanting[sd.LayerOf(piece)], 1)
}

// judge doubts each child by how many of the others lack what it was offered. Whether
// it kept a block to itself or never took it, the mesh has lost that copy. Only the
// layers that most children want count, or liars could earn trust on one of their own.
func (s *Seeder) judge(sd *seed) {
	common := 1
	for common < stream.MaxLayers && 2*s.wanting[common] > s.wanting[0] {
		common++
	}
	for _, c := range s.server.Children() {
		for piece := range (c.Offer(sd.seq).Pieces & sd.blocks() & sd.Upto(common)).All() {
			c.Doubt += doubtGain * (s.lack(sd, piece) - c.Doubt)
		}
	}
}
