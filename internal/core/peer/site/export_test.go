package site

import "layermesh/internal/core/mesh"

// Carry stands in for the video by which the way to the mates is measured.
func (s *Site) Carry(rate float64) {
	if s.uplink != nil {
		s.uplink.Guess(rate)
	}
}

// Spend stands in for bytes that are sent to the mates.
func (s *Site) Spend(now mesh.Time, bytes float64) { s.uplink.Spend(now, int64(bytes)) }
