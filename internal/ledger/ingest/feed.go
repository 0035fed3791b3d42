package ingest

import (
	"cmp"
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
	"layermesh/internal/ledger/publish"
	"layermesh/internal/network/node"
)

const (
	// retryEvery is short and never backs off: there is one encoder, so no herd,
	// and an origin that restarts should be announcing again at once.
	retryEvery = 100 * time.Millisecond
	// warnEvery keeps a long outage from flooding the log.
	warnEvery = 5 * time.Second
	// checkEvery is how often a feed with nothing to hand over asks whether the origin still has the rest,
	// and shows its receipt: several times while a new origin listens.
	checkEvery = 1500 * time.Millisecond
	// mostWaiting is how many segments a live feed lets wait for their turn.
	mostWaiting = 1
	// longestBurst is more than an encoder looks ahead, all of which comes at once when its input ends.
	longestBurst = time.Second
	// mostFormer allows for a few false starts in bringing a broadcast back.
	mostFormer = 8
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
	holdings
	told, toldAt mesh.Time // the broadcast's time in the last acknowledgement, and this machine's
	memory       *memory
	resumes      bool // the receipt is an earlier run's
	down         bool // it is settled, and the origin could not be dialled
	standby      bool // it has been turned away, and not invited since

	mu     sync.Mutex
	queue  []Segment
	next   int
	closed bool
}

// holdings is what an origin that has lost its disk needs of a feed.
type holdings struct {
	receipt string
	former  []string // the last of each other broadcast, oldest first
	settled bool     // no segment can have been signed since the receipt,
	tried   *kept    // unless it is this one
	tries   tries    // up to that one
	kept    []kept   // those that were acknowledged, oldest first
}

// kept is a segment that may have to be handed over again.
type kept struct {
	Segment
	sum     uint64 // a digest of its id and bytes
	receipt string
	until   time.Time // by when it is surely due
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
		if f.receipt != "" {
			idle = time.After(checkEvery)
		}
		select {
		case <-idle:
			_ = f.check(ctx) // it is tried again
		case <-f.added:
		case <-ctx.Done():
		}
	}
	return Segment{}, false
}

// check shows the origin the receipt, which one with an old disk needs to know of, and gives it what it has lost.
func (f *Feed) check(ctx context.Context) error {
	_, err := f.client.describe(ctx, f.receipt, extras{keeps: f.expire(), former: f.former})
	if statusOf(err) == http.StatusPreconditionFailed {
		return f.restore(ctx)
	}
	return err
}

// expire lets go of the segments that are due, and reports whether any are left.
func (f *Feed) expire() bool {
	had := len(f.kept)
	if f.kept = slices.DeleteFunc(f.kept, func(k kept) bool { return time.Now().After(k.until) }); len(f.kept) < had {
		f.memory.post(f.holdings)
	}
	return len(f.kept) > 0
}

// keep holds on to a segment that has a receipt until it is due.
func (f *Feed) keep(k kept) {
	if r, ok := parseReceipt(k.receipt); ok {
		k.until = time.Now().Add(r.format.Delay + r.format.Segment)
		f.kept = append(f.kept[max(len(f.kept)-r.format.Window()-1, 0):], k)
	}
}

// restore hands over again those that are not yet due, each with its own receipt.
func (f *Feed) restore(ctx context.Context) error {
	for _, k := range f.kept {
		// One that is refused for good is lost, which is no reason to stop the rest.
		if _, err := f.client.put(ctx, k.Segment, k.receipt, extras{leftover: true}); Passing(err) {
			return err
		}
	}
	return nil
}

// try notes that a segment is about to reach the origin. It reports whether that changes what is known.
func (f *Feed) try(s Segment) bool {
	switch {
	case !f.settled || f.tried != nil && f.tried.id() == s.id():
		return false
	case f.tried == nil:
		f.tried = &kept{Segment: s, sum: digest(s.id(), s.Layers...)}
	default:
		f.settled, f.tried = false, nil
	}
	f.tries.Count++
	return true
}

