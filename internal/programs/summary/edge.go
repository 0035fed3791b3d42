package summary

// A viewer repeats a report until it is known to have been saved, so after a crash it may send one that was.
// For as long as that can happen, each minute is saved with the numbers of the reports that are in it.

import (
	"maps"
	"math"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/ledger/archive"
)

// edge says which reports are in a count.
type edge struct {
	Reports map[uint64][]byte `json:"reports,omitempty"` // their numbers, by their viewers' aliases
	Relays  stints            `json:"relays,omitempty"`

	// These are as in awaited.go.
	Heard    reach     `json:"heard,omitempty"`
	Gone     reach     `json:"gone,omitempty"`
	Awaited  reach     `json:"awaited,omitempty"` // as the origin went down
	Replayed mesh.Time `json:"replayed,omitzero"` // the end of the last report with a replay
}

// sender splits an entry's ID.
func (e entry) sender() (alias uint64, number byte) { return e.id >> 8, byte(e.id) }

// lacks returns the share of a part of an entry that is not in the count yet.
func (g edge) lacks(e entry, part span) float64 {
	if e.stint.length > 0 {
		ticks := e.stint.during(part, e.span)
		return float64(e.stint.without(g.Relays).left.Within(ticks).Len()) / float64(ticks.Last-ticks.First+1)
	} else if alias, number := e.sender(); slices.Contains(g.Reports[alias], number) {
		return 0
	}
	return 1
}

func (g *edge) add(e entry) {
	g.Relays.add(e.stint)
	alias, number := e.sender()
	if e.id == 0 || slices.Contains(g.Reports[alias], number) {
		return
	} else if g.Reports == nil {
		g.Reports = map[uint64][]byte{}
	}
	g.Reports[alias] = append(g.Reports[alias], number)
}

// clone returns one that no later report changes.
func (g edge) clone() edge { return edge{Reports: maps.Clone(g.Reports), Relays: maps.Clone(g.Relays)} }

// closeMinutes takes the viewers' aliases out of the minutes of which no report can come any longer. The caller holds the lock.
func (c *Clerk) closeMinutes(now mesh.Time) {
	const atFirst = 24 * 60 // minutes, in case the origin was stopped before it had closed them
	until := int64((now - openFor) / time.Minute)
	sheets, err := c.shelf.list(scope{From: max(c.closed, until-atFirst)})
	closed := map[sheet]*minute{} // each is judged before any has lost its aliases
	for s := range sheets {
		if s.minute >= until {
			continue
		}
		if m := c.shelf.get(s); m != nil && len(m.Edge.Reports)+len(m.Edge.Heard)+len(m.Edge.Awaited) > 0 {
			m.Unheard = m.Unheard || c.hasLostAny(s, m)
			m.Edge, closed[s] = edge{Relays: m.Edge.Relays}, m
		}
	}
	for s, m := range closed {
		c.shelf.improve(s, m)
	}
	if err == nil {
		c.closed = until
	}
}

// Members hear different reports of a relay, whose totals only rise. So what they have counted goes by its uptime, in ticks.
const tick = 100 * time.Millisecond

// stint is the ticks that a relay's entry covers.
type stint struct {
	run    string
	first  uint32
	length int
	left   archive.Spans // to be counted
}

// stints has those that have been counted, for each run of a relay.
type stints map[string]archive.Spans

func stintOf(r *Relayed) stint {
	all := archive.Spans{}.With(archive.Spans{{First: uint32(r.Uptime/tick) + 1, Last: uint32((r.Uptime + r.Span) / tick)}})
	return stint{r.Run, uint32(r.Uptime/tick) + 1, all.Len(), all}
}

// during returns the ticks of a part of its time, which are at least one.
func (s stint) during(part, whole span) archive.Span {
	ticksBy := func(t mesh.Time) uint32 {
		return uint32(math.Round(float64(s.length) * span{whole.from, t}.seconds() / whole.seconds()))
	}
	before := min(ticksBy(part.from), uint32(s.length)-1)
	return archive.Span{First: s.first + before, Last: s.first + max(ticksBy(part.to), before+1) - 1}
}

func (s stint) without(counted stints) stint {
	s.left = s.left.Without(counted[s.run])
	return s
}

func (all *stints) add(s stint) {
	if len(s.left) == 0 {
		return
	} else if *all == nil {
		*all = stints{}
	}
	(*all)[s.run] = (*all)[s.run].With(s.left)
}
