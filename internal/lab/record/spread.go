package record

import (
	"time"

	"layermesh/internal/core/stream"
)

// SpreadBin is the width of a bin of a [Spread].
const SpreadBin = 100 * time.Millisecond

// maxSpreadBins bounds a histogram; older blocks all fall in its last bin.
const maxSpreadBins = 1200

// Spread shows how fast blocks travel: for each layer, base first, a histogram
// of how long after the origin was handed a block it reached a viewer. Only its
// shape matters, so a driver may count a sample of arrivals.
type Spread [stream.MaxLayers][]int64

// Add counts one arrival.
func (s *Spread) Add(layer int, age time.Duration) {
	s.count(layer, int(min(max(age/SpreadBin, 0), maxSpreadBins-1)), 1)
}

// Merge adds another's counts to s.
func (s *Spread) Merge(other *Spread) {
	for layer, bins := range other {
		for bin, n := range bins {
			s.count(layer, bin, n)
		}
	}
}

func (s *Spread) count(layer, bin int, n int64) {
	for len(s[layer]) <= bin {
		s[layer] = append(s[layer], 0)
	}
	s[layer][bin] += n
}
