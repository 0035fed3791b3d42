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
	// Nor does any claim win a child over rootShares equal shares of the lanes.
	rootShares = 2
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

// claimant is a child that may be a root of some stripe.
type claimant struct {
	*serving.Child
	sated   bool    // it has its part of the other stripes, so it comes after all who have not
	claim   float64 // if it is believed
	unaided float64 // without what only its own word supports
}

// root gives a stripe to the children with the best claims. Liars can have the best, so if there are several roots,
// one is chosen without regard to speed or reach.
func (s *Seeder) root(now mesh.Time, m *stream.Manifest, stripe int) {
	lost := now > s.roots.settled+m.Format.Delay && s.lost(stripe)
	if s.roots.draws[stripe] == 0 || lost {
		s.roots.draws[stripe], s.roots.judged[stripe] = s.rng.Uint64(), m.Seq+1
	}
	var all []claimant
	most := s.mostStripes(now, m)
	for _, c := range s.server.Children() {
		rooted := c.Roots.Has(stripe) && !lost
		c.Roots &^= stream.Stripe(stripe)
		if mayRoot(now, c) {
			all = append(all, s.rootClaim(now, c, m, stripe, rooted, most))
		}
	}
	rank(all, func(c claimant) float64 { return c.claim })
	if n := s.roots.copies; n > 1 && n < len(all) {
		rank(all[n-1:], func(c claimant) float64 { return c.unaided })
	}
	for _, c := range all[:min(s.roots.copies, len(all))] {
		c.Roots |= stream.Stripe(stripe)
	}
}

// rank puts the best first.
func rank(all []claimant, by func(claimant) float64) {
	slices.SortStableFunc(all, func(a, b claimant) int {
		switch {
		case a.sated == b.sated:
			return cmp.Compare(by(b), by(a))
		case a.sated:
			return 1
		}
		return -1
	})
}

// mostStripes returns how many are a child's part.
func (s *Seeder) mostStripes(now mesh.Time, m *stream.Manifest) int {
	fit := 0.0
	for _, c := range s.server.Children() {
		if mayRoot(now, c) {
			fit += c.Weight
		}
	}
	return int(math.Ceil(rootShares * float64(s.roots.copies*m.Stripes().Len()) / max(fit, 1)))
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
func (s *Seeder) rootClaim(now mesh.Time, c *serving.Child, m *stream.Manifest, stripe int, rooted bool, most int) claimant {
	if c.Vouched {
		return claimant{Child: c, claim: math.Inf(1), unaided: math.Inf(1)}
	}
	stay := min(float64(now-c.Since+time.Second)/float64(minStay), 1)
	lot := math.Sqrt(rand.New(rand.NewPCG(uint64(c.Addr), s.roots.draws[stripe])).ExpFloat64())
	title := stay * trust(c) * c.Weight / lot / float64(1+c.Roots.Len())
	r := claimant{Child: c, sated: c.Roots.Len() >= most}
	r.claim = title * (1 + min(c.Upload, rootSpeed*m.Format.Rate(1)))
	r.unaided = title * (1 + min(c.Upload, m.Format.Rate(1)))

	tree := float64(c.Reach(stripe) * c.Reach(stripe))
	hold := incumbency + tree/incumbency
	if rooted {
		r.claim *= hold
	}
	if now < s.roots.settled { // after a restart, those with the trees below them are the best roots
		r.claim *= 1 + tree
	} else if rooted { // it loses no tree because other children have come
		r.unaided, r.sated = r.unaided*hold, false
	}
	return r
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
