package visit

import (
	"time"

	"layermesh/internal/core/mesh"
)

const (
	// A knock has knockPatience to be answered. A viewer with no UDP then calls again, which the door takes for the same question.
	knockPatience = time.Second
	// A viewer that will not knock stays away for leastAway, or the door would take its next call for that question too.
	leastAway = 3500 * time.Millisecond
	// A newcomer that is refused and never told, as at a door that no UDP reaches, waits one part in untoldDivisor
	// of the time that it has been trying, up to longestUntold. So the cost of a crowd's calls does not grow as fast as the crowd.
	untoldDivisor = 8
	longestUntold = 15 * time.Second
)

// turn is a viewer's place at the door of a tracker that has refused its call.
type turn struct {
	refuser mesh.Addr // the first since there was any answer, until it has been knocked at
	knocked mesh.Time // when that last was
	tracker mesh.Addr // whose door is being asked, or has answered
	at      mesh.Time // when to call it
	given   bool      // by the door, and not for want of an answer
}

// Knock returns the tracker to ask for a turn now, or 0. That is when none will take the call of a viewer that needs one.
// One that is calm takes no place in the queue while the mesh may yet meet its need.
func (s *Schedule) Knock(now mesh.Time, need Need) mesh.Addr {
	t := &s.turn
	if t.refuser == 0 || s.Impatient(now) || !s.allLost() {
		return 0
	}
	to := t.refuser
	if t.refuser = 0; !need.Wanted || need.Calm && !s.islanded(now, need) {
		s.earliest = max(s.earliest, now+leastAway)
		s.appointment = max(s.appointment, now+min(s.away/2, calmRetry))
		return 0
	}
	if now < t.knocked+leastAway && t.knocked != 0 { // the last was in vain, and so was the call after it: the next is not hurried
		return to
	}
	*t = turn{knocked: now, tracker: to, at: min(now+knockPatience, max(s.earliest, now+FirstRetry))}
	return to
}

// islanded reports whether the viewer has long had no word of the feed, from its parents or from a tracker. Then its parents
// may know only each other, as after a partition. The larger the audience, the longer it waits: an outage looks the same to everyone.
func (s *Schedule) islanded(now mesh.Time, need Need) bool {
	return s.answeredAt <= need.Overdue && now-need.Overdue > max(need.Delay, min(s.away, calmRetry))
}

// untold returns how long a newcomer may leave between calls, given how long they have been refused.
func (s *Schedule) untold() time.Duration {
	if s.answeredAt != mesh.Never || s.turn.knocked == 0 || s.unanswered == mesh.Never {
		return 0
	}
	return min((s.sent-s.unanswered)/untoldDivisor, longestUntold)
}

// allLost reports whether the latest Hello went down with its socket.
func (s *Schedule) allLost() bool {
	return len(s.awaited) > 0 && s.awaited[len(s.awaited)-1].lost
}

// Told takes a door's answer, unless the viewer is not asking. It says Hello to no tracker until then.
func (s *Schedule) Told(now mesh.Time, tracker mesh.Addr, wait time.Duration) {
	if s.unanswered != mesh.Never {
		s.turn = turn{tracker: tracker, at: now + wait, given: true}
		s.awaited, s.unanswered = s.awaited[:0], mesh.Never
	}
}

// Turn returns when the viewer has been told to come, or 0 if it is not waiting for that or being let in.
func (s *Schedule) Turn(now mesh.Time) mesh.Time {
	if !s.turn.given || now > s.turn.at+Lasts {
		return 0
	}
	return s.turn.at
}

// Due reports whether it is time to try another tracker, to knock, or to call after a knock.
func (s *Schedule) Due(now mesh.Time) bool {
	if s.turn.tracker != 0 {
		return now >= s.turn.at
	}
	return s.Impatient(now) || s.turn.refuser != 0 && s.allLost() || s.retry != 0 && now >= s.retry
}

// takeTurn reports whether the viewer is still waiting for its turn. If that has come, the next Hello goes there at once.
func (s *Schedule) takeTurn(now mesh.Time) (waiting bool) {
	t := &s.turn
	if t.tracker == 0 {
		return false
	}
	if now < t.at {
		return true
	}
	if t.given {
		s.tries = 0
	}
	s.trackers.trust(t.tracker)
	s.Begin(t.tracker)
	s.earliest, t.tracker = now, 0
	return false
}
