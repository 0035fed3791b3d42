package archive

import (
	"cmp"
	"slices"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/network/programme"
)

// Catalogue says what a broadcast's segments are. It outlives the ledger, and since it is only ever merged with what
// a ledger or another member says, one that is restored or blank takes nothing from it. Its slices are never changed.
type Catalogue struct {
	At     mesh.Time // of the latest entry of a ledger that it has from, or 0 if nothing is known
	Format stream.Format
	Last   stream.Mark // the furthest place that the broadcast is known to have reached

	// Matches are those that have had video. In one that was live when it was last heard of, End and Last say how far it had got.
	Matches []programme.Match
	Count   uint32 // the highest ID that has been given
	// Unplanned says that the ledger had no programme, and so broadcast whatever it was fed.
	Unplanned bool

	// Witnessed has the numbers that a ledger knew to have been reached, while it could not tell what had followed.
	Witnessed Spans
	Jumped    Spans // and these are the numbers that it then went on with
	Shared    bool  // the broadcast has had more than one member
}

// NewCatalogue returns what a ledger knows as of an entry.
func NewCatalogue(f stream.Format, last stream.Mark, at mesh.Time, p programme.Programme) Catalogue {
	c := Catalogue{At: at, Format: f, Last: last, Count: p.Count, Unplanned: p.Count == 0}
	for _, m := range p.Matches {
		if m.State == programme.Live {
			m.End, m.Last = at, last.Seq
		}
		if m.First > 0 {
			c.Matches = append(c.Matches, m)
		}
	}
	return c
}

// Merge returns all that either knows.
func (c Catalogue) Merge(later Catalogue) Catalogue {
	if c.At > later.At {
		c, later = later, c
	}
	if c.Last.Seq > later.Last.Seq {
		if later.InDoubt() { // the catalogue is a witness too
			later.Witnessed = later.Witnessed.With(Spans{{c.Last.Seq, c.Last.Seq}})
		}
		later.Format, later.Last = c.Format, c.Last
	}
	later.Count, later.Shared, later.Witnessed = max(c.Count, later.Count), c.Shared || later.Shared, c.Witnessed.With(later.Witnessed)
	later.Jumped = c.Jumped.With(later.Jumped)
	both := slices.Concat(c.Matches, later.Matches)
	slices.SortStableFunc(both, func(a, b programme.Match) int { return cmp.Compare(a.ID, b.ID) })
	later.Matches = nil
	for _, m := range both {
		i := len(later.Matches) - 1
		for i >= 0 && later.Matches[i].ID == m.ID && !same(later.Matches[i], m) {
			i--
		}
		if i >= 0 && same(later.Matches[i], m) {
			later.Matches[i] = mergeMatch(later.Matches[i], m)
		} else {
			later.Matches = append(later.Matches, m)
		}
	}
	slices.SortStableFunc(later.Matches, func(a, b programme.Match) int { return cmp.Compare(a.First, b.First) })
	return later
}

// same reports whether two records are of one match. A lost ledger may learn only its first segment, from an encoder, or only its start, from a viewer.
func same(a, b programme.Match) bool {
	return a.ID == b.ID && (a.First == b.First || a.Start == b.Start)
}

func (c Catalogue) lists(m programme.Match) bool {
	return slices.ContainsFunc(c.Matches, func(own programme.Match) bool { return same(own, m) })
}

// mergeMatch gives a match its latest title, and its first end. A restored ledger may end it again, and can then only guess where.
func mergeMatch(a, b programme.Match) programme.Match {
	title := cmp.Or(b.Title, a.Title)
	if b.End < a.End || b.End == a.End && a.Guessed {
		a, b = b, a
	}
	if a.State == programme.Live || a.Guessed && b.State == programme.Ended && b.Last > a.Last {
		a.State, a.End, a.Last, a.Guessed = b.State, b.End, max(a.Last, b.Last), b.Guessed
	}
	a.Title, a.First, a.Lag = title, min(a.First, b.First), max(a.Lag, b.Lag)
	return a
}

