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

	// These are as in [programme.Programme], but no match that has started is ever forgotten.
	Matches []programme.Match
	Count   uint32
	Changed mesh.Time `json:",omitzero"`
	// Unplanned says that the ledger had no programme, and so broadcast whatever it was fed.
	Unplanned bool

	// Witnessed has the numbers that a ledger knew to have been reached, while it could not tell what had followed.
	Witnessed Spans
	Jumped    Spans // and these are the numbers that it then went on with
	Shared    bool  // the broadcast has had more than one member
}

// NewCatalogue returns what a ledger knows as of an entry.
func NewCatalogue(f stream.Format, last stream.Mark, at mesh.Time, p programme.Programme) Catalogue {
	return Catalogue{At: at, Format: f, Last: last, Unplanned: p.Count == 0}.with(p)
}

// Whole returns the programme with every match, as a ledger that has lost it needs it.
func (c Catalogue) Whole() programme.Programme {
	return programme.Programme{Matches: c.Matches, Count: c.Count, Changed: c.Changed}
}

func (c Catalogue) with(p programme.Programme) Catalogue {
	p = c.Whole().Merge(p)
	c.Matches, c.Count, c.Changed = p.Matches, p.Count, p.Changed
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
	later.Shared, later.Witnessed, later.Jumped = c.Shared || later.Shared, c.Witnessed.With(later.Witnessed), c.Jumped.With(later.Jumped)
	return later.with(c.Whole())
}

// filing returns the catalogue with a segment in the match that its manifest names.
func (c Catalogue) filing(m *stream.Manifest) Catalogue {
	id := m.Match
	if live, _ := c.Whole().Live(); id == 0 && live.Changed == 0 && m.Seq > live.Last { // releases 0.3 and 0.4 signed none
		id = live.ID
	}
	if known, _ := c.Whole().Find(id); id == 0 || spanOf(known).Has(m.Seq) {
		return c
	}
	f := m.Format
	found := programme.Match{ID: id, State: programme.Live, Start: m.Due - f.Delay - f.Segment, End: m.Due + f.Segment, First: m.Seq, Last: m.Seq, Found: true}
	return c.with(programme.Programme{Matches: []programme.Match{found}, Count: id})
}

func spanOf(m programme.Match) Spans { return unite([]Span{{m.First, m.Last}}) }

// Others returns the numbers of the matches that began after one. If that was resumed after a restore, some may lie in its midst.
func (c Catalogue) Others(m programme.Match) Spans {
	var all []Span
	for _, other := range c.Matches {
		if other.ID != m.ID && other.First > m.First {
			all = append(all, spanOf(other)...)
		}
	}
	return unite(all)
}

// Programme returns the matches that have had video, in the order of their last segments.
func (c Catalogue) Programme() programme.Programme {
	p, taken := c.Whole().Aired()
	if latest, ended := p.Latest(); c.Unplanned && ended && latest.Last == taken && c.Last.Seq > taken {
		p.Matches = append(p.Matches, programme.Match{State: programme.Live, Start: latest.End, First: taken + 1, Restored: true})
	}
	if c.Unplanned && len(p.Matches) == 0 {
		p.Count = 0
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

// untitled returns the segments that are known to be of no match with a title. A match that a restore has forgotten is found by its manifests.
func (c Catalogue) untitled() Spans {
	p := c.Programme()
	if len(p.Matches) == 0 && c.Unplanned {
		return unite([]Span{{1, c.Last.Seq}})
	}
	var all []Span
	for _, m := range p.Matches {
		if span := (Span{m.First, cmp.Or(m.Last, c.Last.Seq)}); m.Title == "" && !m.Found {
			all = append(all, unite([]Span{span}).Without(c.Others(m))...)
		}
	}
	return unite(all)
}

// sameMatches reports whether two catalogues differ only in how far the broadcast has got.
func (c Catalogue) sameMatches(d Catalogue) bool {
	return c.Count == d.Count && c.Unplanned == d.Unplanned && c.Shared == d.Shared && slices.Equal(c.Witnessed, d.Witnessed) && slices.Equal(c.Jumped, d.Jumped) &&
		slices.EqualFunc(c.Matches, d.Matches, func(a, b programme.Match) bool { return a.Public() == b.Public() })
}

// Restores returns the numbers after which a ledger that was lost or restored took up the broadcast.
func (c Catalogue) Restores() Spans {
	var all []Span
	for jump := range c.Jumped.Numbers {
		all = append(all, Span{jump - 1, jump - 1})
	}
	return c.Witnessed.With(all)
}
