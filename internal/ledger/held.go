package ledger

import (
	"fmt"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/network/programme"
)

// A log that may have lost entries may have lost orders. So it holds its live match off air, and only the operator puts that back.
// It learns its programme from the archive, and from nobody else. See journal/a-match-is-whole-only-by-proof.md.

// ErrHeld is an [ErrOffAir] in words that tell the operator what to do.
var ErrHeld = reworded(ErrOffAir, "the origin has been restored, and does not know whether the match has ended; go on with `layermesh match start`")

func reworded(kind error, format string, a ...any) error {
	return answered{Refusal: newAnswered(0, Receipt{}, kind).Refusal, Reason: fmt.Sprintf(format, a...)}
}

// misgiving returns what the operator must be told of a log that may have lost entries, or nil.
func (s *state) misgiving() error {
	switch live, isLive := s.Programme.Live(); {
	case s.Programme.Held && isLive:
		return reworded(ErrDoubt, "the disk may have missed the end of match %d, so nothing is going out; go on with `layermesh match start %[1]d`, or end it", live.ID)
	case s.Programme.Held && s.Doubt:
		return reworded(ErrDoubt, "the disk may have missed segments and orders, so nothing is going out; check the machine's clock, and go on with `layermesh match start`, with a title if this is a match")
	case s.unclaimed():
		return ErrDoubt
	}
	return nil
}

// whileHeld answers a new segment. The origin's own noise shows nothing, so with no programme it needs no order.
func (s *state) whileHeld(h *Handover) (*entry, error) {
	if h.Noise && s.Programme.Count == 0 {
		return &entry{Learned: &programme.Programme{}}, errWait
	}
	return nil, ErrHeld
}

// recall returns the entry that takes in the archive's programme, or nil if the log has all of that.
func (s *state) recall(t mesh.Time, archived programme.Programme) *entry {
	next := s.Programme.Recall(archived)
	if s.Last.Seq == 0 || next.Equal(s.Programme) {
		return nil
	}
	return &entry{Learned: &next, Bulletin: s.bulletin(stream.Programme).replaced(t, next.Bill().Encode(), nil)}
}

// restsInDoubt reports whether a log in doubt, which was opened at a time, can promise a pause: no match is live, and whatever it has missed is overdue.
func (s *state) restsInDoubt(opened, t mesh.Time) bool {
	return s.Programme.Between() && !s.lost() && t > horizon(s.Format, opened)
}
