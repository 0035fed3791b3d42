package serving

// A child measures this uplink's queue against the quickest advert that it has had, and slowly raises that mark to allow
// for clock drift. If the queue never emptied, the mark would come to include it, and the pacer would add as much again,
// until the router's buffer was full. So a busy uplink now and then lets its queue empty, and sends every child an advert.
// journal/a-creeping-queue.md has the measurements.

import (
	"time"

	"layermesh/internal/core/mesh"
)

const (
	// RestPeriod is how often [Server.Rest] is to be called.
	RestPeriod = 16 * time.Second
	// restTime is the most queue that one rest removes, beyond what the pacer knows of.
	restTime = 20 * time.Millisecond
	// An uplink that leaves restedIdle of its rate unused empties by itself.
	restedIdle = 0.05
)

// Rest lets a busy uplink's queue empty before the next slice is sent.
func (s *Server) Rest(now mesh.Time) {
	if s.resting = s.up.Idle() < restedIdle; s.resting {
		s.up.Rest(now, restTime)
	}
}
