package parents

// Parents are not trusted with the time. But they have it from other trackers, so they can show that a second is worth asking.

import (
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
)

const (
	// A parent may be ahead by leastLate, which makes no picture late, and behind by its own doubt, which is seldom over usualDoubt.
	leastLate  = 100 * time.Millisecond
	usualDoubt = 500 * time.Millisecond
	// It takes fewestDisputing parents, and one in disputingDivisor, so that a few liars cannot send an audience to the trackers.
	fewestDisputing  = 2
	disputingDivisor = 4
)

// Dispute reports whether the origin, or enough other parents, put the origin's time outside the viewer's bounds on it.
func (t *Table) Dispute(now, earliest, latest mesh.Time) bool {
	against := 0
	for _, q := range t.All() {
		if !q.disputes(now, earliest, latest) {
			continue
		}
		if q.IsOrigin() {
			return true
		}
		against++
	}
	return against >= fewestDisputing && disputingDivisor*against >= t.Alive(now)
}

func (q *Parent) disputes(now, earliest, latest mesh.Time) bool {
	if q.report == (wire.Report{}) {
		return false
	}
	theirs := wire.StampAt(now) - q.transit + q.report.Ahead // less the time on the way, which is under a round trip
	return theirs.Since(wire.StampAt(latest)) > leastLate || wire.StampAt(earliest).Since(theirs) > q.rtt+usualDoubt
}
