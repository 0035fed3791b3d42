package serving

import (
	"fmt"
	"time"
)

// Dump is scaffolding.
func (s *Server) Dump(now time.Duration) string {
	return fmt.Sprintf("delay %.1f q %d idle %.2f given %.1f", s.grants.delay, len(s.queue), s.up.Idle(), s.up.Given()/4545)
}
