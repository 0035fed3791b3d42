package summary

// When the feed stops, viewers are told that the broadcast is off air, and report nothing for that time, as they do between matches.
// Only the origin knows that a match was on. So it counts the time as dark, for each viewer whose report shows that it was waiting.

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/network/diary"
	"layermesh/internal/network/programme"
)

// longestStall is how long time is held for video that may never come.
const longestStall = 3 * time.Hour

// runs is the stretches for which there has lately been video on screen, oldest first. It is safe for concurrent use.
type runs struct {
	mu  sync.Mutex
	all []span
}

// begin takes it that there was video until the last segment, since nothing is known of the time before this member started.
func (r *runs) begin(a Air, matches []programme.Match) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.all == nil && (a.Last.Seq > 0 || len(matches) == 0) {
		r.all = []span{{0, a.Last.Due + a.Format.Segment}}
	}
}

// add takes a segment's time. A gap of under a segment is no pause.
func (r *runs) add(segment span) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch n := len(r.all); {
	case n == 0:
		r.all = []span{{0, segment.to}}
	case segment.from <= r.all[n-1].to+segment.to-segment.from:
		r.all[n-1].to = max(r.all[n-1].to, segment.to)
	default:
		r.all = append(r.all, segment)
	}
	for len(r.all) > 1 && r.all[1].from < segment.from-openFor {
		r.all = r.all[1:]
	}
}

// gaps returns the stretches with no video that meet a span. The ledger may know of a later segment than this member has seen.
func (r *runs) gaps(during span, a Air) (found []span) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i, run := range r.all {
		gap := span{max(run.to, a.Last.Due+a.Format.Segment), mesh.Never}
		if i+1 < len(r.all) {
			gap = span{run.to, r.all[i+1].from}
		}
		if gap.within(during).seconds() > 0 {
			found = append(found, gap)
		}
	}
	return found
}

// owed returns when a match should have been on screen. It is started and ended between two segments, and the first takes its length to make.
// Its lag is known only once that has come.
func (a Air) owed(m programme.Match) span {
	behind, slack := m.Lag+a.Format.Delay, 2*a.Format.Segment
	owed := span{m.Start + behind + slack + a.Format.Segment, cmp.Or(m.End, mesh.Never)}
	if m.Short > 0 {
		owed.to = max(owed.to, m.Stop+behind-slack)
	}
	return owed
}

// heldBook has the time for which viewers waited outside their match's video so far: before the first picture, or after the last.
// Whether that was an outage is known only later, so it is judged each time that a match is summed up.
const heldBook = earlierBook - 1

// heldTime is one minute of that, for one kind of viewer.
type heldTime struct {
	Match   uint32      `json:"match"` // its ID
	Kind    byte        `json:"kind"`
	Seconds [60]float64 `json:"seconds"` // viewers' time in each
}

// stalled returns how long an entry's viewer waited for the feed within a match's video, and holds any other such time.
// The caller holds the lock.
func (c *Clerk) stalled(a Air, matches []programme.Match, e entry) (seconds float64) {
	idle := e.seconds() - e.present()
	if e.many || e.guessed || idle <= 0 {
		return 0
	}
	if a.Awaited.ID != 0 {
		matches = append(slices.Clip(matches), a.Awaited)
	}
	for _, gap := range c.runs.gaps(e.span, a) {
		for _, m := range matches {
			part := gap.within(e.span).within(a.owed(m))
			waited := min(part.seconds(), idle)
			idle -= waited
			if m.First > 0 && !isEndless(m) && part.to <= a.onScreen(m).to {
				seconds += waited
			} else if waited > 0 && (!isEndless(m) || part.from < gap.from+longestStall) {
				c.hold(m, e, part, e.viewers*waited/part.seconds())
			}
		}
	}
	return seconds
}

// hold notes that an entry stands for so many viewers who were waiting throughout a span.
func (c *Clerk) hold(match programme.Match, e entry, during span, viewers float64) {
	for at := during.from.Truncate(time.Second); at < during.to; at += time.Second {
		s := sheet{book{c.broadcast, heldBook}, int64(at / time.Minute)}
		m := c.open(s)
		if m.resumed.lacks(e, during) == 0 {
			continue
		}
		i := slices.IndexFunc(m.Held, func(h heldTime) bool { return h.Match == match.ID && h.Kind == e.kind })
		if i < 0 {
			i, m.Held = len(m.Held), append(m.Held, heldTime{Match: match.ID, Kind: e.kind})
		}
		m.Held[i].Seconds[(at-s.start())/time.Second] += viewers * during.within(span{at, at + time.Second}).seconds()
		m.Edge.add(e)
		c.dirty[s] = true
	}
}

// isEndless reports whether a match is just whatever is fed. Its feed's stop is then an outage only if more comes.
func isEndless(m programme.Match) bool { return m.ID == 0 || m.Unplanned }

// heldFor returns the minutes in which time may have been held for a match.
func (f *shelf) heldFor(broadcast string, a Air, m programme.Match) (kept, error) {
	owed := a.owed(m)
	return f.minutesIn(book{broadcast, heldBook}, int64(owed.from/time.Minute), min(int64(owed.to/time.Minute), lastMinute))
}

// addHeld counts as dark whatever of that has turned out to be in the match.
func (all minutes) addHeld(held minutes, a Air, m programme.Match) {
	owed := a.owed(m)
	if isEndless(m) {
		owed.to = min(owed.to, a.Last.Due)
	}
	for at, one := range held {
		for _, h := range one.Held {
			if h.Match == m.ID || h.Match == 0 && m.Unplanned {
				all.addDark(at, h.Kind, h.within(mesh.Time(at)*time.Minute, owed))
			}
		}
	}
}

// within returns as much as is in a span, given when its minute began.
func (h heldTime) within(start mesh.Time, during span) (dark float64) {
	for i, seconds := range h.Seconds {
		if at := start + mesh.Time(i)*time.Second; at >= during.from && at < during.to {
			dark += seconds
		}
	}
	return dark
}

func (all minutes) addDark(at int64, kind byte, seconds float64) {
	m := cmp.Or(all[at], &minute{Groups: map[string]*group{}})
	device, network, route := diary.Names(kind)
	for _, name := range []string{device, network, route} {
		m.Groups[name] = cmp.Or(m.Groups[name], new(group))
		m.Groups[name].Dark += seconds
	}
	all[at] = m
}
