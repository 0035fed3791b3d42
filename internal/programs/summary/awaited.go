package summary

// A count is whole only once each of its viewers has reported the match's end, or has been seen to go.
// So each minute notes how far its viewers have reported. See journal/bugs/summary-late.md.

import (
	"maps"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/tracker"
	"layermesh/internal/core/wire"
	"layermesh/internal/network/programme"
)

const (
	// A viewer that has been silent for seenToGo has been given up by the census, and that has been saved.
	seenToGo = tracker.GoneAfter + 5*time.Second
	// A report's end is known to within timedWithin.
	timedWithin = 2 * time.Second
)

// reach says how far some viewers have got, by their aliases, in seconds from the start of a minute.
type reach map[uint64]int

func (r *reach) raise(alias uint64, s sheet, t mesh.Time) {
	seconds := int((t - s.start()) / time.Second)
	if *r == nil {
		*r = reach{}
	}
	if was, is := (*r)[alias]; !is || seconds > was {
		(*r)[alias] = seconds
	}
}

func (s sheet) start() mesh.Time { return mesh.Time(s.minute) * time.Minute }

// follow notes how far an entry's viewer has reported, or that it has gone.
func (g *edge) follow(s sheet, e entry) {
	switch alias, _ := e.sender(); {
	case e.id == 0:
	case e.guessed:
		g.Gone.raise(alias, s, e.from)
	default:
		if g.Heard.raise(alias, s, e.to); e.Replayed > 0 {
			g.Replayed = max(g.Replayed, e.to)
		}
	}
}

// passEnds notes that an entry's viewer has reported all of any match whose end it reaches. The caller holds the lock.
func (c *Clerk) passEnds(matches []programme.Match, e entry) {
	alias, _ := e.sender()
	for _, m := range matches {
		if e.id != 0 && !e.guessed && e.from-timedWithin < m.End && m.End <= e.to {
			s := sheet{book{c.broadcast, m.First}, int64((m.End - 1) / time.Minute)}
			c.open(s).Edge.Heard.raise(alias, s, m.End+time.Second) // which is rounded down
			c.dirty[s] = true
		}
	}
}

// latest returns the furthest that each viewer has got in any minute, by one of their notes.
func (all minutes) latest(note func(edge) reach) map[uint64]mesh.Time {
	times := map[uint64]mesh.Time{}
	for at, m := range all {
		for alias, seconds := range note(m.Edge) {
			times[alias] = max(times[alias], mesh.Time(at)*time.Minute+mesh.Time(seconds)*time.Second)
		}
	}
	return times
}

func (all minutes) heard() map[uint64]mesh.Time {
	return all.latest(func(g edge) reach { return g.Heard })
}

// outstanding returns how far each viewer has reported, if that is short of a time and it has not been seen to go.
func (all minutes) outstanding(until mesh.Time) map[uint64]mesh.Time {
	heard, gone := all.heard(), all.latest(func(g edge) reach { return g.Gone })
	maps.DeleteFunc(heard, func(alias uint64, t mesh.Time) bool { return t >= until || gone[alias]+timedWithin >= t })
	return heard
}

// furthest returns the latest of some viewers' times, or 0.
func furthest(times map[uint64]mesh.Time) mesh.Time {
	return slices.Max(append(slices.Collect(maps.Values(times)), 0))
}

// pending returns why more is still to be reported of a match that has ended, or "".
func (a Air) pending(m programme.Match, all minutes) string {
	ago := a.Now - m.End
	if m.State != programme.Ended || ago <= 0 {
		return ""
	}
	var replayed mesh.Time
	for _, one := range all {
		replayed = max(replayed, one.Edge.Replayed)
	}
	switch last := furthest(all.heard()); {
	case ago < lastReports, ago <= lastReports+saveWaits && all[heardMinute] == nil, ago < seenToGo && len(all.outstanding(m.End)) > 0:
		return "viewers have yet to report the match's last seconds"
	case a.Now < replayed+seenToGo:
		return "some viewers are still replaying the match"
	case last < m.End && a.Now < last+wire.LongestExperience:
		return "no viewer has reported the match's end, and any that were cut off may yet do so"
	}
	return ""
}

// hasUnheard reports whether a viewer that was there as the origin went down has not been heard of since.
func (all minutes) hasUnheard() bool {
	for _, m := range all {
		if m.Unheard {
			return true
		}
	}
	return all.lacksAny(all.latest(func(g edge) reach { return g.Awaited }))
}

// lacksAny reports whether any of some viewers has neither reported past its time, nor been seen to go.
func (all minutes) lacksAny(awaited map[uint64]mesh.Time) bool {
	if len(awaited) == 0 {
		return false
	}
	for alias, t := range all.outstanding(mesh.Never) {
		if t <= awaited[alias] {
			return true
		}
	}
	return false
}

// hasLostAny is [minutes.hasUnheard] for the viewers that one minute awaits.
func (c *Clerk) hasLostAny(s sheet, m *minute) bool {
	if m.Edge.Awaited == nil {
		return false
	}
	k, _ := c.shelf.minutesIn(s.book, s.minute-1, lastMinute) // a summary tells of any error
	return k.lacksAny(minutes{s.minute: m}.latest(func(g edge) reach { return g.Awaited }))
}

// restart is what a clerk knows of the time before it started.
type restart struct {
	until   mesh.Time
	book    book                 // of the last match by then
	awaited map[uint64]mesh.Time // its viewers who were reporting when the count broke off
}

// noteRestart finds those as the clerk starts, and saves them once it knows that no other member went on counting.
// The caller holds the lock.
func (c *Clerk) noteRestart(a Air, matches []programme.Match) {
	w := &c.restart
	if w.until == 0 {
		w.until = a.Now
		c.since.Store(int64(a.Now))
		if n := len(matches); n > 0 {
			w.book = book{c.broadcast, matches[n-1].First}
			k, _ := c.shelf.minutesOf(w.book) // a summary tells of any error
			last := furthest(k.heard())
			w.awaited = k.outstanding(a.onScreen(matches[n-1]).to)
			maps.DeleteFunc(w.awaited, func(_ uint64, t mesh.Time) bool { return t+tracker.FreshFor < last })
		}
	}
	if len(w.awaited) == 0 || c.Lacking() {
		return
	}
	last, awaited := furthest(w.awaited), w.awaited
	if w.awaited = nil; mesh.Time(c.othersSince.Load()) < last {
		return
	}
	s := sheet{w.book, int64((last - 1) / time.Minute)}
	c.amend(s, func(m *minute) {
		m.Outages++
		for alias, t := range awaited {
			m.Edge.Awaited.raise(alias, s, t)
		}
	})
}

// amend changes the fullest count of a minute, and this member's own. The caller holds the lock.
func (c *Clerk) amend(s sheet, change func(*minute)) {
	m := c.shelf.resume(s)
	change(m)
	if c.shelf.improve(s, m); c.own[s] != nil {
		change(c.own[s])
	}
}

// hearSince takes another member's word for when it began to count. It never waits.
func (c *Clerk) hearSince(t mesh.Time) {
	if t != 0 && int64(t) < c.othersSince.Load() { // if two members cross, either may stand, and only a doubt can come of that
		c.othersSince.Store(int64(t))
	}
}