// Programme returns the matches that have had video, oldest first. No segment is in two.
func (c Catalogue) Programme() programme.Programme {
	p, taken := programme.Programme{Count: c.Count}, uint32(0)
	matches := slices.Clone(c.Matches)
	for i := 1; i < len(matches); i++ {
		// A backup may have a catalogue from before a match ended, and segments from after.
		if m := &matches[i-1]; m.First < matches[i].First && (m.First > 1 || m.Title != "") {
			m.Last = min(m.Last, matches[i].First-1)
		}
	}
	slices.SortStableFunc(matches, func(a, b programme.Match) int {
		return cmp.Or(cmp.Compare(a.Last, b.Last), cmp.Compare(b.First, a.First))
	})
	for _, m := range matches {
		// A ledger that was lost takes all that went before for one match.
		if m.First = max(m.First, taken+1); m.First <= m.Last {
			p.Matches, taken = append(p.Matches, m), m.Last
		}
	}
	if n := len(p.Matches); n > 0 && c.Unplanned && p.Matches[n-1].State == programme.Ended && c.Last.Seq > taken {
		p.Matches = append(p.Matches, programme.Match{State: programme.Live, Start: p.Matches[n-1].End, First: taken + 1})
	}
	if c.Unplanned && len(p.Matches) == 0 {
		p.Count = 0
	}
	for i := range p.Matches {
		if m := &p.Matches[i]; m.State == programme.Live && i == len(p.Matches)-1 && (m.End >= c.At || c.Unplanned) {
			m.End, m.Last = 0, 0
		} else {
			m.State = programme.Ended
		}
	}
	return p
}

// InDoubt reports whether the broadcast may have gone further than any ledger can tell.
func (c Catalogue) InDoubt() bool { return c.Witnessed.Has(c.Last.Seq) }

// AfterJump reports whether a segment is the first since a lost disk. The ledger then counts a break for every number.
func AfterJump(m *stream.Manifest) bool { return m.Breaks == m.Seq }

// Skipped returns the numbers that are known to have been passed over after a lost disk.
func (c Catalogue) Skipped() Spans {
	var all []Span
	from := All.First
	for jump := range c.Jumped.Numbers {
		if reached := c.Witnessed.Within(Span{from, jump - 1}).Last(); reached > 0 {
			all = append(all, Span{reached + 1, jump - 1})
		}
		from = jump
	}
	return unite(all)
}

// untitled returns the segments that are known to be of no match with a title.
func (c Catalogue) untitled() Spans {
	p := c.Programme()
	if len(p.Matches) == 0 && c.Unplanned {
		// A ledger that has been in doubt may have lost a programme.
		return unite([]Span{{c.Witnessed.Last() + 1, c.Last.Seq}})
	}
	var all []Span
	for _, m := range p.Matches {
		if span := (Span{m.First, cmp.Or(m.Last, c.Last.Seq)}); m.Title == "" {
			all = append(all, Span{max(span.First, c.Witnessed.Within(span).Last()+1), span.Last})
		}
	}
	return unite(all)
}

// sameMatches reports whether two catalogues differ only in how far the broadcast has got.
func (c Catalogue) sameMatches(d Catalogue) bool {
	return c.Count == d.Count && c.Unplanned == d.Unplanned && c.Shared == d.Shared && slices.Equal(c.Witnessed, d.Witnessed) && slices.Equal(c.Jumped, d.Jumped) &&
		slices.Equal(c.Programme().Matches, d.Programme().Matches)
}

// reaching returns the catalogue with a segment that was archived after it was saved. Had the matches changed meanwhile, it would have been saved again.
func (c Catalogue) reaching(m *stream.Manifest) Catalogue {
	c.Format, c.Last, c.Matches = m.Format, m.Mark(), slices.Clone(c.Matches)
	for i, match := range c.Matches {
		if match.State == programme.Live && match.End >= c.At {
			c.Matches[i].Last = m.Seq
		}
	}
	return c
}
