package ledger

import (
	"fmt"
	"time"

	"layermesh/internal/core/mesh"
)

// behindAfter is how long a member may lack an entry that another has applied, and still count as caught up.
const behindAfter = time.Second

var errBehind = fmt.Errorf("%w; if that lasts, its line or its disk is too slow for the stream", ErrCatchingUp)

// lag has when each place in the log was first heard to be applied by another member, oldest first.
type lag []sighting

type sighting struct {
	index uint64
	at    mesh.Time
}

// heard notes that another member has applied the log up to an index.
func (l *lag) heard(now mesh.Time, index uint64) {
	if n := len(*l); n == 0 || index > (*l)[n-1].index {
		*l = append(*l, sighting{index, now})
	}
	for len(*l) > 1 && now > (*l)[1].at+behindAfter {
		*l = (*l)[1:]
	}
}

// absence is how far the others had got when this member last heard from them after a silence.
// What they applied meanwhile may be of any age, so the member is not well until it has that.
type absence struct {
	heard  mesh.Time // last, or 0
	missed uint64
}

func (a *absence) note(now mesh.Time, index uint64) {
	if a.heard != 0 && now > a.heard+behindAfter {
		a.missed = index
	}
	a.heard = now
}

// behind reports whether this member follows a leader that it cannot keep up with, as on a line that is slower than the stream.
func (m *member) behind(now mesh.Time) bool {
	return !m.leads() && len(m.lag) > 0 && m.book.at < m.lag[0].index && now > m.lag[0].at+behindAfter
}
