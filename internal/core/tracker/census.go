package tracker

import (
	"math"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
)

const (
	// A report is fresh until the next is overdue, and a viewer is taken to have left
	// when it has missed two, and the retries between them.
	freshFor  = reportEvery + 2*time.Second
	goneAfter = 20 * time.Second
	// reviewEvery is how often those who have left are looked for.
	reviewEvery = time.Second
	// For its first recallFor, a census asks the recallSample highest of the panel what its
	// predecessor knew. They are enough that liars will not be half of them.
	recallFor    = time.Minute
	recallSample = 101
	// Nobody is sent away until the panel is nearly full, so it asks only once a quarter
	// of that is back. In a small audience, which is counted exactly, a hundred liars would be believed.
	quorumDivisor = 4
	// With fewer than leastSources, one viewer's trouble would pass for much of the audience's.
	leastSources = 5
)

// Census estimates the audience from a random panel of viewers. It rests on their
// word, so it informs the operator, and decides nothing but how a cap on the CDN is kept, and the ladder's upper rates.
type Census struct {
	Audience  int
	Margin    int                       // of Audience, nineteen times in twenty; 0 if everyone is counted
	States    [mesh.OffAir + 1]int      // viewers in each state
	Layers    [stream.MaxLayers + 1]int // viewers playing each number of layers
	NoRoom    int                       // those of them who are queued for want of room
	Unreached int                       // those of them who are queued or joining because the stream does not reach them
	Lapsed    int                       // those of them who are queued because their tickets have expired
	Declined  int                       // no part of Audience: their tickets have expired, and the site refuses them another
	Handed    int                       // those of them who are still reporting, and have been handed files of a sliced stream
	Joins     int64                     // through this tracker, since it started
	Drawn     Drawn                     // bytes from the CDN, likewise
	Kept      *Kept                     // nil unless some video has been reported

	// Reports is how many fresh reports the figures below rest on. It is 0, and they are
	// unknown, if most of the panel has fallen silent or nobody is past joining.
	Reports    int
	BaseOnTime float64 // the share of viewers, but for those joining, who played the last base segment
	Spare      float64 // the share of their upload that the base leaves free
}

// census keeps the latest report of each viewer on the panel, and sizes the panel. Each has
// one seat, and all seats weigh the same, whatever their holders say and however often.
type census struct {
	seats indexMap[mesh.Addr, seat]
	heads [wire.Ranks]int // seats of each rank
	// away is until when viewers of a rank, or a lower one, may be keeping a distant appointment.
	// A panel can shrink at once, but a rank that rejoins it counts only when they are all back.
	away            [wire.Ranks]mesh.Time
	cutoff          int
	size            int     // the most seats
	steers          bool    // as in [Config]
	returns         float64 // how many a second are asked back
	began, reviewed mesh.Time
	elsewhere       func(mesh.Addr) bool // may be nil
	format          stream.Format
	drawn           Drawn
	heard           func(Testimony)  // may be nil
	saved           func() mesh.Time // likewise
}

type seat struct {
	lot
	source    uint32
	seated    mesh.Time
	reported  mesh.Time
	recalled  int // the floor that its first Hello quoted
	state     mesh.State
	layers    int
	room      float64
	unreached bool
	lapse     wire.Lapse
	means     wire.Means
	stated    mesh.Time // when those were
	drawn     wire.Drawn
	handed    int     // 1 once a second report has shown files
	drawing   float64 // bytes a second of the live base, between its last two reports
	told      wire.Experience
	toldAt    mesh.Time
	heard     [2]mesh.Time // when that was, and the one before
}

func newCensus(now mesh.Time, elsewhere func(mesh.Addr) bool) *census {
	return &census{size: panelSize, returns: returnRate, began: now, reviewed: now, elsewhere: elsewhere}
}

// count takes in a Hello, and says whether it was a report. Only the first in each period is: viewers in
// trouble say Hello more often, and their later ones would darken the picture.
func (c *census) count(now mesh.Time, t lot, m wire.Return) bool {
	if now >= c.reviewed+reviewEvery {
		c.review(now)
	}
	s := c.seats.find(m.Addr)
	if t.rank < c.cutoff {
		return false
	}
	if s != nil && t.period(now) == t.period(s.reported) {
		restated := c.restate(now, s, m.Means)
		return c.hear(now, m) || restated
	}
	if s == nil {
		s = c.seats.put(m.Addr, seat{lot: t, seated: now, recalled: m.Floor})
		c.heads[t.rank]++
		c.resize(now)
	} else if floor := c.floor(now); t.rank >= floor {
		s.drawing = c.drawn.add(c.format, wardOf(m.Source), s.drawn, m.Drawn, now-s.reported, 1/share(floor))
		s.handed = int(min(m.Drawn.Files, 1))
	}
	s.drawn, s.means, s.stated, s.lapse = m.Drawn, m.Means, now, m.Lapse
	s.source, s.reported, s.state, s.layers, s.room, s.unreached = m.Source, now, m.State, 0, m.Room, m.Unreached
	if m.State == mesh.Playing || m.State == mesh.BaseOnly { // else the last segment was long ago
		s.layers = m.Layers
	}
	c.hear(now, m)
	return true
}

