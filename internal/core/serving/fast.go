package serving

// In a deep mesh at a short delay, a block's first hops should go between fast uplinks. A busy parent's adverts
// wait for a ride, which is most of such a hop. So a fast parent tells its fast children of a rare block at once.

import (
	"time"

	"layermesh/internal/core/mesh"
)

const (
	// An uplink is fast from fastUpload times the supply.
	fastUpload = 2
	// A block is rare if no more than rareHolders of a viewer's parents had offered it by the time that it came.
	rareHolders = 2
	// Blocks that come within fastLull of each other share an advert.
	fastLull = 20 * time.Millisecond
)

// Fast reports whether an upload is, in a mesh with some supply.
func Fast(upload, supply float64) bool { return supply > 0 && upload >= fastUpload*supply }

// haste is the news that the fast children are owed.
type haste struct {
	owed bool
	told mesh.Time
}

// Hasten follows the taking of a block that so many parents had offered, in a deep mesh. [Server.Serve] sends the adverts.
func (s *Server) Hasten(holders int) {
	if holders <= rareHolders && Fast(s.up.Rate(), s.report.Supply) {
		s.haste.owed = true
	}
}

// tellFast sends the fast children their news, if that is due.
func (s *Server) tellFast(now mesh.Time) {
	if !s.haste.owed || now < s.haste.told+fastLull {
		return
	}
	s.haste = haste{told: now}
	for _, c := range s.children {
		if !Fast(c.Upload, s.report.Supply) {
			continue
		}
		if news := s.news(c); len(news) > 0 {
			s.tell(now, c, news)
		}
	}
}
