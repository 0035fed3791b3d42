// Package visit decides when a viewer says Hello to which tracker, and matches the answers.
package visit

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
)

const (
	// FirstRetry is how soon a viewer in need asks again. With each round of the trackers it
	// waits longer, at random, so that an outage does not end in a stampede, up to lastRetry.
	FirstRetry = 700 * time.Millisecond
	lastRetry  = 4 * time.Second
	// One that has never been answered has no other way in, and no head start when it is. Nor has one
	// whose tracker fell silent before it had a parent, since its handshakes went through that tracker.
	strangerRetry = 1500 * time.Millisecond
	// One that is calm waits longer the larger the audience, up to calmRetry.
	calmRetry   = 30 * time.Second
	calmDivisor = 4 // of the wait that the tracker asked for
	// When the origin crashes, a whole audience finds a segment overdue, and would keep newcomers and the origin's children waiting.
	// So in a large one, those who are calm leave the first asking to the census's panel, for half a delay less askAhead.
	askAhead = 1500 * time.Millisecond
	// While some tracker has yet to be tried, the last is given only hedgeAfter, or twice what the last answer took.
	// That covers the round trips of a new socket on most paths.
	hedgeAfter = 400 * time.Millisecond
	// An answer that takes lostAnswer is no longer waited for.
	lostAnswer = time.Minute
)

// Need is why a viewer would ask now, and how badly.
type Need struct {
	Wanted  bool          // contacts, the time, or word of the feed
	Urgent  bool          // so that it must not back off
	AtOnce  bool          // without any wait
	Outside bool          // it has yet to reach the mesh: it has no parent, and has had no manifest
	Calm    bool          // it has parents, and no word to keep fresh
	Alone   bool          // in a pause, and only a tracker will give it the next promise
	Stay    bool          // with the tracker that it has, as long as that answers
	Overdue mesh.Time     // when the next segment is overdue, or Never
	Renamed mesh.Time     // when the origin named a clock that the viewer has yet to read, or 0
	Delay   time.Duration // of the stream, if Overdue is known
}

type hello struct {
	to    mesh.Addr
	nonce uint64
	sent  mesh.Time
	left  mesh.Time // no sooner than this, which is later if it waited for its socket
	lost  bool      // with its socket
}

// Schedule is the state of a viewer's dealings with the trackers.
type Schedule struct {
	trackers rota
	turn     turn
	rng      *rand.Rand

	tries       int           // since the viewer last had no need of a tracker
	awaited     []hello       // oldest first
	sent        mesh.Time     // when the latest Hello was
	unanswered  mesh.Time     // the first since the latest to be answered, or Never
	first       mesh.Time     // the first to be answered
	tried       mesh.Time     // when the contacts in that answer have had their time
	answeredAt  mesh.Time     // when the latest answer came, or Never
	took        time.Duration // and after how long
	trip        time.Duration // not counting the wait for a socket
	distance    time.Duration // or the tracker's own delay, as far as that is known
	busy        bool          // by that answer
	retry       mesh.Time     // when to ask a busy tracker again, if its contacts lead nowhere; or 0
	answerer    mesh.Addr     // who gave it
	earliest    mesh.Time     // of the next Hello
	appointment mesh.Time     // when the tracker asked to hear from it again
	away        time.Duration // the wait that it asked for
	floor       int           // that it named, to be quoted back to a census that has restarted
}

// New returns the schedule of a viewer whose link names so many trackers, of which the first few are members of the origin.
func New(now mesh.Time, trackers, members int, rng *rand.Rand) *Schedule {
	return &Schedule{
		trackers: newRota(trackers, members, rng), rng: rng,
		earliest: now, appointment: mesh.Never, unanswered: mesh.Never, answeredAt: mesh.Never,
	}
}

// Begin has the next Hello go to a tracker that has already been called, if the address is one.
func (s *Schedule) Begin(first mesh.Addr) {
	if first.IsTracker() {
		s.trackers.begin(first)
	}
}

// Poll says whether to send a Hello now, to whom, and with what nonce.
func (s *Schedule) Poll(now mesh.Time, need Need) (to mesh.Addr, nonce uint64, send bool) {
	if s.takeTurn(now) || s.held(now, need) {
		return 0, 0, false
	}
	return s.poll(now, need)
}

func (s *Schedule) poll(now mesh.Time, need Need) (to mesh.Addr, nonce uint64, send bool) {
	trackers := s.trackers.len(now)
	if need.Calm && !need.Urgent && s.away > calmRetry && now > need.Overdue && now-need.Overdue < need.Delay/2-askAhead {
		need.Wanted = false
	}
	overdue := need.Wanted && now > need.Overdue
	if overdue && s.sent <= need.Overdue || s.sent < need.Renamed {
		s.tries, s.earliest = 0, now // it must know before the segment falls due
	}
	longest := max(s.longestWait(need, overdue), s.untold())
	s.earliest = min(s.earliest, s.sent+longest) // its need may have grown since
	if overdue && s.unanswered != mesh.Never && s.inVain() <= trackers {
		s.earliest = min(s.earliest, s.sent+FirstRetry/time.Duration(trackers)) // neither a lost Hello nor dead trackers may leave it without word
	}
	if s.Impatient(now) {
		s.trackers.suspect(now, s.awaited[len(s.awaited)-1].to)
		s.earliest = now
	}
	// There is no time for two Hellos in vain, so the second goes where the last answer came from.
	back := need.Alone && s.inVain() == 1 && s.awaited[len(s.awaited)-1].to != s.answerer && s.answeredAt != mesh.Never
	switch {
	case need.AtOnce:
	case !need.Wanted && now < s.appointment:
		s.tries = 0
		return 0, 0, false
	case now < s.earliest || trackers == 0:
		return 0, 0, false
	}

	nonce = s.rng.Uint64()
	answered := s.unanswered == mesh.Never
	if to = s.answerer; !back && !(need.Stay && answered) {
		to = s.trackers.take(now, s.tries, need.Wanted)
	}
	s.sent, s.unanswered = now, min(s.unanswered, now)
	s.awaited = append(slices.DeleteFunc(s.awaited, func(h hello) bool { return now-h.sent > lostAnswer }), hello{to: to, nonce: nonce, sent: now, left: now})
	s.trackers.leaveAt(to, mesh.Never)
	wait := min(FirstRetry<<min(s.tries/trackers, 8), longest)
	s.earliest = now + wait/2 + time.Duration(s.rng.Int64N(int64(wait/2)))
	if s.tries++; overdue && s.tries < trackers {
		s.earliest = now // this one may have lost touch with the origin, and the next not
	}
	return to, nonce, true
}

