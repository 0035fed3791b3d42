package summary

// When the feed stops, viewers are told that the broadcast is off air, and report nothing for that time, as they do between matches.
// Only the origin knows that a match was on. So it counts the time as dark, for each viewer whose report shows that it was waiting.

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"layermesh/internal/core/mesh"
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

// gaps returns the parts of a span that had no video. The ledger may know of a later segment than this member has seen.
func (r *runs) gaps(during span, a Air) (found []span) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i, run := range r.all {
		gap := span{max(run.to, a.Last.Due+a.Format.Segment), mesh.Never}
		if i+1 < len(r.all) {
			gap = span{run.to, r.all[i+1].from}
		}
		if gap = gap.within(during); gap.from < gap.to {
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

// stall names a second that is outside its match's video so far: before the first picture, or after the last.
type stall struct {
	match uint32 // its ID
	at    mesh.Time
	kind  byte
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
			part := gap.within(a.owed(m))
			waited := min(part.seconds(), idle)
			idle -= waited
			if m.First > 0 && !isEndless(m) && part.to <= a.onScreen(m).to {
				seconds += waited
			} else if waited > 0 {
				c.hold(stall{match: m.ID, kind: e.kind}, part, e.viewers*waited/part.seconds())
			}
		}
	}
	return seconds
}

// hold notes that so many viewers were waiting throughout a span.
func (c *Clerk) hold(st stall, during span, viewers float64) {
	for st.at = during.from.Truncate(time.Second); st.at < during.to; st.at += time.Second {
		c.stalls[st] += viewers * during.within(span{st.at, st.at + time.Second}).seconds()
	}
}

// isEndless reports whether a match is just whatever is fed. Its feed's stop is then an outage only if more comes.
func isEndless(m programme.Match) bool { return m.ID == 0 || m.Unplanned }

// fileStalls counts those that are known to be of a match with video. The caller holds the lock.
func (c *Clerk) fileStalls(a Air, matches []programme.Match) {
	for st, seconds := range c.stalls {
		i := slices.IndexFunc(matches, func(m programme.Match) bool { return m.ID == st.match })
		known := i >= 0 && (!isEndless(matches[i]) || st.at < a.Last.Due)
		if known && st.at >= a.owed(matches[i]).from {
			e := entry{span: span{st.at, st.at + time.Second}, figures: figures{Dark: seconds}, kind: st.kind, viewers: 1}
			c.write(a, matches[i], st.at, e, e.span, 1, 0)
		}
		if known || st.at < a.Now-longestStall {
			delete(c.stalls, st)
		}
	}
}
