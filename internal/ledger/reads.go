package ledger

import (
	"cmp"
	"slices"

	"layermesh/internal/core/mesh"
)

// Having just heard from the others proves nothing: a member that wakes from a freeze reads what they said long ago.
// Nor does a lease, since a frozen machine's clock may stop too. So a read waits for word that was sent after it began.

// read is a call of [Ledger.Confirm] that has not been answered.
type read struct {
	began  mesh.Time
	last   uint64 // of this member's log, then
	answer func(error)
}

// Confirm answers nil once this member has applied all that the group had committed before the call, so that its [Status]
// is up to date. That takes up to two beacons and a round trip. The answer comes once, within about [LongestHold].
func (l *Ledger) Confirm(now mesh.Time, answer func(error)) {
	l.reads = append(l.reads, read{now, l.member.book.last(), answer})
	l.settle(now)
}

// serveReads answers those that can be answered.
func (l *Ledger) serveReads(now mesh.Time) {
	l.reads = slices.DeleteFunc(l.reads, func(r read) bool {
		switch problem := l.problem(now); {
		case Status{Problem: problem}.OutOfTouch():
			r.answer(problem)
		case l.member.alone() || l.member.hasAllBefore(r):
			r.answer(nil)
		case now >= r.began+LongestHold:
			r.answer(cmp.Or(problem, errBehind))
		default:
			return false
		}
		return true
	})
}

// hasAllBefore reports whether this member has applied all that was in a majority's logs at some time after a read began.
// Whatever had been committed was in one of those.
func (m *member) hasAllBefore(r read) bool {
	own, members, level := m.book.position(), m.book.now.Members, 0
	if own.Applied >= min(r.last, own.Last) {
		level++
	}
	for _, address := range members {
		p := m.peers[address]
		if p != nil && p.Echo.Boot == m.boot && p.Echo.Sent > r.began && p.Running && p.Log.Epoch == own.Epoch && p.Log.Last <= own.Applied {
			level++
		}
	}
	return level >= majority(members)
}
