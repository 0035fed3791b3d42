package seeder

// Where the delay is short, each stripe enters the mesh on a few lanes. Whole trees hang from those, so they stay with
// the same children, its roots, for as long as the stripe spreads.

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"layermesh/internal/core/knob"
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/serving"
	"layermesh/internal/core/stream"
)

var kPow = knob.F("pow", 1)
var upperRoots = int(knob.F("upperroots", 3))

const (
	// Lanes take about laneShare of the upload. The rest is for headers, manifests, the tracker, and what children need.
	laneShare = 0.52
	// Each segment has copiesGain of the say in how many roots that allows. The number changes only when it is out by copiesSlack of itself.
	copiesGain  = 0.1
	copiesSlack = 0.25
	// A root gives way only to one that has incumbency times its claim.
	incumbency = 8
	// No claim of speed counts beyond rootSpeed times a stripe's layers.
	rootSpeed = 6
	// A root sends receipts all the time, so one that has sent none for rootSilence has probably gone.
	rootSilence = 800 * time.Millisecond
	// rootAge is how old a block is when the origin has it.
	rootAge = 0.001
)

// roots is how the stripes are shared out.
type roots struct {
	draws  [stream.MaxStripes]uint64 // that decide the children's lots for each
	judged [stream.MaxStripes]uint32 // the first segment by which its present roots can be
	ideal  float64
	copies int // of the base
}

// chooseRoots says which children may have each stripe's lanes.
func (s *Seeder) chooseRoots(now mesh.Time) {
	m := s.server.Newest()
	wanted := m.Stripes(1)
	for _, c := range s.server.Children() {
		c.Roots &= wanted & s.mayRoot(now, c, m)
	}
	s.countCopies(m.Format)
	for k := range stream.MaxStripes {
		s.server.OfferStripe(k, 0)
	}
	for k := range wanted.All() {
		s.root(now, m, k)
		s.server.OfferStripe(k, rootAge)
	}
	s.server.ReviewGrants(now, s.up.Goodput())
}

// mayRoot returns the stripes that a child is fit for.
func (s *Seeder) mayRoot(now mesh.Time, c *serving.Child, m *stream.Manifest) stream.Stripes {
	silent := c.Testimony.Awaited != 0 && now-max(c.Heard(), c.Testimony.Awaited) > rootSilence
	if c.Throttled || silent || c.Narrow && c.Roots == 0 {
		return 0
	}
	return m.Stripes(c.Aim)
}

// countCopies works out how many roots each stripe of the base is to have. The other layers have fewer.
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
	lost := s.lost(stripe)
	if s.roots.draws[stripe] == 0 || lost {
		s.roots.draws[stripe], s.roots.judged[stripe] = s.rng.Uint64(), m.Seq+1
	}
	type claimant struct {
		*serving.Child
		claim float64
	}
	var all []claimant
	for _, c := range s.server.Children() {
		rooted := c.Roots.Has(stripe) && !lost
		c.Roots &^= stream.Stripe(stripe)
		if s.mayRoot(now, c, m).Has(stripe) {
			all = append(all, claimant{c, s.rootClaim(now, c, m, stripe, rooted)})
		}
	}
	slices.SortStableFunc(all, func(a, b claimant) int { return cmp.Compare(b.claim, a.claim) })
	copies := s.roots.copies
	if m.StripeLayer(stripe) > 0 {
		copies = min((copies+1)/baseFavour, upperRoots)
	}
	for _, c := range all[:min(copies, len(all))] {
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
			if 2*sd.block[piece].needy > s.wanting[sd.LayerOf(piece)] {
				knob.Count("redraws")
				return true
			}
		}
	}
	return false
}

// rootClaim returns a child's claim to a stripe: the upload that it has for each of its stripes, by a lasting lot.
// One that has only just come may soon go. The broadcaster's relays are roots of all the base.
func (s *Seeder) rootClaim(now mesh.Time, c *serving.Child, m *stream.Manifest, stripe int, rooted bool) float64 {
	layer := m.StripeLayer(stripe)
	if c.Vouched && layer == 0 {
		return math.Inf(1)
	}
	upload := 1 + min(c.Upload, rootSpeed*m.Format.Rate(layer+1))
	stay := min(float64(now-c.Since+time.Second)/float64(minStay), 1)
	lot := math.Sqrt(rand.New(rand.NewPCG(uint64(c.Addr), s.roots.draws[stripe])).ExpFloat64())
	claim := math.Pow(upload, kPow) / float64(1+c.Roots.Len()) * stay * trust(c) * c.Weight / lot
	if rooted {
		claim *= incumbency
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
