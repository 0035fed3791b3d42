package scenario

import (
	"math"
	"slices"

	"layermesh/internal/core/ladder"
)

// Follows reports whether the ladder follows the audience. LayersKbps is then only how it begins.
func (s Stream) Follows() bool { return s.MostKbps > 0 }

// WorthOf returns what a rendition of some rate is worth. The worth of each bit is interpolated
// over the logarithm of the rate, and is constant beyond the ends. With no curve it is 1.
func (s Stream) WorthOf(kbps float64) float64 {
	if len(s.Worth) == 0 {
		return kbps
	}
	i := slices.IndexFunc(s.Worth, func(point Range) bool { return point[0] >= kbps })
	if i < 0 {
		last := s.Worth[len(s.Worth)-1]
		return kbps * last[1] / last[0]
	}
	above := s.Worth[i]
	if i == 0 {
		return kbps * above[1] / above[0]
	}
	below := s.Worth[i-1]
	along := math.Log(kbps/below[0]) / math.Log(above[0]/below[0])
	return kbps * ((1-along)*below[1]/below[0] + along*above[1]/above[0])
}

func (c *checker) following(s Stream) {
	if s.Follows() {
		c.that(len(s.LayersKbps) == 3, "most_kbps needs three layers_kbps to begin with: the base, the middle or 1 for none, and the top")
		c.within("most_kbps", float64(s.MostKbps), ladder.LeastLimit, ladder.HighestLimit)
	}
	c.that(s.MostKbps >= 0, "most_kbps is %d; leave it out for a fixed ladder", s.MostKbps)
	before := 0.0
	for _, point := range s.Worth {
		ok := len(point) == 2 && point[0] > before && point[1] > 0
		c.that(ok, "worth has %v; give pairs [rate, worth] in kbit/s, in rising order", point)
		if ok {
			before = point[0]
		}
	}
}
