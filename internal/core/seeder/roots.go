package seeder

// Each stripe of the base enters the mesh on a few lanes. Whole trees hang from those, so they stay with the same children
// for as long as the stripe spreads.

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

var (
	// Lanes take up to laneUse of the base's part of the upload. The rest is for what children need.
	laneUse = knob.F("laneuse", 0.8)
	// A root gives way only to one that has incumbency times its claim.
	incumbency = knob.F("incumb", 8)
	// No claim of speed counts beyond rootBases.
	rootBases = knob.F("rootbases", 6)
	kLot      = knob.F("lot", 0.5)
)

// rootAge is how old a block is when the origin has it.
const rootAge = 0.001

// chooseRoots says which children may have each stripe's lanes.
func (s *Seeder) chooseRoots(now mesh.Time) {
	f, children := s.server.Newest().Format, slices.Clone(s.server.Children())
	children = slices.DeleteFunc(children, func(c *serving.Child) bool { return c.Throttled || c.Aim == 0 || c.Narrow && c.Roots == 0 })
	for _, c := range s.server.Children() {
		if !slices.Contains(children, c) {
			c.Roots = 0
		}
	}
	copies, ages, claims := s.laneCopies(f), [stream.MaxStripes]float64{}, map[*serving.Child]float64{}
	for k := range f.Stripes() {
		lost := s.lost(k)
		if s.draws[k] == 0 || lost {
			knob.Count("redraws")
			s.draws[k] = s.rng.Uint64()
		}
		for _, c := range children {
			claims[c] = s.rootClaim(now, c, k, !lost)
		}
		slices.SortStableFunc(children, func(a, b *serving.Child) int { return cmp.Compare(claims[b], claims[a]) })
		for i, c := range children {
			if c.Roots.Has(k) != (i < copies) {
				knob.Count("reroots")
			}
			c.Roots &^= stream.Stripe(k)
			if i < copies {
				c.Roots |= stream.Stripe(k)
			}
		}
		ages[k] = rootAge
	}
	s.server.Offer(now, s.up.Goodput(), &ages)
}

// laneCopies returns how many lanes each stripe is to have. It keeps to the last number until that is well out.
func (s *Seeder) laneCopies(f stream.Format) int {
	upper := 0.0
	for layer := 1; layer < s.line.layers(); layer++ {
		if s.wanting[layer] > 0 {
			upper = f.Rate(layer+1) - f.Rate(1)
		}
	}
	ideal := laneUse * s.line.upload * originVideo * baseFavour / (baseFavour*f.Rate(1) + upper)
	if math.Abs(ideal-float64(s.copies)) > 0.75 {
		s.copies = int(ideal + 0.5)
	}
	return max(s.copies, 1)
}

// originVideo is about the part of the origin's upload that is left for blocks.
const originVideo = 0.65

// lost reports, once for each segment, whether most children need a late block of a stripe: its roots have not passed it on.
func (s *Seeder) lost(stripe int) bool {
	for i := range s.seeds {
		sd := &s.seeds[i]
		for piece := range sd.Base().All() {
			if sd.late && !sd.held && sd.seq > s.rooted[stripe] && sd.StripeOf(piece) == stripe && 2*sd.block[piece].needy > s.wanting[0] {
				s.rooted[stripe] = s.newest + 1
				return true
			}
		}
	}
	return false
}

// rootClaim returns a child's claim to a stripe: the upload that it has for it, by a lasting lot. One that has only just come may soon go.
func (s *Seeder) rootClaim(now mesh.Time, c *serving.Child, stripe int, keep bool) float64 {
	if c.Vouched {
		return math.Inf(1)
	}
	upload := min(c.Upload, rootBases*s.cfg.Format.Rate(1)) / float64(1+(c.Roots&^stream.Stripe(stripe)).Len())
	stay := min(float64(now-c.Since+time.Second)/float64(minStay), 1)
	claim := (1 + upload) * stay * trust(c) * c.Weight / math.Pow(rand.New(rand.NewPCG(uint64(c.Addr), s.draws[stripe])).ExpFloat64(), kLot)
	if keep && c.Roots.Has(stripe) {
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
