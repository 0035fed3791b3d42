// Package quality chooses how many layers to aim for: a player's adaptive bitrate.
//
// Each viewer has a fixed mark in every layer, and aims for the layers whose
// marks the tide covers. So everyone has a layer before anyone has the next,
// and when the tide moves a little, only a few viewers change quality.
package quality

import (
	"math"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
)

const (
	// hysteresis is how far the tide must pass a mark to change the choice. With much
	// more, the tide of a small audience overshoots, and there are more changes, not fewer.
	hysteresis = 0.03
	// favour is how steeply a viewer's marks fall with its speed. Those who take a contested layer
	// should be mostly the fast, who have each other for parents and so can spread it in few hops.
	favour = 2
	// retreatSpell is for how much of the delay a viewer whose base is in trouble takes
	// nothing else: about long enough for the segments that were behind to fall due.
	retreatSpell = 0.5
)

// Selector is one viewer's choice.
type Selector struct {
	lot     float64 // drawn once, from 0 to 1: it places the marks
	covered int
	retreat mesh.Time // until when it takes only the base
}

// New returns a selector that begins with the base. The lot is a random number from 0 to 1.
func New(lot float64) Selector { return Selector{lot: lot, covered: 1} }

// Follow chooses the layers whose marks a tide covers, up to the most that are allowed.
// Speed is the viewer's upload, as a multiple of the mean.
func (s *Selector) Follow(f stream.Format, tide, speed float64, most int) {
	for s.covered < len(f.Ladder) && tide > s.mark(f, s.covered, speed)*(1+hysteresis) {
		s.covered++
	}
	for s.covered > 1 && tide < s.mark(f, s.covered-1, speed)*(1-hysteresis) {
		s.covered--
	}
	s.covered = min(s.covered, most)
}

// mark returns the tide at which the viewer takes a layer: somewhere between
// the rates of the ladder without it and with it. A faster viewer's marks tend to
// lie lower: it should get a contested layer first, because it passes it on.
func (s *Selector) mark(f stream.Format, layer int, speed float64) float64 {
	without, with := f.Rate(layer), f.Rate(layer+1)
	return without + (with-without)*math.Pow(s.lot, math.Pow(speed, favour))
}

// Set takes the place of Follow, for a design that has no tide.
func (s *Selector) Set(layers int) { s.covered = layers }

// Retreat gives up all but the base for a while, without waiting for the tide,
// which may be wrong or may not share the viewer's trouble.
func (s *Selector) Retreat(now mesh.Time, f stream.Format) {
	s.retreat = now + time.Duration(retreatSpell*float64(f.Delay))
}

// Retreating reports whether that is in force.
func (s *Selector) Retreating(now mesh.Time) bool { return now < s.retreat }

// Covered returns the layers chosen, whatever retreat is in force.
func (s *Selector) Covered() int { return s.covered }

// Layers returns how many to aim for.
func (s *Selector) Layers(now mesh.Time) int {
	if s.Retreating(now) {
		return 1
	}
	return s.covered
}
