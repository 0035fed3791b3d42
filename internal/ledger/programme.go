package ledger

import (
	"errors"
	"fmt"
	"math"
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

// lastCall is how much longer the first match waits to be scheduled, since that takes a silent channel off air, and the feed may only be held up.
const lastCall = 4 * time.Second

// Matches' IDs are never given faster than one each idEvery, after the first idsAtOnce. So a log that may have lost some can pass them all.
const (
	idsAtOnce = 1000
	idEvery   = 100 * time.Millisecond
)

// lastID returns the highest that can have been given by a time, in a broadcast that has begun.
func (s *state) lastID(t mesh.Time) uint32 {
	return uint32(min(idsAtOnce+max(t-s.Format.Began+s.Format.Delay, 0)/idEvery, math.MaxUint32-idsAtOnce))
}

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
	if air := s.air(t); s.Programme.Count == 0 && s.Programme.OnAir() && order.Action == programme.Schedule && air.Quiet && air.Until > t && !s.air(t-lastCall).Quiet {
		return nil, errWait
	}
	o := &obeyed{Order: order, At: t, Seals: true}
	if s.Renumber && s.Last.Seq > 0 {
		o.Used = s.lastID(o.At - idEvery)
	}
	next, err := s.after(o)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	} else if !s.Renumber && s.Last.Seq > 0 && next.Count > max(s.Programme.Count, s.lastID(o.At)) {
		return nil, errWait // for the next beacon, which is as soon as there is another ID
	}
	return &entry{Order: o, Bulletin: s.bulletin(stream.Programme).replaced(o.At, next.Bill().Encode(), nil)}, nil
}

func (s *state) air(t mesh.Time) programme.Air {
	f := s.Format
	return programme.Air{Now: t, Last: s.Last.Seq, Began: f.Began - f.Delay, Until: s.Last.Due + f.Segment, Quiet: s.Turn.Taken != 0 && t >= s.Turn.Taken+QuietSegments*max(f.Segment, time.Second)}
}

func (s *state) after(o *obeyed) (programme.Programme, error) {
	air := s.air(o.At)
	air.Used, air.Restored, air.Abrupt = o.Used, s.Doubt || s.Jumped > 0, !o.Seals
	return s.Programme.Obey(o.Order, air)
}

// billOnceFed returns the bulletin that goes with a segment which moves either end of its match, as viewers know those. Any other has none.
func (s *state) billOnceFed(t mesh.Time, seq uint32, until mesh.Time) *Bulletin {
	if m, _ := s.Programme.Open(); !s.Programme.Opens() && !m.Closing {
		return nil
	}
	return s.bulletin(stream.Programme).replaced(t, s.Programme.Fed(seq, until, 0).Bill().Encode(), nil)
}

// setProgramme takes one that may be of an earlier release.
func (s *state) setProgramme(p programme.Programme) {
	s.Programme = p.Reaching(s.Last.Seq, s.Last.Due+s.Format.Segment)
}

// applyProgramme takes in what an entry means to the programme, before the rest of the state does.
func (s *state) applyProgramme(e *entry) {
	switch o := e.Order; {
	case e.Learned != nil:
		s.Renumber = true
		s.setProgramme(*e.Learned)
	case e.Close != nil:
		s.Programme = s.Programme.Close(*e.Close)
	case e.Turn != nil:
		s.Programme = s.Programme.Fed(e.Segment.Seq, e.Segment.Due+e.Format.Segment, max(e.Turn.Source.Making-e.Format.Segment, 0))
		s.closeIfReached(*e.Turn, e.Format)
	case o != nil:
		if o.Action == programme.Start && !s.Programme.OnAir() {
			s.Started = s.At
		}
		s.Programme, _ = s.after(o) // the leader has tried it on this very state
		s.Renumber = s.Renumber && s.Programme.Count == 0
		s.closeIfReached(s.Turn, s.Format)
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
	open, _ := s.Programme.Open()
	return !s.Doubt && s.Programme.OnAir() && !open.Closing && !s.Programme.Opens() && s.Turn.Taken >= s.Started
}

// isAtRest reports whether one match has left the screens, and the next has had no segment. That may then bring another ladder.
func (s *state) isAtRest(t mesh.Time) bool {
	return s.Programme.Between() && (s.Doubt || t > s.Last.Due+s.Format.Segment)
}
