package archive

import (
	"errors"

	"layermesh/internal/network/programme"
)

// Reasons that a match may have had more than is known of it.
var (
	ErrRestored  = errors.New("the origin's disk was lost or restored before the match had ended")
	ErrUnsealed  = errors.New("the match was recorded by an earlier release, which kept no proof of its end")
	ErrUnvouched = errors.New("the broadcast may have gone on after this, since the origin's folder is a copy, is an old one or has no ledger")
)

// Unproved returns one of those reasons, or nil if the match is sealed, or if a ledger that has seen all of it says how far it has got.
// The zero Match stands for the whole broadcast.
func (s Stock) Unproved(m programme.Match) error {
	switch {
	case m.Sealed():
		return nil
	case m.Restored || m.Found:
		return ErrRestored
	case m.State == programme.Ended && !m.Closing:
		return ErrUnsealed
	case !s.Fresh:
		return ErrUnvouched
	}
	return nil
}

// Vouches reports whether a ledger's catalogue can be taken as up to date, beside an archive's that was read before it.
// A member's archive may be a moment ahead of its ledger.
func (c Catalogue) Vouches(archived Catalogue) bool {
	return c.Last.Seq > 0 && !c.InDoubt() && (c.Shared || c.Last.Seq >= archived.Last.Seq)
}

// Restores returns the numbers after which a ledger that was lost or restored took up the broadcast.
func (c Catalogue) Restores() Spans {
	var all []Span
	for jump := range c.Jumped.Numbers {
		all = append(all, Span{jump - 1, jump - 1})
	}
	return c.Witnessed.With(all)
}
