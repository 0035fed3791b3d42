package programme

import (
	"cmp"
	"errors"
	"slices"
)

// Reasons that a match may have had more than is known of it.
var (
	ErrRestored  = errors.New("the origin's disk was lost or restored before the match had ended")
	ErrUnsealed  = errors.New("the match was recorded by an earlier release, which kept no proof of its end")
	ErrUnvouched = errors.New("the broadcast may have gone on after this, since the origin's folder is a copy, is an old one or has no ledger")
)

// Unproved returns one of those, or nil if the match is sealed, or if a ledger that has seen all of it vouches for how far it has got.
// The zero Match stands for the whole broadcast.
func (m Match) Unproved(vouched bool) error {
	switch {
	case m.Sealed():
		return nil
	case m.Restored || m.Found:
		return ErrRestored
	case m.State == Ended && !m.Closing:
		return ErrUnsealed
	case !vouched:
		return ErrUnvouched
	}
	return nil
}

// Aired returns the matches that have had video, in the order of their last segments, and the last segment of any.
func (p Programme) Aired() (aired Programme, last uint32) {
	all := slices.SortedStableFunc(slices.Values(p.Matches), func(a, b Match) int { return cmp.Compare(a.Last, b.Last) })
	for i, m := range all {
		// A ledger that had neither its log nor the archive takes all that went before for one match.
		if m.First == 1 && (m.Unplanned || m.Title == "") {
			m.First = last + 1
		}
		// A backup of release 0.4 may have a catalogue from before a match ended, and segments from after.
		if i+1 < len(all) && all[i+1].First > m.First {
			m.Last = min(m.Last, all[i+1].First-1)
		}
		if m.First > 0 && m.First <= m.Last {
			aired.Matches, last = append(aired.Matches, m.Public()), m.Last
		}
	}
	aired.Count = p.Count
	return aired, last
}
