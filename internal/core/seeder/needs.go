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
	// leastStake is that of a child that shares nothing.
	leastStake = 1.0 / 4
	// Children that can send under helpfulBases cannot make up a base that hungryShare of them need.
	helpfulBases = 2
	hungryShare  = 0.2
)

// noteNeeds takes in what a child needs, in place of what it needed before.
func (s *Seeder) noteNeeds(c *serving.Child, f mesh.Frame) error {
	if err := s.needs.Decode(f); err != nil {
		return err
	}
	c.Allowance = s.needs.Standing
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

// poll begins a round. It weighs the children who want each layer, and those who need each block.
func (s *Seeder) poll() {
	s.wanting, s.stakes, s.needy = [stream.MaxLayers]float64{}, 0, s.needy[:0]
	layers := s.line.layers()
	for i := range s.seeds {
		sd := &s.seeds[i]
		sd.open = sd.blocks(layers)
		for piece := range sd.blocks(stream.MaxLayers).All() {
			sd.block[piece].needy, sd.block[piece].rank = 0, 0
		}
	}
	for _, c := range s.server.Children() {
		if c.Throttled {
			continue
		}
		if c.Aim > 0 {
			s.stakes += s.stake(c)
		}
		for layer := range c.Aim {
			s.wanting[layer] += c.Weight
		}
		for i := 0; i < len(s.seeds) && s.seeds[i].ripe; i++ {
			sd := &s.seeds[i]
			o := c.Offer(sd.seq)
			needed := o.Needed & sd.blocks(c.Aim) &^ o.Pieces
			for piece := range needed.All() {
				sd.block[piece].needy += c.Weight
			}
			if needed&sd.blocks(1) != 0 {
				s.needy = append(s.needy, need{c, sd, o})
			}
		}
	}
	s.findClaimers()
	if s.starving() {
		for i := range s.seeds {
			s.seeds[i].open &= s.seeds[i].blocks(1)
		}
	}
}

// starving reports whether so many children need one late base that no other layer is to be offered. Fewer will do
// if the rest are too slow to help them. Either way it takes the word of more than the places that liars can have at will.
func (s *Seeder) starving() bool {
	for i := 0; i < len(s.seeds) && s.seeds[i].late; i++ {
		sd, needy, slow := &s.seeds[i], 0.0, 0.0
		for _, c := range s.server.Children() {
			switch {
			case c.Throttled || c.Aim == 0:
			case c.Offer(sd.seq).Needed&sd.blocks(1) != 0:
				needy += c.Weight
			case c.Upload < helpfulBases*sd.Format.Rate(1):
				slow += c.Weight
			}
		}
		if sd.spread && needy > hungryShare*s.wanting[0] && needy+slow > lostShare*s.wanting[0] {
			return true
		}
	}
	return false
}

// need is a child that needs some of a segment's base.
type need struct {
	child *serving.Child
	seed  *seed
	offer *serving.Offer
}

func (s *Seeder) findClaimers() {
	for i := range s.seeds {
		for piece := range s.seeds[i].blocks(1).All() {
			s.seeds[i].block[piece].claimer = nil
		}
	}
	for _, n := range s.needy {
		for piece := range (n.offer.Needed & n.seed.blocks(1) &^ n.offer.Pieces).All() {
			if b := &n.seed.block[piece]; b.claimer == nil || n.child.Claimed < b.claimer.Claimed {
				b.claimer = n.child
			}
		}
	}
}

// claim charges a child for a block of the base that it has been offered on its word. The charge soon fades,
// or liars could stay silent while the honest ran up claims, and then all go ahead of them.
func (s *Seeder) claim(c *serving.Child, bytes int) {
	share := s.line.upload * s.stake(c) / s.stakes
	c.Claimed += float64(bytes) / (share * copyMemory * s.cfg.Format.Delay.Seconds())
	s.findClaimers()
}

// stake is the size of a child's share. It is small if the child says that it cannot send a whole base, or the
// claims of many such would keep the base from the few who could pass it on to them. To claim more upload gains nothing.
func (s *Seeder) stake(c *serving.Child) float64 {
	able := min(c.Upload/s.cfg.Format.Rate(1), 1)
	return c.Weight * max(able*able*able, leastStake)
}

// usualClaim returns what a new child is taken to have claimed, so that a new address gains nothing.
// It is the mean of the others, in which each counts by its claims, or idle children could bring it down.
func (s *Seeder) usualClaim() float64 {
	sum, squares := 0.0, 0.0
	for _, c := range s.server.Children() {
		sum, squares = sum+c.Claimed, squares+c.Claimed*c.Claimed
	}
	return squares / max(sum, 1)
}

// lack returns the part of the children who want a block that need it.
func (s *Seeder) lack(sd *seed, piece int) float64 {
	return sd.block[piece].needy / max(s.wanting[sd.LayerOf(piece)], 1)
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
		for piece := range (c.Offer(sd.seq).Pieces & sd.blocks(common)).All() {
			c.Doubt += doubtGain * (s.lack(sd, piece) - c.Doubt)
		}
		for piece := range (c.Offer(sd.seq).Pieces &^ sd.Upto(common)).All() {
			c.Doubt += xB * doubtGain * max(s.lack(sd, piece)-c.Doubt, 0)
		}
	}
}
