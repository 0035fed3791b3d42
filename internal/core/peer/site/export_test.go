package site

// Carry stands in for the video by which the way to the mates is measured.
func (s *Site) Carry(rate float64) {
	if s.uplink != nil {
		s.uplink.Guess(rate)
	}
}