// review unseats those who have left or are no longer needed.
func (c *census) review(now mesh.Time) {
	c.reviewed = now
	for i, s := range slices.Backward(c.seats.values) {
		if now-s.reported > goneAfter || s.rank < c.cutoff {
			c.lose(now, &s)
			c.heads[s.rank]--
			c.seats.remove(c.seats.keys[i])
		}
	}
	if now < c.began+recallFor {
		c.recall(now)
	}
	c.resize(now)
}

// recall finds out whom the tracker sent away before it restarted. It would otherwise
// take the old panel, who are back within seconds, for the whole audience.
func (c *census) recall(now mesh.Time) {
	if c.seats.len() < max(c.size/quorumDivisor, recallSample) {
		return
	}
	top := slices.SortedFunc(slices.Values(c.seats.values), func(a, b seat) int { return b.rank - a.rank })[:recallSample]
	lowest := top[recallSample-1].rank
	slices.SortFunc(top, func(a, b seat) int { return a.recalled - b.recalled })
	c.sendAway(now, min(top[recallSample/2].recalled, lowest))
}

// resize sets the lowest cutoff at which the panel has room for all that it includes.
func (c *census) resize(now mesh.Time) {
	floor := c.floor(now)
	audience := float64(c.headsFrom(floor)) / share(floor)
	c.cutoff = 0
	for c.cutoff < wire.Ranks-1 && (audience*share(c.cutoff) > float64(c.size) || c.headsFrom(c.cutoff) > c.size) {
		c.cutoff++
	}
	c.sendAway(now, c.cutoff)
}

// sendAway notes that viewers under a cutoff are given distant appointments, by any tracker.
func (c *census) sendAway(now mesh.Time, cutoff int) {
	if cutoff > 0 {
		c.away[cutoff-1] = now + longestRound(cutoff, c.returns) + leastAway + freshFor
	}
}

// floor returns the lowest rank from which every viewer is on the panel.
func (c *census) floor(now mesh.Time) int {
	rank := wire.Ranks - 1
	for rank > 0 && now >= c.away[rank-1] {
		rank--
	}
	return rank
}

func (c *census) headsFrom(rank int) (heads int) {
	for _, n := range c.heads[rank:] {
		heads += n
	}
	return heads
}

func (c *census) estimate(now mesh.Time) (out Census) {
	c.review(now)
	out.Drawn, out.Kept = c.drawn, c.kept(now)
	floor := c.floor(now)
	var fresh int
	var room float64
	var with, without []uint32 // a picture
	for i, s := range c.seats.values {
		if s.rank < floor || c.elsewhere != nil && c.elsewhere(c.seats.keys[i]) {
			continue
		}
		if !out.add(s) || now-s.reported > freshFor {
			continue
		}
		out.Handed += s.handed
		if fresh++; s.state == mesh.Joining {
			continue
		}
		if room += s.room; s.layers > 0 {
			with = append(with, s.source)
		} else {
			without = append(without, s.source)
		}
	}
	if all := len(with) + len(without); all > 0 && 2*fresh >= out.Audience {
		out.Reports = all - excess(with, without)
		out.BaseOnTime, out.Spare = float64(out.Reports-len(without))/float64(out.Reports), room/float64(all)
	}

	sampled := share(floor)
	viewers := func(seats int) int { return int(float64(seats)/sampled + 0.5) }
	for _, counts := range [][]int{out.States[:], out.Layers[:]} {
		for i, seats := range counts {
			counts[i] = viewers(seats)
		}
	}
	out.Margin = int(2 * math.Sqrt(float64(out.Audience+1)*(1-sampled)) / sampled)
	out.Audience, out.NoRoom, out.Unreached = viewers(out.Audience), viewers(out.NoRoom), viewers(out.Unreached)
	out.Lapsed, out.Declined, out.Handed = viewers(out.Lapsed), viewers(out.Declined), viewers(out.Handed)
	return out
}

// add counts a seat, and reports whether that is one of the audience.
func (c *Census) add(s seat) bool {
	switch {
	case s.lapse&wire.Declined != 0:
		c.Declined++
		return false
	case s.lapse != 0:
		c.Lapsed++
	case s.unreached:
		c.Unreached++
	case s.state == mesh.Queued:
		c.NoRoom++
	}
	c.Audience++
	c.States[s.state]++
	c.Layers[s.layers]++
	return true
}

// excess returns how many reports of a picture to leave out, given a source for each report with one, and for each without.
// A machine that makes up viewers looks just like a carrier's NAT. So that it cannot hide a blackout, a source's good news
// counts for at most half as many as there are sources. So that a carrier's is not hidden either, bad news all counts.
func excess(with, without []uint32) (n int) {
	sources := len(slices.Compact(slices.Sorted(slices.Values(slices.Concat(with, without)))))
	if sources < leastSources {
		return 0
	}
	slices.Sort(with)
	for i, source := range with[min(sources/2, len(with)):] {
		if with[i] == source {
			n++
		}
	}
	return n
}
