package seeder

// Where the delay is short, each stripe enters the mesh on a few lanes. Whole trees hang from those, so they stay with
// the same children, its roots, for as long as the stripe spreads.

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/serving"
	"layermesh/internal/core/stream"
)

const (
	// Lanes take about laneShare of the upload. The rest is for headers, manifests, the tracker, and what children need.
	laneShare = 0.62
	// Each segment has copiesGain of the say in how many roots that allows. The number changes only when it is out by copiesSlack of itself.
	copiesGain  = 0.1
	copiesSlack = 0.25
	// A root gives way only to one that has incumbency times its claim. One that reaches over that many hardly ever does: its whole tree would be orphaned.
	incumbency = 8
	// No claim of speed counts beyond rootSpeed times the base.
	rootSpeed = 6
	// A root sends receipts all the time, so one that has sent none for rootSilence has probably gone.
	rootSilence = 800 * time.Millisecond
	// rootAge is how old a block is when the origin has it.
	rootAge = 0.001
)

// roots is how the stripes are shared out.
type roots struct {
	draws   [stream.MaxStripes]uint64 // that decide the children's lots for each
	judged  [stream.MaxStripes]uint32 // the first segment by which its present roots can be
	settled mesh.Time                 // until when it learns from its children which trees there are
	ideal   float64
	copies  int
}

// chooseRoots says which children may have each stripe's lanes.
func (s *Seeder) chooseRoots(now mesh.Time) {
	m := s.server.Newest()
	if s.roots.settled == 0 {
		s.roots.settled = now + m.Format.Delay
	}
	s.countCopies(m.Format)
	for _, c := range s.server.Children() {
		c.Roots &= m.Stripes()
	}
	for k := range m.Stripes().All() {
		s.root(now, m, k)
		s.server.OfferStripe(k, rootAge)
	}
	s.server.ReviewGrants(now, s.up.Goodput())
}

// mayRoot reports whether a child is fit to be a root.
func mayRoot(now mesh.Time, c *serving.Child) bool {
	silent := c.Testimony.Awaited != 0 && now-max(c.Heard(), c.Testimony.Awaited) > rootSilence
	return c.Aim > 0 && !c.Throttled && !silent && (!c.Narrow || c.HasLanes())
}

// countCopies works out how many roots each stripe is to have, beside the layers that most children want.
func (s *Seeder) countCopies(f stream.Format) {
	r, upper := &s.roots, 0.0
	for layer := 1; layer < s.line.layers(); layer++ {
		upper += (f.Rate(layer+1) - f.Rate(layer)) * min(2*s.wanting[layer]/max(s.wanting[0], 1), 1)
	}
	ideal := laneShare * s.line.upload / (f.Rate(1) + upper/baseFavour)
	r.ideal += copiesGain * (ideal - r.ideal)
	if r.copies == 0 || r.ideal > 2*ideal {
		r.ideal = ideal
	}
	if r.copies == 0 || math.Abs(r.ideal-float64(r.copies)) > max(3*copiesSlack, copiesSlack*r.ideal) {
		r.copies = max(int(r.ideal+0.5), 1)
	}
}

