//go:build !linux && !darwin

package node

import (
	"sync"
	"time"
)

// shortestSleep is the least gap between the two clocks that is taken for
// sleep. Smaller ones are the wall clock being corrected.
const shortestSleep = time.Second

var clock = struct {
	sync.Mutex
	last    time.Time
	elapsed time.Duration
}{last: time.Now()}

// uptime follows the monotonic clock, which in a browser may stop during sleep,
// and adds any leap that the wall clock takes ahead of it.
func uptime() time.Duration {
	clock.Lock()
	defer clock.Unlock()
	now := time.Now()
	step := max(0, now.Sub(clock.last))
	if wall := now.Round(0).Sub(clock.last); wall > step+shortestSleep {
		step = wall
	}
	clock.last, clock.elapsed = now, clock.elapsed+step
	return clock.elapsed
}
