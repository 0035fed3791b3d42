package ingest

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"time"

	"layermesh/internal/core/stream"
)

const (
	// retryEvery is short and never backs off: there is one encoder, so no herd,
	// and an origin that restarts should be announcing again at once.
	retryEvery = 100 * time.Millisecond
	// warnEvery keeps a long outage from flooding the log.
	warnEvery = 5 * time.Second
	// mostKept bounds memory. A segment further behind than this is overdue in
	// any broadcast.
	mostKept = stream.MaxWindow + 1
)

// Feed keeps an encoder's segments until the origin has acknowledged them, and
// hands them over in order, one at a time, through any outage.
type Feed struct {
	// Acked, if set before Run, is told of each acknowledgement.
	Acked func(Segment, Ack)

	client *Client
	log    *slog.Logger
	name   string
	added  chan struct{}

	mu     sync.Mutex
	queue  []Segment
	next   int
	closed bool
}

// NewFeed returns an empty feed under a new name.
func NewFeed(c *Client, log *slog.Logger) *Feed {
	return &Feed{client: c, log: log, name: rand.Text(), added: make(chan struct{}, 1)}
}

// Add queues a segment that has just become ready. It never blocks. The layers
// must not be written to again.
func (f *Feed) Add(layers [][]byte) {
	f.update(func() {
		if len(f.queue) == mostKept {
			// Never the first: the origin may have signed it, and one that has lost
			// its disk will give that number to whatever comes next.
			f.queue = slices.Delete(f.queue, 1, 2)
		}
		f.queue = append(f.queue, Segment{f.name, f.next, time.Now(), layers})
		f.next++
	})
}

// Close says that nothing more will be added.
func (f *Feed) Close() { f.update(func() { f.closed = true }) }

// Backlog returns how many segments are not yet acknowledged.
func (f *Feed) Backlog() int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.queue)
}

func (f *Feed) update(change func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	change()
	select {
	case f.added <- struct{}{}:
	default:
	}
}

// first waits for the oldest segment. It reports false if there won't be one.
func (f *Feed) first(ctx context.Context) (Segment, bool) {
	for ctx.Err() == nil {
		f.mu.Lock()
		head, closed := slices.Clone(f.queue[:min(len(f.queue), 1)]), f.closed
		f.mu.Unlock()
		if len(head) > 0 {
			return head[0], true
		} else if closed {
			break
		}
		select {
		case <-f.added:
		case <-ctx.Done():
		}
	}
	return Segment{}, false
}

// Run hands segments over until the feed is closed and empty, when it returns
// nil; or until the context ends, or the origin refuses in a way that no retry
// can mend.
func (f *Feed) Run(ctx context.Context) error {
	var receipt string
	var warned time.Time
	for {
		s, ok := f.first(ctx)
		if !ok {
			return ctx.Err()
		}
		ack, err := f.client.Put(ctx, s, receipt)
		var status int
		if refusal, ok := errors.AsType[*Refusal](err); ok {
			status = refusal.Status
		}

		retry := Passing(err)
		switch {
		case err == nil:
			receipt = ack.Receipt
			if f.Acked != nil {
				f.Acked(s, ack)
			}
		case status == http.StatusGone:
			receipt = "" // the broadcast has gone on without this feed
		case !retry:
			return err
		}

		// Being held back for a moment after a burst is no cause for alarm.
		routine := status == http.StatusTooManyRequests && time.Since(s.Ready) < warnEvery
		if err != nil && !routine && ctx.Err() == nil && time.Since(warned) > warnEvery {
			f.log.Warn("segments are not reaching viewers", "waiting", f.Backlog(), "reason", err)
			warned = time.Now()
		} else if err == nil && !warned.IsZero() && f.Backlog() == 1 {
			f.log.Info("segments are reaching viewers again", "seq", ack.Seq)
			warned = time.Time{}
		}

		if retry {
			select {
			case <-time.After(retryEvery):
			case <-ctx.Done():
			}
		} else {
			f.update(func() { f.queue = slices.Delete(f.queue, 0, 1) })
		}
	}
}
