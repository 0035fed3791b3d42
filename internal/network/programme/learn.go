package programme

import (
	"cmp"
	"slices"
)

// Hold returns the programme with whatever was on air kept off air.
func (p Programme) Hold() Programme {
	p.Held = p.Count == 0 || p.first(Live) >= 0
	return p
}

// Learn returns the programme with what a witness shows of some matches, from a part of the log that was lost.
// A match only moves on, and nothing goes on air by this: one that is found to have been started is held.
func (p Programme) Learn(shown Programme, air Air) Programme {
	was, _ := p.Live()
	next := Programme{Matches: slices.Clone(p.Matches), Count: max(p.Count, shown.Count)}
	for _, m := range shown.Matches {
		i := slices.IndexFunc(next.Matches, func(own Match) bool { return own.ID == m.ID })
		switch own, known := next.at(i); {
		case !known:
			next.Matches = append(next.Matches, m)
		case m.State > own.State:
			if own.State == Live && !p.Held && own.First > 0 { // it has been going out since
				m.Last, m.End = max(m.Last, air.Last), max(m.End, air.Until)
			}
			m.Title, m.Planned, m.Start, m.First = cmp.Or(m.Title, own.Title), cmp.Or(m.Planned, own.Planned), cmp.Or(own.Start, m.Start), cmp.Or(own.First, m.First)
			next.Matches[i] = m
		default:
			own.Title, own.Planned, own.First = cmp.Or(m.Title, own.Title), cmp.Or(m.Planned, own.Planned), cmp.Or(own.First, m.First)
			own.Guessed = own.Guessed && m.Guessed
			own.Last, own.End = max(own.Last, m.Last), max(own.End, m.End) // a witness may have seen only a part of it
			next.Matches[i] = own
		}
	}
	slices.SortStableFunc(next.Matches, func(a, b Match) int { return cmp.Compare(a.Start, b.Start) })
	for i, later := range next.Matches {
		if before, _ := next.at(i - 1); before.State == Live { // it must have ended by the time that another started
			next.Matches[i-1].end(Air{Last: cmp.Or(later.First, air.Last+1) - 1}, later.Start)
		}
	}
	next.tidy()
	if live, _ := next.Live(); p.Held || live.ID != was.ID {
		return next.Hold()
	}
	return next
}
