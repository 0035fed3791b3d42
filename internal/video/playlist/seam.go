package playlist

// How much of the programme lies between one segment that is given and the next.

import "time"

const (
	// Two segments' dates are up to dateSlack from following on, though nothing is missing.
	dateSlack = 250 * time.Millisecond
	// Dates that are further apart than mostDatedLoss are an advert's own, or are by a clock that has been set.
	mostDatedLoss = 5 * time.Minute
	// A track of DASH may be missing from periods that last up to longestPeriod. Any longer, and its packager has another clock.
	longestPeriod = time.Hour
	// leastRestart is less than any packager takes to begin again.
	leastRestart = 100 * time.Millisecond
)

// seam is what is known of that so far.
type seam struct {
	lost  time.Duration
	moved bool

	// These are of the last that was given.
	at          time.Duration // its end, in DASH
	until, made time.Time     // the date of its end, and when that came
}

// close tells the next segment, which has a date if its list does, and may have one of its own.
func (m *seam) close(s *Segment, date time.Time, isOwn bool) {
	isDated := !date.IsZero() && !m.until.IsZero() && date.Sub(m.until).Abs() <= mostDatedLoss
	var slip time.Duration
	if isDated && date.Sub(m.until).Abs() > dateSlack {
		slip = date.Sub(m.until)
	}
	s.Moved, s.Dated = m.moved, isDated && (m.moved || isOwn && s.Break && !m.made.IsZero() && slip >= 0)
	if s.Lost = max(m.lost, m.loss(*s, slip)); s.Dated && s.Moved {
		s.Lost = slip
	}
	if *m = (seam{made: s.Made, at: map[bool]time.Duration{true: s.At + s.Length}[s.Placed]}); !date.IsZero() {
		m.until = date.Add(s.Length)
	}
}

// loss returns what a segment itself shows to be missing, given by how much its date is late.
// In a live list, time goes by during a discontinuity.
func (m *seam) loss(s Segment, slip time.Duration) time.Duration {
	switch {
	case s.Placed && m.at > 0 && s.At-m.at <= longestPeriod:
		return s.At - m.at
	case !s.Break || s.Placed || m.made.IsZero():
	case slip > 0:
		return slip
	}
	return 0
}

// leap moves on to a later place in the same run of segments. Any that are no longer listed are taken to have been of the usual length.
func (f *Follower) leap(l list, next int64) {
	f.seam.lost += l.from(f.next) - l.from(next) + time.Duration(max(l.first-f.next, 0))*l.mean()
	f.move(l, next)
}

// restart moves to the list of a packager that has begun again. A live programme has gone on meanwhile.
func (f *Follower) restart(l list, next int64) {
	if f.wasLive {
		f.seam.lost += max(time.Since(f.grew)+f.list.from(f.next)-l.from(next), leastRestart)
	}
	f.move(l, next)
}
