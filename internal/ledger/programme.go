package ledger

import (
	"errors"
	"fmt"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/network/programme"
)

// The programme is in the log with the segments. So each segment is in exactly one match, at every
// member, and none that was begun after a match was ended is signed, whoever leads by then.

// ErrOffAir refuses a segment between matches. The encoder drops it, and goes on.
var ErrOffAir = errors.New("no match is live, so this video is not going out; start one on the dashboard, or with `layermesh match start`")

// ErrBeforeStart refuses a segment that an encoder had in hand, or was making, when a match was started.
var ErrBeforeStart = fmt.Errorf("%w: it is from before the match was started", ErrOverdue)

// QuietSegments is how long a feed may be silent and still count as on air.
const QuietSegments = 3

// obeyed is an order as the log has it.
type obeyed struct {
	programme.Order
	At    mesh.Time
	Used  uint32 `json:",omitzero"` // as in [programme.Air]
	Seals bool   `json:",omitzero"` // as all do since release 0.5
}

// obey returns the entry for an order.
// A disk that is in doubt obeys too: only a new segment ends the doubt, and between matches only an order lets one in.
func (s *state) obey(t mesh.Time, order programme.Order) (*entry, error) {
	o, air := &obeyed{Order: order, At: t, Seals: true}, s.air(t)
	if s.Renumber && s.Last.Seq > 0 {
		o.Used = air.UsedIDs()
	}
	next, err := s.after(o)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	} else if s.Programme.Postpones(order, air) || !s.Renumber && air.Lacks(next.Count, s.Programme.Count) {
		return nil, errWait // for the next beacon
	}
	return &entry{Order: o, Bulletin: s.bill(t, next)}, nil
}

// converted returns a state that may have been written by release 0.3 or 0.4, on this disk or by a leader, with all that a programme now has.
func (s state) converted() state {
	s.Programme = s.Programme.Reaching(s.air(s.At))
	return s
}

// bill returns the bulletin of a programme.
func (s *state) bill(t mesh.Time, p programme.Programme) *Bulletin {
	return s.bulletin(stream.Programme).replaced(t, p.Bill().Encode(), nil)
}

func (s *state) air(t mesh.Time) programme.Air {
	f := s.Format
	air := programme.Air{Now: t, Last: s.Last.Seq, Began: f.Began - f.Delay, Until: s.Last.Due + f.Segment, Reached: s.Turn.made() + f.Segment, Restored: s.Doubt || s.Jumped > 0}
	if s.Doubt { // the turn is that of an older segment, or of none
		air.Reached = s.Last.Due - f.Delay
	}
	if s.Turn.Taken != 0 {
		air.QuietFrom = s.Turn.Taken + QuietSegments*max(f.Segment, time.Second)
	}
	return air
}

func (s *state) after(o *obeyed) (programme.Programme, error) {
	air := s.air(o.At)
	air.Used, air.Abrupt = o.Used, !o.Seals
	return s.Programme.Obey(o.Order, air)
}

// fed returns the programme after a new segment's entry.
func (s *state) fed(e *entry) programme.Programme {
	length := e.Format.Segment
	return s.Programme.Fed(programme.Air{Last: e.Segment.Seq, Until: e.Segment.Due + length, Reached: e.Turn.made() + length}, max(e.Turn.Source.Making-length, 0))
}

// applyProgramme takes in what an entry means to the programme, before the rest of the state does.
func (s *state) applyProgramme(e *entry) {
	switch o := e.Order; {
	case e.Learned != nil && e.Restated:
		s.Programme, s.Restated = *e.Learned, s.At
	case e.Learned != nil:
		s.Programme, s.Renumber = e.Learned.Reaching(s.air(s.At)), true
	case e.Close != nil:
		s.Programme = s.Programme.Close(*e.Close)
	case e.Turn != nil:
		s.Programme = s.fed(e)
	case o != nil:
		if o.Action == programme.Start && !s.Programme.OnAir() {
			s.Started = s.At
		}
		s.Programme, _ = s.after(o) // the leader has tried it on this very state
		s.Renumber = s.Renumber && s.Programme.Count == 0
	}
}

// admit returns why a new segment may not go out, or nil. It may first need an entry, and then returns that, with errWait.
func (l *Ledger) admit(now mesh.Time, h *Handover, next turn, p pace) (*entry, error) {
	s := &l.member.book.now
	open, _ := s.Programme.Open()
	takes := s.Programme.OnAir() || open.Closing
	switch over := open.Closing && next.made() >= open.Stop; {
	case over && s.endsTail(next):
		return s.closing(open, next), errWait
	case takes && !over && s.isAfterStart(open, next, p, h.Noise):
		return nil, nil
	case s.unclaimed():
		return &entry{Claim: true}, errWait
	case s.Programme.Held && s.Doubt:
		return s.whileHeld(h)
	}
	if s.Paused != 0 && next.Feed == s.Turn.Feed {
		l.turnSeen = now // so that a standby does not begin the next match
	}
	if s.Programme.OnAir() {
		return nil, ErrBeforeStart
	}
	return nil, ErrOffAir
}

// isAfterStart reports whether all of a segment's pictures were made after the open match was put on air.
func (s *state) isAfterStart(open programme.Match, next turn, p pace, noise bool) bool {
	started := s.Started
	if open.Closing && !s.Doubt { // another may have been started since
		started = min(started, open.Start)
	}
	underway := next.Feed == s.Turn.Feed && s.Turn.made() >= started
	return next.Handed >= started && (underway || noise || next.Handed-max(p.making, next.Making) >= started)
}

// isUnderway reports whether the last segment's feed can go on with no need of [Ledger.admit].
func (s *state) isUnderway() bool {
	return !s.Doubt && s.Programme.OnAir() && !s.Programme.IsTurning() && s.Turn.Taken >= s.Started
}