// root gives a stripe to the children with the best claims.
func (s *Seeder) root(now mesh.Time, m *stream.Manifest, stripe int) {
	lost := (now > s.roots.settled+m.Format.Delay || xEarly > 0 && now > s.roots.settled) && s.lost(stripe)
	if s.roots.draws[stripe] == 0 || lost {
		s.roots.draws[stripe], s.roots.judged[stripe] = s.rng.Uint64(), m.Seq+1
	}
	type claimant struct {
		*serving.Child
		claim float64
		was bool
	}
	var all []claimant
	n := 0.0
	for _, c := range s.server.Children() { if mayRoot(now, c) { n += c.Weight } }
	most := max(int(math.Ceil(xRG*float64(s.roots.copies*m.Stripes().Len())/max(n, 1))), 1)
	for _, c := range s.server.Children() {
		was := c.Roots.Has(stripe)
		c.Roots &^= stream.Stripe(stripe)
		if mayRoot(now, c) {
			claim := s.rootClaim(now, c, m, stripe, was && !lost)
			if xRG > 0 && c.Roots.Len() >= most || xEx > 0 && was && lost {
				claim *= 1e-12
			}
			all = append(all, claimant{c, claim, was && !lost})
		}
	}
	slices.SortStableFunc(all, func(a, b claimant) int { return cmp.Compare(b.claim, a.claim) })
	free := s.roots.copies
	if xHalf == 1 { free = max(free-1, 1) } else if xHalf == 2 { free = (free+1)/2 } else if xHalf == 3 { free = free/2 }
	if lost && xEx > 1 { free = 0 }
	if len(all) > s.roots.copies && free < s.roots.copies {
		rest := all[free:]
		for i := range rest {
			c := rest[i].Child
			lot := math.Sqrt(rand.New(rand.NewPCG(uint64(c.Addr), s.roots.draws[stripe])).ExpFloat64())
			if rest[i].claim > 1e-3 && !(rest[i].was && now >= s.roots.settled) {
				rest[i].claim = min(c.Upload, m.Format.Rate(1)) / float64(1+c.Roots.Len()) * trust(c) * c.Weight / lot * min(float64(now-c.Since+time.Second)/float64(minStay), 1)
			}
		}
		slices.SortStableFunc(rest, func(a, b claimant) int { return cmp.Compare(b.claim, a.claim) })
	}
	for _, c := range all[:min(s.roots.copies, len(all))] {
		c.Roots |= stream.Stripe(stripe)
	}
}

// lost reports whether most children need a late block of a stripe: its roots have not passed it on.
func (s *Seeder) lost(stripe int) bool {
	for i := range s.seeds {
		sd := &s.seeds[i]
		if !sd.late || sd.held || sd.seq < s.roots.judged[stripe] {
			continue
		}
		for piece := range sd.Blocks(stream.Stripe(stripe)).All() {
			if sd.block[piece].needy > lostShare*s.wanting[0] {
				return true
			}
		}
	}
	return false
}

// rootClaim returns a child's claim to a stripe: the upload that it has for each of its stripes, by a lasting lot.
// One that has only just come may soon go. The broadcaster's relays are roots of all the base.
func (s *Seeder) rootClaim(now mesh.Time, c *serving.Child, m *stream.Manifest, stripe int, rooted bool) float64 {
	if c.Vouched {
		return math.Inf(1)
	}
	upload := 1 + min(c.Upload, rootSpeed*m.Format.Rate(1))
	stay := min(float64(now-c.Since+time.Second)/float64(minStay), 1)
	lot := math.Sqrt(rand.New(rand.NewPCG(uint64(c.Addr), s.roots.draws[stripe])).ExpFloat64())
	claim := upload / float64(1+c.Roots.Len()) * stay * trust(c) * c.Weight / lot
	tree := float64(c.Reach(stripe) * c.Reach(stripe))
	if now < s.roots.settled { // after a restart, those with the trees below them are the best roots
		claim *= 1 + tree
	}
	if rooted {
		claim *= incumbency + tree/incumbency
	}
	return claim
}

// countLanes takes the blocks that lanes carry of a new segment to have been offered.
func (s *Seeder) countLanes(now mesh.Time, sd *seed) {
	for _, c := range s.server.Children() {
		for piece := range s.offerer.OnLanes(c, sd.Slot).All() {
			b := &sd.block[piece]
			b.out, b.offers, b.last = b.out+1, b.offers+1, now
			sd.began = now
		}
	}
}

// onLanes reports whether a block's stripe has any. Its other copies are then not sent unasked, since most children have it coming.
func (s *Seeder) onLanes(sd *seed, piece int) bool {
	return sd.Base().Has(piece) && !sd.Backlog && s.server.Fed(sd.StripeOf(piece)) > 0
}

// sparingRoots returns those of some children that are no roots, or all if there are none such.
func sparingRoots(children []*serving.Child) []*serving.Child {
	others := slices.DeleteFunc(slices.Clone(children), func(c *serving.Child) bool { return c.HasLanes() })
	if len(others) == 0 {
		return children
	}
	return others
}
