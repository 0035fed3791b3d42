// Package tide estimates the rate that the mesh can give each viewer.
//
// Nobody sets it. It is the product of two figures, on which neighbours come to agree
// because each takes its parents' consensus, pulls that towards what it measures itself,
// and passes the result on:
//
//   - supply, the video that the mesh can send for each viewer. The shares of a viewer's
//     parents add up to a sample of it, so it follows arrivals and departures at once.
//   - yield, by which the supply is multiplied until what viewers aim for just uses it up.
//     What a viewer's children aim for is a sample of that.
//
// The product is lowered at once while the parents say that the mesh is behind (load.go).
//
// Both are tied to measurements in every round, so a lie cannot add up over time. One that
// is far from the truth is left out. One that is near is not: docs/developers/security.md says what it costs.
package tide

import (
	"math"
	"slices"

	"layermesh/internal/core/knob"
	"layermesh/internal/core/stream"
)

const (
	// A supply is not even considered unless it is within credible times, either way,
	// of what the viewer's own links imply. Nor is a yield, of FirstYield.
	credible = 4
	// FirstYield is where a new mesh starts.
	FirstYield = 0.9
	// springTide, a multiple of the whole ladder, is as far as the tide rises. Any
	// further and it would be slow to come down.
	springTide = 1.15
	// Of the rest, those within agreement of the median are averaged.
	agreement = 1.25
	// A yield moves slowly, so honest ones lie closer, and a lie within their band weighs more.
	yieldAgreement = 1.04
	// None counts as further from the median than pull of its band, since that is where a liar would stand.
	pull = 0.25
	// supplyGain and yieldGain are the weights of a viewer's own samples.
	supplyGain = 0.3
	yieldGain  = 0.1
	// missCost is the part of the supply that would be left unused if every viewer missed its aim. In an audience
	// fed mostly by the origin, nothing else shows that the tide is too high.
	missCost = 0.3
)

// Opinion is the two figures behind the tide. It is zero until one is formed.
type Opinion struct {
	Supply float64 // bytes a second
	Yield  float64
}

// Level returns the tide itself, in bytes a second.
func (o Opinion) Level() float64 { return o.Supply * o.Yield }

// Sample is what a viewer measures for itself. Rates are in bytes a second.
type Sample struct {
	Supply    float64 // the shares behind its own links, or 0 while those are not typical
	Demand    float64 // the mean that its children aim for, or 0 while that says nothing
	Stranded  float64 // the supply that goes unused because its owners lack the layers that are wanted
	Use       float64 // the part of the supply that demand should come to
	FellShort bool    // of its own aim, in the last segment
	Tight     bool    // nobody may take more than the base, so demand cannot follow the tide
}

// Tide is one viewer's estimate. Its gains are for a round of Listen and Measure every half second.
type Tide struct {
	belief, vote Opinion
}

// Belief returns what the viewer goes by.
func (t *Tide) Belief() Opinion { return t.belief }

// Vote returns what it tells its children.
func (t *Tide) Vote() Opinion { return t.vote }

// Known reports whether there is an opinion yet.
func (t *Tide) Known() bool { return t.belief.Supply > 0 }

// Found starts a mesh's tide at a supply.
func (t *Tide) Found(supply float64) { t.belief = Opinion{supply, FirstYield} }

// Listen takes in the parents' votes, and reports whether there were any. Implied is the supply
// that a full set of links like the viewer's own would give, or 0 if that is not known.
func (t *Tide) Listen(votes []Opinion, implied float64) bool {
	if len(votes) == 0 {
		if t.vote.Supply > 0 {
			t.belief = t.vote
		}
		return false
	}
	var supplies, yields [32]float64
	s, y := supplies[:0], yields[:0]
	for _, v := range votes {
		if (implied == 0 || within(v.Supply, implied, credible)) && within(v.Yield, FirstYield, credible) {
			s, y = append(s, v.Supply), append(y, v.Yield)
		}
	}
	switch {
	case len(s) > 0:
		t.belief = Opinion{consensus(s, t.belief.Supply, agreement), consensus(y, t.belief.Yield, yieldAgreement)}
	case t.vote.Supply > 0:
		// Its own vote is held to the same test, or one who takes no samples would keep it for ever.
		if t.belief = t.vote; implied > 0 {
			t.belief.Supply = min(max(t.vote.Supply, implied/credible), implied*credible)
		}
	case implied > 0:
		t.Found(implied)
	}
	return true
}

func within(x, of, factor float64) bool { return x <= of*factor && x >= of/factor }

// consensus returns the mean of the figures that agree with their median. Where there
// are two medians, it takes the one nearer to what was believed before.
func consensus(xs []float64, before, band float64) float64 {
	slices.Sort(xs)
	median, other := xs[(len(xs)-1)/2], xs[len(xs)/2]
	if math.Abs(other-before) < math.Abs(median-before) {
		median = other
	}
	sum, n, reach := 0.0, 0.0, 1+pull*(band-1)
	for _, x := range xs {
		if within(x, median, band) {
			sum, n = sum+min(max(x, median/reach), median*reach), n+1
		}
	}
	return sum / n
}

// Measure forms the vote, by pulling the belief towards a sample.
func (t *Tide) Measure(s Sample, f stream.Format) {
	b := t.belief
	if t.vote = b; s.Supply > 0 {
		t.vote.Supply += supplyGain * (s.Supply - b.Supply)
	}
	if s.Demand == 0 {
		return
	}
	target := s.Use
	if s.FellShort {
		target -= missCost
	}
	most := max(FirstYield, springTide*f.Rate(stream.MaxLayers)/b.Supply)
	if s.Tight {
		most = FirstYield
	}
	least := FirstYield * max(min(f.Rate(1)/b.Supply, 1), 1.1/credible)
	t.vote.Yield = min(max(b.Yield*(1+knob.YieldGain*max(target-(s.Demand+s.Stranded)/b.Supply, -1)), least), most, FirstYield*credible/1.1)
}
