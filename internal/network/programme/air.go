package programme

import (
	"math"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
)

// Air is how the broadcast stands.
type Air struct {
	Now       mesh.Time
	Last      uint32    // the newest segment, or 0
	Began     mesh.Time // when the first was made
	Reached   mesh.Time // when the newest one's last picture was made
	Until     mesh.Time // when that leaves viewers' screens
	QuietFrom mesh.Time // when the feed counts as stopped, or 0 if there has been none

	Used     uint32 // IDs up to this may have been given, in a part of the log that was lost
	Restored bool   // the log has at some time been in doubt
	Abrupt   bool   // the order is from a log of release 0.3 or 0.4, in which a match ended at once, with no seal
}

// IsQuiet reports whether the feed has stopped.
func (a Air) IsQuiet() bool { return a.QuietFrom != 0 && a.Now >= a.QuietFrom }

// lastCall is how much longer the first match waits to be scheduled, since that takes a silent channel off air, and the feed may only be held up.
const lastCall = 4 * time.Second

// Postpones reports whether an order must wait for that.
func (p Programme) Postpones(o Order, air Air) bool {
	return p.Count == 0 && p.OnAir() && o.Action == Schedule && air.IsQuiet() && air.Now < min(air.Until, air.QuietFrom+lastCall)
}

// Matches' IDs are never given faster than one each idEvery, after the first idsAtOnce. So a log that may have lost some can pass them all.
const (
	idsAtOnce = 1000
	idEvery   = 100 * time.Millisecond
)

func (a Air) lastID(t mesh.Time) uint32 {
	return uint32(min(idsAtOnce+max(t-a.Began, 0)/idEvery, math.MaxUint32-idsAtOnce))
}

// UsedIDs returns the highest that can have been given before now, in a broadcast that has begun.
func (a Air) UsedIDs() uint32 { return a.lastID(a.Now - idEvery) }

// Lacks reports whether it is too soon for an ID, given the last that there is.
func (a Air) Lacks(id, last uint32) bool { return a.Last > 0 && id > max(last, a.lastID(a.Now)) }

// Fed returns the programme after a new segment. A match that is closing has had its last if that has the moment at which it was ended.
func (p Programme) Fed(air Air, lag time.Duration) Programme {
	i := p.open()
	if m, is := p.Latest(); i < 0 && is && m.endedAbruptly() { // a later release's leader has taken its tail
		i = p.ended() - 1
	}
	return p.withMatch(i, func(m *Match) {
		if m.First == 0 {
			m.First, m.Lag = air.Last, lag
		}
		m.Last, m.End, m.Closing = air.Last, max(m.End, air.Until), m.Closing && air.Reached < m.Stop
	})
}

// IsTurning reports whether the next segment will move either end of its match, as viewers know those.
func (p Programme) IsTurning() bool {
	m, _ := p.Open()
	return p.Opens() || m.Closing
}

// Lacks returns how much of the time before its end a match that is closing has had no video for.
func (m Match) Lacks(air Air) time.Duration {
	if m.First == 0 {
		return 0
	}
	return max(m.Stop-air.Reached, 0)
}

// Close returns the programme once the oldest match that is closing has had all its video, but for so much.
func (p Programme) Close(short time.Duration) Programme {
	return p.withMatch(p.open(), func(m *Match) { m.Closing, m.Short = false, short })
}

// Reaching returns a programme of release 0.3 or 0.4 with what those did not keep: its dates, and how far its live match had got.
func (p Programme) Reaching(air Air) Programme {
	p = p.asOf(air.Now).withTails(air)
	if m, _ := p.Open(); m.First == 0 || m.Last != 0 {
		return p
	}
	return p.withMatch(p.open(), func(m *Match) { m.Last, m.End, m.Restored = air.Last, air.Until, p.Held })
}

// endedAbruptly reports whether it was ended as in [Air.Abrupt].
func (m Match) endedAbruptly() bool {
	return m.State == Ended && m.Stop == 0 && !m.Restored && !m.Found
}

// withTails gives each such match the segments between it and the next. A leader of a later release took them for it, and
// this member left them in none. A log that has been in doubt may have passed over those numbers instead.
func (p Programme) withTails(air Air) Programme {
	for i, m := range p.Matches {
		switch next, _ := p.at(i + 1); {
		case air.Restored || !m.endedAbruptly() || m.First == 0:
		case next.First > m.Last+1:
			p = p.withMatch(i, func(m *Match) { m.Last = next.First - 1 })
		case next.First == 0 && next.State != Ended && air.Last > m.Last:
			p = p.withMatch(i, func(m *Match) { m.Last, m.End = air.Last, max(m.End, air.Until) })
		}
	}
	return p
}

// asOf gives whatever has no date the time at which it is known to have been true.
// It then outranks the record of a member that had stopped sooner, and yields to any later order.
func (p Programme) asOf(t mesh.Time) Programme {
	if p.Count > 0 && p.Changed == 0 {
		p.Changed = t
	}
	p.Matches = slices.Clone(p.Matches)
	for i, m := range p.Matches {
		if m.Changed == 0 && !m.Found {
			p.Matches[i].Changed = t
		}
	}
	return p
}

// withMatch changes the one in a place, unless that is -1.
func (p Programme) withMatch(i int, change func(*Match)) Programme {
	if i >= 0 {
		p.Matches = slices.Clone(p.Matches)
		change(&p.Matches[i])
	}
	return p
}