// Impatient reports whether the last Hello has had its time, and another tracker is yet to be tried.
func (s *Schedule) Impatient(now mesh.Time) bool {
	if s.unanswered == mesh.Never || len(s.awaited) == 0 {
		return false
	}
	last := s.awaited[len(s.awaited)-1]
	return (last.lost || now >= last.sent+max(hedgeAfter, 2*s.took)) && s.inVain() < s.trackers.all()
}

// Opened takes in that a tracker's socket has, and that any Hello which was waiting for it is leaving.
func (s *Schedule) Opened(now mesh.Time, tracker mesh.Addr) {
	for i, h := range slices.Backward(s.awaited) {
		if h.to == tracker && !h.lost {
			s.awaited[i].left = now
			return // only the latest waits
		}
	}
}

// Lost takes in that a tracker's socket has failed.
func (s *Schedule) Lost(now mesh.Time, tracker mesh.Addr) {
	for i, h := range s.awaited {
		if h.to == tracker && h.sent >= s.unanswered {
			s.awaited[i].lost = true
			s.turn = turn{refuser: cmp.Or(s.turn.refuser, tracker), knocked: s.turn.knocked}
			s.trackers.suspect(now, tracker)
		}
	}
}

// Use replaces the trackers. The spares are asked once, and then only while none of the rest answers.
func (s *Schedule) Use(listed, spare, members []mesh.Addr) {
	s.trackers.replace(listed, spare, members)
}

// After returns the tracker whose turn follows another's.
func (s *Schedule) After(now mesh.Time, tracker mesh.Addr) mesh.Addr {
	return s.trackers.after(now, tracker, false)
}

// inVain returns how many Hellos have been sent since the latest to be answered.
func (s *Schedule) inVain() (n int) {
	for _, h := range s.awaited {
		if h.sent >= s.unanswered {
			n++
		}
	}
	return n
}

// longestWait returns the most that it may be from one Hello to the next.
func (s *Schedule) longestWait(need Need, overdue bool) time.Duration {
	longest := lastRetry
	switch {
	case need.Urgent:
		return FirstRetry
	case need.Calm:
		longest = min(max(s.away/calmDivisor, lastRetry), calmRetry)
	case s.answeredAt == mesh.Never, need.Outside && s.unanswered != mesh.Never:
		longest = strangerRetry
	}
	if overdue && need.Delay < 2*lastRetry { // twice in a delay, however short
		longest = max(time.Duration(float64(longest)*float64(need.Delay)/float64(2*lastRetry)), FirstRetry)
	}
	return longest
}

// Answered takes in an answer that asks the viewer to come back after a wait. It returns
// when its Hello was sent, unless that is not awaited. Answers may come in any order.
func (s *Schedule) Answered(now mesh.Time, nonce uint64, comeBack time.Duration) (sent mesh.Time, ok bool) {
	i := slices.IndexFunc(s.awaited, func(h hello) bool { return h.nonce == nonce })
	if i < 0 {
		return 0, false
	}
	sent, s.answerer = s.awaited[i].sent, s.awaited[i].to
	s.measure(now, s.awaited[i])
	s.awaited = slices.Delete(s.awaited, i, i+1)
	if sent >= s.unanswered {
		if s.unanswered = mesh.Never; i < len(s.awaited) {
			s.unanswered = s.awaited[i].sent
		}
	}
	if s.answeredAt == mesh.Never {
		s.first, s.tried = sent, now+s.contactTime()
	}
	s.answeredAt, s.away, s.appointment = now, comeBack, now+comeBack
	s.earliest = min(s.earliest, s.appointment) // the census expects it then, however far it has backed off
	s.took, s.turn, s.busy, s.retry = now-sent, turn{}, false, 0
	s.trackers.trust(s.answerer)
	return sent, true
}

// SetFloor keeps the one that a tracker has just named.
func (s *Schedule) SetFloor(floor int) { s.floor = floor }

// Floor returns the one that a tracker last named.
func (s *Schedule) Floor() int { return s.floor }

// Introduced reports whether any Hello has been answered.
func (s *Schedule) Introduced() bool { return s.answeredAt != mesh.Never }

// First returns when the first Hello to be answered was sent.
func (s *Schedule) First() mesh.Time { return s.first }

// Sent returns when the latest Hello was.
func (s *Schedule) Sent() mesh.Time { return s.sent }
