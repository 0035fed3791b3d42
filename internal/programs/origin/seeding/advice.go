package seeding

import (
	"layermesh/internal/core/ladder"
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
)

// advise publishes what the ladder's controller has come to, so that no answer to an encoder waits for the mesh's loop.
func (g *presence) advise(now mesh.Time, f stream.Format) {
	if len(f.Ladder) == 0 {
		g.Ladder.Reset(now, g.Reach())
	}
	g.advice.Store(new(g.Ladder.Status()))
}

// Ladder returns what encoders are advised, and why. It is zero while the member is not serving.
func (s *Seeding) Ladder() ladder.Status {
	g := s.present.Load()
	if g == nil || !s.serving.Load() || g.advice.Load() == nil {
		return ladder.Status{}
	}
	return *g.advice.Load()
}

// Advice returns the rates that encoders should make, if it has any for them.
func (s *Seeding) Advice() (ladder.Rates, bool) {
	r := s.Ladder().Advice
	return r, r != ladder.Rates{}
}
