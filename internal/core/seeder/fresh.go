package seeder

// A block's first copies are doubled many times, and a late one hardly at all. In a mesh that is behind, every child
// claims old blocks. That would leave a single copy of each new one, and so keep the mesh behind.

import (
	"slices"
	"time"

	"layermesh/internal/core/mesh"
)

const (
	// Segments that are not yet ripe have a share of the offers: what is left beyond repairBases, up to mostFresh.
	// A smaller origin needs all that it has after an outage, and against liars. The order still gives each new block its first copy.
	repairBases = 24
	mostFresh   = 0.8
	// An origin that can itself send the base to one viewer in leastDoubling gains little by doubling, and does best with what is due first.
	leastDoubling = 4
	// Neither side saves up its share for longer than freshMemory.
	freshMemory = 500 * time.Millisecond
)

// SetAudience tells the seeder how many are watching. That sets the part of the offers that new segments are sure of, while they have takers.
func (s *Seeder) SetAudience(viewers int) {
	s.audience = viewers
	bases := s.line.upload / s.cfg.Format.Rate(1)
	ample := min(max(1-repairBases/bases, 0), mostFresh)
	s.freshShare = ample * max(1-leastDoubling*bases/float64(max(viewers, 1)), 0)
}

// countFresh notes an offer, and how far it leaves new segments from their share.
func (s *Seeder) countFresh(sd *seed, bytes int) {
	s.owedFresh += s.freshShare * float64(bytes)
	if !sd.ripe {
		s.owedFresh -= float64(bytes)
	}
	most := s.freshShare * s.up.Rate() * freshMemory.Seconds()
	s.owedFresh = min(max(s.owedFresh, -most), most)
}

// nextFresh returns the first new block in the order, if new segments are short of their share. It goes ahead of every claim.
// A backlog is as new to the mesh as they are, and is due sooner, so they wait their turn until it has been played.
func (s *Seeder) nextFresh(now mesh.Time) (*seed, int) {
	first := slices.IndexFunc(s.seeds, func(sd seed) bool { return !sd.ripe })
	backlog := slices.ContainsFunc(s.seeds, func(sd seed) bool { return sd.held })
	if s.owedFresh <= 0 || first < 0 || backlog || now < s.catchUp {
		return nil, 0
	}
	return s.next(now, s.seeds[first:])
}
