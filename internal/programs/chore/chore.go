// Package chore repeats a server's background work.
package chore

import (
	"context"
	"time"
)

// Every calls f now, and then at each interval until the context ends.
func Every(ctx context.Context, interval time.Duration, f func()) {
	for ticks := time.Tick(interval); ctx.Err() == nil; {
		f()
		select {
		case <-ticks:
		case <-ctx.Done():
		}
	}
}

// After is [Every], but waits an interval before the first call.
func After(ctx context.Context, interval time.Duration, f func()) {
	select {
	case <-time.After(interval):
		Every(ctx, interval, f)
	case <-ctx.Done():
	}
}
