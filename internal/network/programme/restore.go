package programme

import (
	"cmp"
	"slices"

	"layermesh/internal/core/mesh"
)

// A log that may have lost entries proves nothing of the matches that it had yet to seal, and learns the rest from the archive.
// Both go by one merge, in which a match only moves on. See journal/a-match-is-whole-only-by-proof.md.

// Doubt returns the programme of a log that may have lost entries. No match that was still open at a time can then be sealed.
func (p Programme) Doubt(since mesh.Time) Programme {
	p.Matches = slices.Clone(p.Matches)
	for i, m := range p.Matches {
		if m.unfinished() || m.Stop > since {
			p.Matches[i] = m.restored()
		}
	}
	return p
}

// Hold returns the programme with whatever was on air kept off air.
func (p Programme) Hold() Programme {
	p.Held = p.Count == 0 || p.first(Live) >= 0
	return p
}

func (m Match) unfinished() bool { return m.State != Ended || m.Closing }

func (m Match) restored() Match {
	if m.Closing { // its seal may yet be found, and must not be taken for one that this has broken
		m.Closing, m.Stop = false, 0
	}
	m.Restored = true
	return m
}

// Recall returns a ledger's programme with what the archive knows. Nothing goes on air by this.
func (p Programme) Recall(archived Programme) Programme {
	if archived.Count == 0 || p.Count == 0 && !p.Held { // the operator has since put it on air with no programme
		return p
	}
	next := p.Merge(archived)
	next.tidy()
	if next.Count == p.Count && slices.EqualFunc(next.Matches, p.Matches, Match.isButForDate) {
		return p
	}
	for i, m := range next.Matches {
		if m.unfinished() && p.isBehind(m) {
			next.Matches[i] = m.restored()
		}
	}
	was, _ := p.Live()
	live, isLive := next.Live()
	next.Held = isLive && (p.Held || live.ID != was.ID)
	return next
}

func (p Programme) isBehind(m Match) bool {
	o, _ := p.Find(m.ID)
	return m.State != o.State || m.First != o.First || m.Last != o.Last || m.Title != o.Title || m.Planned != o.Planned
}

// isButForDate reports whether two records say the same. Members that were upgraded at different moments date them differently.
func (m Match) isButForDate(o Match) bool {
	m.Changed = o.Changed
	return m == o
}

// Equal reports whether two programmes are the same.
func (p Programme) Equal(o Programme) bool {
	return p.Count == o.Count && p.Held == o.Held && p.Changed == o.Changed && slices.Equal(p.Matches, o.Matches)
}

// Merge returns all that either knows, and forgets no match that has started. Where neither is the later, p decides.
func (p Programme) Merge(o Programme) Programme {
	both := Programme{Count: max(p.Count, o.Count), Held: p.Held, Changed: max(p.Changed, o.Changed)}
	places := map[uint32]int{}
	for _, m := range slices.Concat(p.Matches, o.Matches) {
		if i, listed := places[m.ID]; listed {
			both.Matches[i] = both.Matches[i].with(m)
		} else {
			places[m.ID], both.Matches = len(both.Matches), append(both.Matches, m)
		}
	}
	if o.Changed > p.Changed {
		p = o
	}
	both.Matches = slices.DeleteFunc(both.Matches, p.hasCancelled)
	both.endOvertaken()
	both.sort()
	return both
}

// hasCancelled reports whether the later of two programmes has done away with a match. It cannot have with one that it never knew.
func (p Programme) hasCancelled(m Match) bool {
	_, listed := p.Find(m.ID)
	return m.State == Scheduled && m.ID <= p.Count && !listed
}

// endOvertaken leaves live only the match that was put on air last. The others were ended in a part of the log that was lost.
func (p *Programme) endOvertaken() {
	var latest Match
	for _, m := range p.Matches {
		if m.State == Live && max(m.Start, m.Changed) >= max(latest.Start, latest.Changed) {
			latest = m
		}
	}
	for i := range p.Matches {
		if m := &p.Matches[i]; m.State == Live && m.ID != latest.ID {
			m.State, m.End, m.Restored = Ended, max(m.End, m.Start), true
		}
	}
}

// progress orders the records of one match.
func (m Match) progress() int {
	switch {
	case m.Sealed():
		return int(Ended) + 3
	case m.unfinished():
		return int(m.State)
	case m.Stop == 0:
		return int(Ended) + 1
	}
	return int(Ended) + 2
}

// with returns what two records of one match know together.
func (m Match) with(o Match) Match {
	named, rest := m, o
	if o.Changed > m.Changed {
		named, rest = o, m
	}
	if o.progress() > m.progress() || m.State == Scheduled && o.Changed > m.Changed {
		m, o = o, m
	}
	m.Restored = m.Restored || m.isBrokenBy(o)
	m.Title, m.Planned, m.Changed = cmp.Or(named.Title, rest.Title), cmp.Or(named.Planned, rest.Planned), named.Changed
	m.Found, m.Unplanned = m.Found && o.Found, m.Unplanned || o.Unplanned
	if m.beginsAfter(o) {
		m.Start, m.Lag, m.First = o.Start, o.Lag, o.First
	}
	if o.Last > m.Last {
		m.Last, m.End = o.Last, max(m.End, o.End)
	}
	return m
}

func (m Match) beginsAfter(o Match) bool { return o.First > 0 && (m.First == 0 || o.First < m.First) }

// isBrokenBy reports whether a record that is no further on shows that this one has not seen the whole match.
func (m Match) isBrokenBy(o Match) bool {
	switch {
	case m.Sealed():
		return m.beginsAfter(o) || o.Last > m.Last || o.Restored && o.Stop == m.Stop
	case o.State == Scheduled:
		return o.Restored && o.Changed == m.Changed
	}
	return o.Restored
}
