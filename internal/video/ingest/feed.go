package ingest

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/network/node"
	"layermesh/internal/video/publish"
)

const (
	// retryEvery is short and never backs off: there is one encoder, so no herd,
	// and an origin that restarts should be announcing again at once.
	retryEvery = 100 * time.Millisecond
	// warnEvery keeps a long outage from flooding the log.
	warnEvery = 5 * time.Second
	// checkEvery is how often a feed with nothing to hand over asks whether the origin still has the rest.
	checkEvery = 1500 * time.Millisecond
	// mostWaiting is how many segments a live feed lets wait for their turn.
	mostWaiting = 1
	// mostKept bounds memory. A segment further behind than this is overdue in
	// any broadcast.
	mostKept = stream.MaxWindow + 1
)

// ClockMemory is how long a broadcast's clock is kept with no segments: the longest that a viewer
// goes without asking the time. After that nobody plays by it, and the machine's is the better.
const ClockMemory = 20 * time.Minute

// Feed hands over an encoder's segments in order, one at a time, through any
// outage. It keeps each until it is due, in case the origin loses its disk.
type Feed struct {
	// Acked, if set before Run, is told of each acknowledgement.
	Acked func(Segment, Ack)
	// Live, if set before Run, says that it is better to drop segments than to stay behind.
	Live bool

	client *Client
	log    *slog.Logger
	name   string
	added  chan struct{}

	// These are Run's own.
	kept         []kept // oldest first
	receipt      string
	told, toldAt mesh.Time // the broadcast's time in the last acknowledgement, and this machine's
	memory       *memory
	resumes      bool // the receipt is an earlier run's, and was settled
	settled      bool // no segment can have been signed since the receipt
	down         bool // and the origin could not be dialled

	mu     sync.Mutex
	queue  []Segment
	next   int
	closed bool
}

// kept is a segment that was acknowledged.
type kept struct {
	Segment
	ack   Ack
	until time.Time // by when it is surely due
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
		var idle <-chan time.Time
		if f.expire() {
			idle = time.After(checkEvery)
		}
		select {
		case <-idle:
			// If this fails, so that the origin is still behind, it is tried again.
			if d, err := f.client.describe(ctx); err == nil && d.Saved < f.kept[len(f.kept)-1].ack.Seq {
				_ = f.restore(ctx)
			}
		case <-f.added:
		case <-ctx.Done():
		}
	}
	return Segment{}, false
}

// expire lets go of the segments that are due, and reports whether any are left.
func (f *Feed) expire() bool {
	f.kept = slices.DeleteFunc(f.kept, func(k kept) bool { return time.Now().After(k.until) })
	return len(f.kept) > 0
}

// restore hands over again those that are not yet due, each with its own receipt.
func (f *Feed) restore(ctx context.Context) error {
	for _, k := range f.kept {
		// One that is refused for good is lost, which is no reason to stop the rest.
		if _, err := f.client.Put(ctx, k.Segment, k.ack.Receipt); Passing(err) {
			return err
		}
	}
	return nil
}

// put makes one attempt at a segment.
func (f *Feed) put(ctx context.Context, s Segment) (Ack, error) {
	if f.down { // wait for it in a way that leaves the receipt settled
		if _, err := f.client.describe(ctx); err != nil {
			return Ack{}, err
		}
	}
	f.memory.unsettle(f.receipt)
	sent, more := node.Now(), extras{keeps: f.expire(), resumes: f.resumes && s.Index == 0, clock: f.clock()}
	ack, err := f.client.put(ctx, s, f.receipt, more)
	failed, ok := errors.AsType[*net.OpError](err)
	f.settled = f.settled && ok && failed.Op == "dial"
	if f.down = f.settled && f.memory != nil; f.down {
		f.memory.settle(f.receipt)
	}
	if statusOf(err) == http.StatusPreconditionFailed {
		if err = f.restore(ctx); err == nil {
			more.keeps, more.clock = false, f.clock()
			ack, err = f.client.put(ctx, s, f.receipt, more)
		}
	}
	if err != nil {
		return ack, err
	}
	f.setClock(time.Duration(ack.NowMs)*time.Millisecond, node.Now()-sent)
	f.receipt, f.settled = ack.Receipt, true
	f.memory.settle(ack.Receipt)
	if r, ok := parseReceipt(ack.Receipt); ok {
		f.kept = append(f.kept, kept{s, ack, time.Now().Add(r.format.Delay + r.format.Segment)})
		f.kept = slices.Delete(f.kept, 0, max(len(f.kept)-r.format.Window()-2, 0))
	}
	if f.Acked != nil {
		f.Acked(s, ack)
	}
	return ack, nil
}

// clock returns the broadcast's time, or 0 if the feed has not been told it lately.
func (f *Feed) clock() mesh.Time {
	if since := node.Now() - f.toldAt; f.told != 0 && since < ClockMemory {
		return f.told + since
	}
	return 0
}

// setClock takes the time in an acknowledgement. One that was slow to come, or to be read,
// says only that it is now somewhat later: to believe it would put the broadcast back.
func (f *Feed) setClock(told mesh.Time, took time.Duration) {
	if was := f.clock(); took > publish.LeastSkew/2 && was != 0 {
		told = min(max(was, told), told+took)
	} else if took > publish.LeastSkew/2 {
		told = 0
	}
	f.told, f.toldAt = told, node.Now()
}

// statusOf returns that of a refusal, or 0.
func statusOf(err error) int {
	if refusal, ok := errors.AsType[*Refusal](err); ok {
		return refusal.Status
	}
	return 0
}

// Run hands segments over until the feed is closed and empty, when it returns
// nil; or until the context ends, or the origin refuses in a way that no retry
// can mend.
func (f *Feed) Run(ctx context.Context) error {
	var warned time.Time
	var repeating bool
	for {
		s, ok := f.first(ctx)
		if !ok {
			return ctx.Err()
		}
		ack, err := f.put(ctx, s)
		status, retry := statusOf(err), Passing(err)
		if err != nil && !retry && status != http.StatusGone {
			return err
		}
		// The timetable is full, and newer video is waiting: the feed stalled and has caught up. To keep
		// all of it would leave the broadcast that much further behind live.
		if f.Live && status == http.StatusTooManyRequests && f.Backlog() > mostWaiting {
			retry = false
		}

		// Being held back for a moment after a burst is no cause for alarm. Nor is being
		// asked once to send a segment again, as the first after every silence is.
		routine := status == http.StatusTooManyRequests && time.Since(s.Ready) < warnEvery ||
			status == http.StatusServiceUnavailable && !repeating
		repeating = retry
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
