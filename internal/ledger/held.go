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
func (s *state) recall(t mesh.Time, archived programme.Programme) *entry {
	next := s.Programme.Recall(archived)
	if s.Last.Seq == 0 || next.Equal(s.Programme) {
		return nil
	}
	return &entry{Learned: &next, Bulletin: s.bill(t, next)}
}
