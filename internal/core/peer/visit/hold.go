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
	// Of those round trips, relayedTrips are through the tracker. To open a line to that takes at least openingTrips.
	relayedTrips, openingTrips = 2, 2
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

// Busy reports whether the last tracker to answer was.
func (s *Schedule) Busy() bool { return s.busy }

// Rebuffed takes in that every contact has refused the viewer, or has gone. After its first answer, there is then nothing to wait for.
func (s *Schedule) Rebuffed(now mesh.Time) {
	if s.retry != 0 && s.sent == s.first {
		s.retry, s.tried = min(s.retry, now), min(s.tried, now)
	}
}

func (s *Schedule) contactTime() time.Duration {
	return leastHold + relayedTrips*s.trip + (holdTrips-relayedTrips)*s.distance
}

// measure takes the round trip of a Hello that has been answered. A busy tracker may have held it up, which delays only what it relays.
// A viewer that came at its turn has a second measure, since it opened its line for that Hello.
func (s *Schedule) measure(now mesh.Time, h hello) {
	s.trip, s.distance = now-h.left, now-h.left
	if s.turn.given && h.left > h.sent {
		s.distance = min(s.trip, (h.left-h.sent)/openingTrips)
	}
}

// contactsFailed reports whether the first that the viewer was given would have answered by now.
func (s *Schedule) contactsFailed(now mesh.Time) bool { return s.Introduced() && now >= s.tried }

// held reports whether a viewer that has yet to reach the mesh must still wait before it asks a busy tracker again.
// If that wait is over, it may ask at once.
func (s *Schedule) held(now mesh.Time, need Need) bool {
	if now < s.retry {
		return need.Outside && !need.AtOnce && !need.Urgent
	}
	if s.retry != 0 && need.Outside {
		s.earliest = now
	}
	s.retry = 0
	return false
}
