package store

import (
	"context"
	"time"
)

const (
	restRatio   = 15
	longestRest = 30 * time.Second
)

// Regularly calls save at an interval, and once more when the context ends. It is for what matters less than the
// segments, whose syncs wait behind it. So it leaves a slow disk alone for restRatio times as long as the last save took.
func Regularly(ctx context.Context, interval time.Duration, save func()) {
	for rest, last := interval, false; !last; {
		select {
		case <-time.After(rest):
		case <-ctx.Done():
			last = true
		}
		began := time.Now()
		save()
		rest = max(min(restRatio*time.Since(began), longestRest), interval)
	}
}
