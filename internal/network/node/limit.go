package node

import (
	"bytes"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
)

const (
	// burst is the upload, in seconds, that may be saved up. It is what the
	// machines' own pacing assumes of a link.
	burst = 0.05
	// backlog is the upload, in seconds, that may be waiting or owed. A block
	// that waited longer would have been fetched from someone else.
	backlog = 2
)

// Limiter is a [mesh.Network] with a hard limit on upload, counted as
// [mesh.Cost]. A machine that paces itself within the limit is never delayed.
// Control frames leave at once, and blocks wait until they are paid for.
type Limiter struct {
	mesh.Network
	loop         *Loop
	rate, tokens float64
	filled       mesh.Time
	queue        []addressed
	queued       int // the cost of queue
	sent         int64
}

type addressed struct {
	to mesh.Addr
	mesh.Frame
}

// Limit holds what is sent through net to rate bytes a second; if rate is not
// positive there is no limit. It must be called, and used, on the loop.
func (l *Loop) Limit(net mesh.Network, rate float64) *Limiter {
	lim := &Limiter{Network: net, loop: l, rate: rate, tokens: rate * burst, filled: l.Now()}
	l.Add(lim)
	return lim
}

// SetRate changes the limit.
func (l *Limiter) SetRate(now mesh.Time, rate float64) {
	l.Wake(now)
	l.rate = rate
	l.Wake(now)
}

// Sent returns the cost of all frames sent so far.
func (l *Limiter) Sent() int64 { return l.sent }

// Spent charges for upload that went some other way.
func (l *Limiter) Spent(now mesh.Time, bytes int) {
	l.Wake(now)
	l.tokens = max(l.tokens-float64(bytes), min(l.tokens, -backlog*l.rate))
}

// Send implements [mesh.Network].
func (l *Limiter) Send(to mesh.Addr, f mesh.Frame) {
	l.Wake(l.loop.Entered())
	bulk, allowed := wire.Bulk(f), backlog*l.rate
	switch {
	case l.rate <= 0, l.tokens >= 0, !bulk && l.tokens > -allowed:
		l.send(to, f)
	case bulk && float64(l.queued) < allowed:
		f.Head = bytes.Clone(f.Head)
		l.queue = append(l.queue, addressed{to, f})
		l.queued += mesh.Cost(f.Len())
	}
}

// Hangup implements [mesh.Network].
func (l *Limiter) Hangup(to mesh.Addr) {
	l.queue = slices.DeleteFunc(l.queue, func(a addressed) bool {
		if a.to == to {
			l.queued -= mesh.Cost(a.Len())
		}
		return a.to == to
	})
	l.Network.Hangup(to)
}

// Wake sends the blocks that the limit now allows.
func (l *Limiter) Wake(now mesh.Time) {
	if now > l.filled {
		l.tokens = min(l.tokens+l.rate*(now-l.filled).Seconds(), l.rate*burst)
		l.filled = now
	}
	for len(l.queue) > 0 && (l.tokens >= 0 || l.rate <= 0) {
		next := l.queue[0]
		l.queue[0], l.queue = addressed{}, l.queue[1:]
		l.queued -= mesh.Cost(next.Len())
		l.send(next.to, next.Frame)
	}
	if l.rate <= 0 {
		l.tokens = 0
	}
}

// NextWake returns when the next block may leave.
func (l *Limiter) NextWake() mesh.Time {
	if len(l.queue) == 0 {
		return mesh.Never
	}
	return l.filled + time.Duration(-l.tokens/l.rate*float64(time.Second)) + time.Microsecond
}

func (l *Limiter) send(to mesh.Addr, f mesh.Frame) {
	cost := mesh.Cost(f.Len())
	l.tokens, l.sent = l.tokens-float64(cost), l.sent+int64(cost)
	l.Network.Send(to, f)
}
