package ledger

import (
	"layermesh/internal/core/mesh"
	"layermesh/internal/network/programme"
)

// A log that may have lost entries may have lost orders. So it holds its live match off air, and only the operator puts that back.
// It learns its programme from the archive, and from nobody else. See journal/a-match-is-whole-only-by-proof.md.

// ErrHeld is an [ErrOffAir] in words that tell the operator what to do.
var ErrHeld error = answered{
	Refusal: newAnswered(0, Receipt{}, ErrOffAir).Refusal,
	Reason:  "the origin has been restored, and does not know whether the match has ended; go on with `layermesh match start`",
}

// whileHeld answers a new segment. The origin's own noise shows nothing, so with no programme it needs no order.
func (s *state) whileHeld(h *Handover) (*entry, error) {
	if h.Noise && s.Programme.Count == 0 {
		return &entry{Learned: &programme.Programme{}}, errWait
	}
	return nil, ErrHeld
}

// recall returns the entry that takes in the archive's programme, or nil if the log has all of that.
// A member that followed the log under another release may lack some all the same, and is then given the leader's.
func (s *state) recall(t mesh.Time, archived programme.Programme, lacking mesh.Time) *entry {
	next := s.Programme.Recall(archived)
	switch {
	case s.Last.Seq == 0:
	case !next.Equal(s.Programme):
		return &entry{Learned: &next, Bulletin: s.bill(t, next)}
	case s.Restated < lacking && lacking <= s.At:
		return &entry{Learned: &next, Restated: true}
	}
	return nil
}
