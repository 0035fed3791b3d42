package origin

import (
	"time"

	"layermesh/internal/core/mesh"
)

const (
	// longestInstalment is the most that seeding is held up at a time.
	longestInstalment = 50 * time.Millisecond
	// longestLoan is how long an excess is carried before it is written off.
	longestLoan = time.Second
)

// loan passes on to the seeder what strangers have cost, but never faster than the
// upload that it can spare. So no burst or miscount reaches its reserve.
type loan struct {
	rate, owed float64
	paid       mesh.Time // until when the rate is spoken for
}

// collect adds to what is owed, and returns the bytes to charge now.
func (l *loan) collect(now mesh.Time, bytes int) int {
	l.owed = min(l.owed+float64(bytes), l.rate*longestLoan.Seconds())
	l.paid = max(l.paid, now-longestInstalment)
	due := min(l.owed, l.rate*max(now-l.paid, 0).Seconds())
	l.owed -= due
	l.paid += time.Duration(due / l.rate * float64(time.Second))
	return int(due)
}
