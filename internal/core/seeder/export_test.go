package seeder

// Slowest brings the pace as low as receipts could, and returns it.
func (s *Seeder) Slowest() float64 {
	s.up.Guess(0)
	return s.up.Rate()
}