// put makes one attempt at a segment.
func (f *Feed) put(ctx context.Context, s Segment) (Ack, error) {
	if f.down { // wait for it in a way that leaves nothing in flight
		if _, err := f.client.describe(ctx, "", extras{}); err != nil {
			return Ack{}, err
		}
	}
	clear := f.settled && f.tried == nil
	if f.try(s) {
		f.memory.save(f.holdings)
	}
	more := extras{keeps: f.expire(), resumes: f.resumes && f.settled, leftover: s.Feed != f.name, standby: f.standby, former: f.former, clock: f.clock()}
	sent := node.Now()
	ack, err := f.client.put(ctx, s, f.receipt, more)
	failed, ok := errors.AsType[*net.OpError](err)
	if f.down = clear && ok && failed.Op == "dial" && f.memory != nil; f.down {
		f.tried = nil
		f.memory.post(f.holdings)
	}
	for {
		if status := statusOf(err); status == http.StatusPreconditionRequired && more.standby {
			f.standby, more.standby = false, false
		} else if status != http.StatusPreconditionFailed || !more.keeps {
			break
		} else if err = f.restore(ctx); err != nil {
			break
		} else {
			more.keeps = false
		}
		more.clock, sent = f.clock(), node.Now()
		ack, err = f.client.put(ctx, s, f.receipt, more)
	}
	if err != nil {
		f.standby = f.standby || statusOf(err) == http.StatusGone && !more.leftover
		return ack, err
	}
	f.setClock(time.Duration(ack.NowMs)*time.Millisecond, node.Now()-sent)
	f.supersede(ack.Receipt)
	f.receipt, f.settled, f.tried, f.resumes, f.standby = ack.Receipt, true, nil, more.leftover, false
	f.keep(kept{Segment: s, sum: digest(s.id(), s.Layers...), receipt: ack.Receipt})
	f.memory.post(f.holdings)
	if f.Acked != nil {
		f.Acked(s, ack)
	}
	return ack, nil
}

// supersede keeps the last receipt if the next is of another broadcast. An origin that finds its
// folder empty begins one by itself, before its operator can bring back the one that was lost.
func (f *Feed) supersede(next string) {
	was, ok := parseReceipt(f.receipt)
	if is, _ := parseReceipt(next); ok && was.tag != is.tag {
		former := slices.DeleteFunc(slices.Clone(f.former), func(text string) bool {
			r, _ := parseReceipt(text)
			return r.tag == is.tag
		})
		f.former = append(former[max(len(former)+1-mostFormer, 0):], f.receipt)
	}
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

// isBehind reports whether more is waiting than an encoder gives in one go, with more to come.
func (f *Feed) isBehind() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return !f.closed && len(f.queue) > max(mostWaiting, int(longestBurst/cmp.Or(f.client.Length, longestBurst)))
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
	var pace pace
	if len(f.kept) > 0 {
		_ = f.check(ctx) // an earlier run's cannot wait for the first new segment, which asks again
	}
	for {
		s, ok := f.first(ctx)
		if !ok {
			return ctx.Err()
		}
		began := time.Now()
		ack, err := f.put(ctx, s)
		status, retry := statusOf(err), Passing(err)
		pace.note(began, err, func() bool { return f.answers(ctx) })
		leftover := s.Feed != f.name // no refusal of it says anything of this run's
		if err != nil && !retry && status != http.StatusGone && !leftover {
			return err
		}
		// The timetable is full, and newer video is waiting: the feed stalled and has caught up. To keep
		// all of it would leave the broadcast that much further behind live.
		if f.Live && status == http.StatusTooManyRequests && f.isBehind() {
			retry = false
		}

		// Being held back for a moment after a burst is no cause for alarm. Nor is being
		// asked once to send a segment again, as the first after every silence is.
		routine := status == http.StatusTooManyRequests && time.Since(s.Ready) < warnEvery ||
			status == http.StatusServiceUnavailable && !repeating || leftover && !retry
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
			f.catchUp(&pace)
		}
	}
}
