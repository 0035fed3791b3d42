package seeding

import (
	"time"

	"layermesh/internal/core/mesh"
)

const (
	// longestCharge is the most that seeding is held up at a time.
	longestCharge = 50 * time.Millisecond
	// longestDebt is how long an excess is carried before it is written off.
	longestDebt = time.Second
)

// reserveGuard passes on to the seeder what strangers have cost, but never faster than the
// upload that it can spare. So no burst or miscount reaches its reserve.
type reserveGuard struct {
	rate, owed float64
	paid       mesh.Time // until when the rate is spoken for
}

// collect adds to what is owed, and returns the bytes to charge now.
func (r *reserveGuard) collect(now mesh.Time, bytes int) int {
	r.owed = min(r.owed+float64(bytes), r.rate*longestDebt.Seconds())
	r.paid = max(r.paid, now-longestCharge)
	due := min(r.owed, r.rate*max(now-r.paid, 0).Seconds())
	r.owed -= due
	r.paid += time.Duration(due / r.rate * float64(time.Second))
	return int(due)
}
