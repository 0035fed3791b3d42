package seeder

// SetUpload replaces [Config.Upload], for an origin whose channels share one line. If that line
// has fallen short, the seeder keeps to the same part of the new figure, and recovers as it would have.
func (s *Seeder) SetUpload(upload float64) {
	was, stated := s.line, s.cfg.Upload
	s.cfg.Upload = upload
	s.line.setUpload(was.changed, was.upload/stated*upload)
	s.line.leapt, s.line.full = was.leapt, was.full/stated*upload
}
