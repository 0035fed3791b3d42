package ffmpeg

import (
	"context"
	"sync"
	"time"
)

// leastWait keeps a timer from spinning while its clock stands still.
const leastWait = time.Millisecond

// Clock tells the time by which ffmpeg, and what is sent to it, are waited for. It may be slower than
// the machine's, but no faster. The zero value is the machine's.
type Clock func() time.Time

// Now returns the time.
func (c Clock) Now() time.Time {
	if c == nil {
		return time.Now()
	}
	return c()
}

// Since returns how long ago a time was.
func (c Clock) Since(t time.Time) time.Duration { return c.Now().Sub(t) }

// WithTimeout returns a context that ends after some time.
func (c Clock) WithTimeout(ctx context.Context, d time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	t := c.Timer(cancel)
	t.Reset(d)
	return ctx, func() {
		t.Stop()
		cancel()
	}
}

// Timer returns one that is stopped. It calls a function whenever it runs out.
func (c Clock) Timer(do func()) *Timer {
	t := &Timer{clock: c}
	t.alarm = time.AfterFunc(time.Hour, func() {
		if t.hasRunOut() {
			do()
		}
	})
	t.alarm.Stop()
	return t
}

// Timer is a [time.Timer] on a [Clock].
type Timer struct {
	clock Clock
	alarm *time.Timer // for when it is due at the earliest

	mu  sync.Mutex
	due time.Time // zero while it is stopped
}

// Reset has it run out after some time from now.
func (t *Timer) Reset(d time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.due = t.clock.Now().Add(d)
	t.alarm.Reset(d)
}

// Stop keeps it from running out.
func (t *Timer) Stop() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.due = time.Time{}
	t.alarm.Stop()
}

func (t *Timer) hasRunOut() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.due.IsZero() {
		return false
	}
	left := t.due.Sub(t.clock.Now())
	if left > 0 {
		t.alarm.Reset(max(left, leastWait))
	}
	return left <= 0
}
