package visit

// Every Hello in a surge costs its tracker upload that would have let another viewer in. So its contacts are given their time.

import (
	"time"

	"layermesh/internal/core/mesh"
)

const (
	// A contact has leastHold and holdTrips round trips to become a parent, and as long again to name others: busyHold at least.
	leastHold = 700 * time.Millisecond
	holdTrips = 12
	busyHold  = 2 * time.Second
	// A newcomer that has found nobody may be able to reach nobody. So it waits one part in holdDivisor
	// of the time that it has been trying, up to longestHold.
	holdDivisor = 2
	longestHold = 15 * time.Second
)

// Hold takes in that the tracker which has answered is busy.
func (s *Schedule) Hold(now mesh.Time) {
	trying := now - s.first
	s.busy = true
	s.earliest = min(max(s.earliest, now+max(2*s.contactTime(), busyHold)), s.appointment)
	s.retry = min(now+max(s.contactTime(), min(trying/holdDivisor, longestHold)), s.appointment)
}

func (s *Schedule) contactTime() time.Duration { return leastHold + holdTrips*s.trip }

// contactsFailed reports whether the first that the viewer was given would have answered by now.
func (s *Schedule) contactsFailed(now mesh.Time) bool { return s.Introduced() && now >= s.tried }

// held reports whether a viewer that has yet to reach the mesh must still wait before it asks a busy tracker again.
// If that wait is over, it may ask at once.
func (s *Schedule) held(now mesh.Time, need Need) bool {
	if s.retry == 0 {
		return false
	}
	if need.Outside {
		s.earliest = s.retry
	}
	if now >= s.retry {
		s.retry = 0
	}
	return s.retry != 0 && need.Outside && !need.AtOnce && !need.Urgent
}
