// Package budget divides one upload among the channels of a server. Each is sure of its part, and may borrow what the others have no use for.
// journal/channels.md has the alternatives.
package budget

import (
	"cmp"
	"math"
	"slices"
	"sync"
)

// idlePart is how much of its own part a channel keeps when it has no use for any, so that it can answer a first visitor.
const idlePart = 0.1

// undivided is how much of its part a share keeps once it has divisions, to answer those who come to find them.
const undivided = 0.1

// Budget is an upload, in bytes a second. It is safe for concurrent use, as are its shares.
type Budget struct {
	upload float64

	mu     sync.Mutex
	shares []*Share
}

// Share is one channel's.
type Share struct {
	budget *Budget
	whole  *Share // of which it is a division, or nil

	// Guarded by budget.mu.
	given  float64
	weight float64
	demand float64
	held   float64 // all of these together are never more than the upload
}

// New returns one with no shares.
func New(upload float64) *Budget { return &Budget{upload: upload} }

// Join adds a share, whose part is in proportion to a weight. It holds nothing until it claims.
func (b *Budget) Join(weight float64) *Share { return b.add(&Share{budget: b, given: weight}) }

// Divide adds a share that is made out of this one's part, so that no other's shrinks. Its divisions have that in proportion to their weights.
func (s *Share) Divide(weight float64) *Share {
	return s.budget.add(&Share{budget: s.budget, whole: s, given: weight})
}

// Reweigh gives a share another weight. What each holds changes only as it claims.
func (s *Share) Reweigh(weight float64) {
	s.budget.mu.Lock()
	defer s.budget.mu.Unlock()
	s.given = weight
	s.budget.weigh()
}

func (b *Budget) add(s *Share) *Share {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.shares = append(b.shares, s)
	b.weigh()
	return s
}

func (b *Budget) weigh() {
	divisions := map[*Share]float64{}
	for _, s := range b.shares {
		divisions[s.whole] += s.given
	}
	for _, s := range b.shares {
		s.weight = s.given
		if s.whole != nil {
			s.weight = (1 - undivided) * s.whole.given * s.given / divisions[s.whole]
		} else if divisions[s] > 0 {
			s.weight = undivided * s.given
		}
	}
}

// Leave gives a share up for good.
func (s *Share) Leave() {
	b := s.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	b.shares = slices.DeleteFunc(b.shares, func(other *Share) bool { return other == s })
	b.weigh()
}

// Claim says what a channel has a use for, and returns the most that it may send until it next claims.
// It gains only what the others have already given up, so each must claim often, and keep to the answer at once.
func (s *Share) Claim(demand float64) float64 {
	b := s.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	s.demand, s.held = demand, 0
	free := b.upload
	for _, other := range b.shares {
		free -= other.held
	}
	s.held = max(min(b.due(s), free), 0)
	return s.held
}

// Release is a claim for nothing, by a channel that has stopped for now.
func (s *Share) Release() {
	s.budget.mu.Lock()
	defer s.budget.mu.Unlock()
	s.demand, s.held = 0, min(s.held, idlePart*s.budget.part(s))
}

// Whole returns the upload that it is a share of.
func (s *Share) Whole() float64 { return s.budget.upload }

// Part returns what a channel is sure of, whatever the others claim.
func (s *Share) Part() float64 {
	s.budget.mu.Lock()
	defer s.budget.mu.Unlock()
	return s.budget.part(s)
}

func (b *Budget) part(s *Share) float64 { return b.upload * (s.weight / b.weight()) }

func (b *Budget) weight() (all float64) {
	for _, s := range b.shares {
		all += s.weight
	}
	return all
}

// due returns a share's weighted max-min fair rate. If every demand is met, the rest is divided by weight too.
func (b *Budget) due(s *Share) float64 {
	wants := func(s *Share) float64 { return max(s.demand, idlePart*b.part(s)) }
	modestFirst := slices.SortedStableFunc(slices.Values(b.shares), func(x, y *Share) int { return cmp.Compare(wants(x)/x.weight, wants(y)/y.weight) })
	left, weight, own := b.upload, b.weight(), 0.0
	for _, other := range modestFirst {
		given := min(wants(other), left*(other.weight/weight))
		left, weight = left-given, weight-other.weight
		if other == s {
			own = given
		}
	}
	return math.Round(own + max(left, 0)*s.weight/b.weight())
}
