package ledger

import (
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/network/programme"
)

// A match ends by the time of its pictures. The order ends it at once, so no restore can put it back on air. But it takes
// the segments that were begun before the order, until it has them all or they would be overdue. Only then is it sealed.

// leastOmitted is more than two encoders' dates for one picture differ by.
const leastOmitted = 100 * time.Millisecond

// endsTail reports whether a segment from after a match's end shows that no more of it will come. A standby's input may be ahead of the other's.
func (s *state) endsTail(next turn) bool {
	return next.Feed == s.Turn.Feed || s.Turn.Feed == "" || s.Programme.OnAir() && s.air(next.Taken).IsQuiet()
}

// closing returns the entry that closes a match, given any segment that has come after its end.
func (s *state) closing(m programme.Match, next turn) *entry {
	followsOn := next.Feed == s.Turn.Feed && next.Index == s.Turn.Index+1
	short := m.Lacks(s.air(0))
	if followsOn && short < s.Format.Segment/2 { // dates are not exact
		short = 0
	}
	return &entry{Close: &short}
}

// giveUpTail returns the entry that closes a match, once whatever it lacks would be overdue.
func (l *Ledger) giveUpTail(now mesh.Time) *entry {
	m, s := &l.member, &l.member.book.now
	open, _ := s.Programme.Open()
	if !open.Closing || !m.clock.set {
		return nil
	}
	ready := max(open.Stop+max(s.Turn.Making, l.making), s.Turn.Taken) - m.clock.offset
	if at := max(ready+l.cfg.Format.Delay, max(m.raft.ledSince, l.woke)+longestBacklogWait); now < at {
		l.nextLook = min(l.nextLook, at)
		return nil
	}
	return s.closing(open, turn{})
}

// filing returns that of a new segment, which is to be due at a time, and before which its feed has dropped so many.
func (s *state) filing(f stream.Format, due mesh.Time, next turn, skipped int) stream.Filing {
	open, _ := s.Programme.Open()
	later, proved := next.after(s.Turn, f, skipped)
	omitted := later - (due - s.Last.Due)
	switch {
	case s.Doubt || s.Programme.Opens():
		omitted = 0
	case omitted >= leastOmitted+slew(f):
	case proved || s.Turn.Feed == "" || f.Sliced:
		omitted = 0
	default:
		omitted = stream.MaybeOmitted
	}
	return stream.Filing{Match: open.ID, Omitted: min(omitted, stream.MaxOmitted).Truncate(time.Millisecond)}
}

// after returns how much later in the source a segment begins than the last, and whether that is more than a guess.
// One feed is taken at its word. Dates prove nothing of two unless each captures its own, since one's input may be behind the other's.
func (t turn) after(last turn, f stream.Format, skipped int) (d time.Duration, proved bool) {
	d, shared := t.Source.offset(last.Source)
	switch {
	case t.Feed == last.Feed:
		counted := time.Duration(min(int64(skipped)+1, t.Index-last.Index)) * f.Segment
		if shared && d <= counted+stream.MaxOmitted { // or else its clock has jumped
			return max(d, counted), true
		}
		return counted, true
	case shared && d.Abs() <= furthestApart:
		return d, true
	case t.Source.Making > 0 && last.Source.Making > 0:
		return t.dated() - last.dated(), t.Source.Captured && last.Source.Captured
	}
	return 0, false
}

// announceEnd returns the entry that tells viewers of a match's end, if it has been closed with no word to them, or else nil.
func (s *state) announceEnd(t mesh.Time) *entry {
	told, _ := programme.Decode(s.bulletin(stream.Programme).Body) // which is this log's own
	live, _ := told.Live()
	if m, _ := s.Programme.Find(live.ID); m.State != programme.Ended || m.Closing || s.unclaimed() {
		return nil
	}
	return &entry{Bulletin: s.bill(t, s.Programme)}
}
