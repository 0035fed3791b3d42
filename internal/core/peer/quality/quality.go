// Package quality chooses how many layers to aim for: a player's adaptive bitrate.
//
// Each viewer has a fixed mark in every layer, and aims for the layers whose
// marks the tide covers. So everyone has a layer before anyone has the next,
// and when the tide moves a little, only a few viewers change quality.
package quality

import (
	"math"

	"layermesh/internal/core/stream"
)

const (
	// hysteresis is how far the tide must pass a mark to change the choice. With much
	// more, the tide of a small audience overshoots, and there are more changes, not fewer.
	hysteresis = 0.03
	// While the tide turns through that, demand does not follow it. A short delay is used up meanwhile, so there it is hurriedHysteresis.
	hurriedHysteresis = 0.011
	// favour is how steeply a viewer's marks fall with its speed. Those who take a contested layer
	// should be mostly the fast, who have each other for parents and so can spread it in few hops.
	favour = 2
	// However slow a viewer is, its lot is raised to no less than leastFavour. The marks of the slow would
	// otherwise bunch at the top of each layer, and demand would follow the tide hardly at all, and then all at once.
	leastFavour = 0.5
)

// Selector is one viewer's choice.
type Selector struct {
	lot     float64 // drawn once, from 0 to 1: it places the marks
	covered int
}

// New returns a selector that begins with the base. The lot is a random number from 0 to 1.
func New(lot float64) Selector { return Selector{lot: lot, covered: 1} }

// Follow chooses the layers whose marks a tide covers, up to the most that are allowed.
// Speed is the viewer's upload, as a multiple of the mean.
func (s *Selector) Follow(f stream.Format, tide, speed float64, most int) {
	slack := hysteresis
	if f.Hurried() && !f.Sliced {
		slack = hurriedHysteresis
	}
	for s.covered < len(f.Ladder) && tide > s.mark(f, s.covered, speed)*(1+slack) {
		s.covered++
	}
	for s.covered > 1 && tide < s.mark(f, s.covered-1, speed)*(1-slack) {
		s.covered--
	}
	s.covered = min(s.covered, most)
}

// mark returns the tide at which the viewer takes a layer: somewhere between
// the rates of the ladder without it and with it. A faster viewer's marks tend to
// lie lower: it should get a contested layer first, because it passes it on.
func (s *Selector) mark(f stream.Format, layer int, speed float64) float64 {
	without, with := f.Rate(layer), f.Rate(layer+1)
	return without + (with-without)*math.Pow(s.lot, max(math.Pow(speed, favour), leastFavour))
}

// Set takes the place of Follow, for a design that has no tide.
func (s *Selector) Set(layers int) { s.covered = layers }

// Layers returns how many are chosen.
func (s *Selector) Layers() int { return s.covered }
