package summary

// A report is answered before it is saved, so a crash can lose it. Its viewer therefore sends it once more, with the next.
// Each minute is saved with enough to tell, after a restart, whether that report is in it.

import (
	"maps"
	"math"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/ledger/archive"
)

// underway is how long a report may take to reach a member, by way of another tracker. Its times are uncertain by as much.
const underway = 2 * time.Second

// edge says which reports are in a count: all that ended before From, and of the later ones, those in Since.
type edge struct {
	From   mesh.Time            `json:"from"`
	Since  map[uint64]mesh.Time `json:"since,omitempty"` // when each ended, by its ID
	Relays stints               `json:"relays,omitempty"`
}

// lacks returns the share of a part of an entry that is not in the count yet. One that is sent for the first time may be of any age.
func (g edge) lacks(e entry, part span) float64 {
	if e.stint.length > 0 {
		ticks := e.stint.during(part, e.span)
		return float64(e.stint.without(g.Relays).left.Within(ticks).Len()) / float64(ticks.Last-ticks.First+1)
	} else if _, listed := g.Since[e.id]; listed && e.id != 0 || e.repeated && e.to < g.From {
		return 0
	}
	return 1
}

func (g *edge) add(e entry) {
	g.Relays.add(e.stint)
	if g.Since == nil {
		g.Since = map[uint64]mesh.Time{}
	}
	g.Since[e.id] = e.to
}

// advance moves it up to the time at which the count is saved, and reports whether that has dropped any ID.
func (g *edge) advance(now mesh.Time) bool {
	had := len(g.Since)
	g.From = max(g.From, now-underway)
	maps.DeleteFunc(g.Since, func(_ uint64, ended mesh.Time) bool { return ended < g.From-underway })
	return len(g.Since) < had
}

// closed returns one that has no IDs, and so claims every report that the count may have.
func (g edge) closed() edge { return edge{From: g.From + 2*underway, Relays: g.Relays} }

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
