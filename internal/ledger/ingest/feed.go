package ingest

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/ledger"
	"layermesh/internal/network/node"
)

const (
	// retryEvery is short and never backs off: there are two encoders at most, so no herd,
	// and an origin that restarts should be announcing again at once.
	retryEvery = 100 * time.Millisecond
	// warnEvery keeps a long outage from flooding the log.
	warnEvery = 5 * time.Second
	// checkEvery is how often a feed with nothing to hand over shows its receipt, and asks whether the origin still has the rest.
	checkEvery = 1500 * time.Millisecond
	// longestBurst is more than an encoder looks ahead, all of which comes at once when its input ends.
	longestBurst = time.Second
	// mostQueued bounds memory. A segment further behind than this is overdue in any broadcast.
	mostQueued = stream.MaxWindow + 1
	// longestQueue is for how many delays a queue may stand before the quick segments in it are no reason to think that it will drain.
	longestQueue = 2
)

// Feed hands over an encoder's segments in order, through any
// outage. It keeps each until it is due, in case the origin loses its disk.
type Feed struct {
	// Acked, if set before Run, is told of each acknowledgement.
	Acked func(Segment, Ack)
	// Covered, likewise, is told of each segment that is turned down because another encoder has had it signed.
	Covered func(Segment)
	// Report, if set before Run, says how whole the video is. The origin's dashboard shows that.
	Report func() Health
	// Live, if set before Run, says that it is better to drop segments than to stay behind.
	Live bool

	client   *Client
	log      *slog.Logger
	name     string
	added    chan struct{}
	unwanted atomic.Bool

	// These are Run's own.
	holdings
	memory  *memory
	clock   keptClock
	owed    int              // the first index that has neither gone out, nor been turned down as unwanted
	ahead   int              // how many segments may go with the next
	untried int              // the first index that has never been sent
	took    [3]time.Duration // to hand over the last segments: enough that a stall or two does not decide
	drained time.Time        // when there was last no queue, or nothing had been taken for a delay
	lead    int              // how many were waiting when it took over from another encoder, unless it has since caught up
	taken   time.Time        // when a segment last was

	mu     sync.Mutex
	queue  []Segment
	next   int
	closed bool
}

// NewFeed returns an empty feed under a new name.
func NewFeed(c *Client, log *slog.Logger) *Feed {
	return &Feed{client: c, log: log, name: rand.Text(), added: make(chan struct{}, 1)}
}

// Add queues a segment that has just become ready. It never blocks. The layers must not be written to again.
func (f *Feed) Add(layers [][]byte) { f.AddFrom(layers, ledger.Source{}) }

// AddFrom is Add for a segment whose place in its source is known. A standby that reads the same source then takes over exactly.
func (f *Feed) AddFrom(layers [][]byte, source ledger.Source) {
	f.AddSegment(Segment{Layers: layers, Source: source})
}

// AddSegment is Add for a segment of which more is known than its layers. The feed names it, and notes the time unless it has one.
func (f *Feed) AddSegment(s Segment) {
	f.update(func() {
		s.Feed, s.Index, s.Ready = f.name, f.next, cmp.Or(s.Ready, time.Now())
		f.queue = append(f.queue[max(len(f.queue)+1-mostQueued, 0):], s)
		f.next++
	})
}

// Skip counts a segment that its encoder has dropped.
func (f *Feed) Skip() { f.update(func() { f.next++ }) }

// Close says that nothing more will be added.
func (f *Feed) Close() { f.update(func() { f.closed = true }) }

// Unwanted reports whether the origin is turning segments down, since it is off air or has another encoder.
func (f *Feed) Unwanted() bool { return f.unwanted.Load() }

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

// first waits for the oldest segment that is worth handing over. It reports false if there won't be one.
func (f *Feed) first(ctx context.Context) (Segment, bool) {
	for ctx.Err() == nil {
		f.mu.Lock()
		f.queue = slices.Delete(f.queue, 0, f.useless())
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
			f.check(ctx)
		case <-f.added:
		case <-ctx.Done():
		}
	}
	return Segment{}, false
}

// useless returns how many of the oldest segments a live feed is to drop: those that are overdue,
// and all but the newest if that would lose over half of its time to spread by waiting for them.
func (f *Feed) useless() (n int) {
	r, known := parseReceipt(f.receipt)
	delay := r.format.Delay
	if len(f.queue) <= 1 || time.Since(f.taken) > delay {
		f.drained = time.Now()
	}
	if !f.Live || !known || len(f.queue) <= 1 {
		return 0
	}
	for n < len(f.queue)-1 && time.Since(f.queue[n].Ready) >= delay {
		n++
	}
	wait := time.Duration(len(f.queue)-n) * slices.Min(f.took[:])
	if time.Since(f.drained) > longestQueue*delay {
		wait = max(wait, time.Since(f.queue[n].Ready))
	}
	if wait > delay/2 {
		n, f.drained = len(f.queue)-1, time.Now()
	}
	return n
}

// isEarly reports whether more is waiting than an encoder gives in one go, with more to come.
func (f *Feed) isEarly() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return !f.closed && len(f.queue) > max(1, f.lead, int(longestBurst/cmp.Or(f.client.Length, longestBurst)))
}

// put makes one attempt at the oldest segment, and at some that follow it.
func (f *Feed) put(ctx context.Context, s Segment) (Ack, error) {
	more, began, sent := f.past(), time.Now(), node.Now()
	if more.skipped = s.Index - f.owed; f.Report != nil {
		more.health = new(f.Report())
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	rest := f.sendAhead(ctx, more)
	repeat := s.Index < f.untried
	f.ahead, f.untried = 0, max(f.untried, s.Index+1+len(rest))
	ack, err := f.client.put(ctx, s, f.receipt, more)
	if statusOf(err) == http.StatusPreconditionFailed && more.keeps {
		if err = f.restore(ctx); err == nil {
			more.keeps, sent = false, node.Now()
			ack, err = f.client.put(ctx, s, f.receipt, more)
		}
	}
	if err != nil {
		return ack, err
	}
	told := time.Duration(ack.NowMs) * time.Millisecond
	f.clock.set(told, sent)
	f.accept(s, ack)
	rest.collect(f.accept)
	n, took := f.owed-s.Index, time.Since(began)
	f.took = [...]time.Duration{took / time.Duration(n), f.took[0], f.took[1]}
	if r, known := parseReceipt(f.receipt); known && ack.Ahead > 0 && !repeat { // a repeat may have found its work done
		f.ahead = min(ledger.Receipt{Mark: r.place, Format: r.format}.Ahead(told, n, took), ack.Ahead)
	}
	return ack, nil
}

// accept takes a segment's acknowledgement.
func (f *Feed) accept(s Segment, ack Ack) {
	f.owed, f.taken = s.Index+1, time.Now()
	f.unwanted.Store(false)
	f.acknowledged(s, ack.Receipt)
	f.memory.post(f.holdings)
	if f.Acked != nil {
		f.Acked(s, ack)
	}
}

// Run hands segments over until the feed is closed and empty, when it returns
// nil; or until the context ends, or the origin refuses in a way that no retry
// can mend.
func (f *Feed) Run(ctx context.Context) error {
	if len(f.kept) > 0 {
		f.check(ctx) // an earlier run's cannot wait for the first new segment
	}
	news := reporter{log: f.log}
	for {
		s, ok := f.first(ctx)
		if !ok {
			return ctx.Err()
		}
		skipped := s.Index - f.owed
		ack, err := f.put(ctx, s)
		status, retry := statusOf(err), Passing(err)
		if ctx.Err() != nil {
			return ctx.Err()
		} else if err != nil && !retry && !costsOnlyItself(status) {
			return err
		}
		if err == nil && news.standby { // its input may be seconds ahead of the other's
			f.lead = f.Backlog()
		} else if err == nil && time.Since(s.Ready) < retryEvery {
			f.lead = 0
		}
		news.report(s, ack, err, skipped, f.Backlog())
		if isUnwanted(err) {
			f.passOver(s, err)
		}
		// If the timetable is full and newer video is waiting, the feed stalled and has caught up.
		// To keep all of it would leave the broadcast that much further behind live.
		if retry && !(f.Live && status == http.StatusTooManyRequests && f.isEarly()) {
			sleep(ctx, retryEvery)
			continue
		}
		f.update(func() {
			f.queue = slices.DeleteFunc(f.queue, func(q Segment) bool { return q.Index < max(s.Index+1, f.owed) })
		})
	}
}

// passOver takes the reason for which a segment has been turned down.
func (f *Feed) passOver(s Segment, why error) {
	f.owed = s.Index + 1
	f.unwanted.Store(true)
	if f.Covered != nil && is(why, ledger.ErrCovered) {
		f.Covered(s)
	}
}

// costsOnlyItself reports whether a refusal is of one segment, so that the next may be taken.
func costsOnlyItself(status int) bool {
	return status == http.StatusGone || status == http.StatusRequestEntityTooLarge
}

// isUnwanted reports whether a segment has been turned down, and not lost.
func isUnwanted(err error) bool {
	return is(err, ledger.ErrCovered) || is(err, ledger.ErrOffAir) || is(err, ledger.ErrHeld) || is(err, ledger.ErrBeforeStart) || is(err, ledger.ErrLeftOut)
}

// is reports whether the origin has refused for a reason.
func is(err, reason error) bool {
	r, refused := errors.AsType[*Refusal](err)
	return refused && (r.Reason == reason.Error() || strings.HasPrefix(r.Reason, reason.Error()+": "))
}

// reporter logs how handing over is going, when that changes.
type reporter struct {
	log     *slog.Logger
	standby bool
	offAir  bool
	early   bool      // its video is from before the match
	failing time.Time // since when no attempt has succeeded
	warned  time.Time // of that
	dropped time.Time // when that was last logged
}

// worryAfter is longer than a change of leader takes, or an origin's request for a fresh age.
const worryAfter = time.Second

func (r *reporter) report(s Segment, ack Ack, err error, skipped, waiting int) {
	switch {
	case is(err, ledger.ErrOffAir):
		if !r.offAir {
			r.log.Info(ledger.ErrOffAir.Error())
		}
		*r = reporter{log: r.log, offAir: true}
	case is(err, ledger.ErrBeforeStart):
		if !r.early {
			r.log.Info("a match has started, and begins with the video that is made after that", "behind", (s.Source.Making + time.Since(s.Ready)).Round(time.Second))
		}
		*r = reporter{log: r.log, offAir: true, early: true}
	case is(err, ledger.ErrLeftOut):
		r.log.Debug(err.Error(), "file", s.File)
	case is(err, ledger.ErrCovered):
		if !r.standby {
			r.log.Info("standing by: another encoder is feeding the broadcast, and this one takes over if that one stops")
		}
		*r = reporter{log: r.log, standby: true}
	case err == nil:
		r.taken(ack, skipped)
	case statusOf(err) == http.StatusTooManyRequests && time.Since(s.Ready) < warnEvery: // as after a burst
	default:
		r.warn(s, err, waiting)
	}
}

// taken says what has changed, once a segment has been.
func (r *reporter) taken(ack Ack, skipped int) {
	if r.standby {
		r.log.Warn("took over the broadcast from another encoder", "seq", ack.Seq)
	} else if r.offAir {
		r.log.Info("a match has started, so the video is going out", "seq", ack.Seq)
	} else if !r.warned.IsZero() {
		r.log.Info("segments are reaching viewers again", "seq", ack.Seq)
	}
	if skipped > 0 && time.Since(r.dropped) > warnEvery {
		r.log.Warn("dropped video to get back to live; if the origin was not down, its disk or the line to it is too slow", "segments", skipped)
		r.dropped = time.Now()
	}
	*r = reporter{log: r.log, dropped: r.dropped}
}

// warn says, now and then, why segments are not being taken.
func (r *reporter) warn(s Segment, err error, waiting int) {
	r.failing = cmp.Or(r.failing, time.Now())
	switch {
	case time.Since(r.warned) <= warnEvery:
	case statusOf(err) == http.StatusRequestEntityTooLarge: // which the origin itself never answers
		r.log.Error("a proxy in front of the origin refused a segment as too large, so viewers lose it; raise its limit, which in nginx is client_max_body_size",
			"bytes", len(bytes.Join(s.Layers, nil)))
		r.warned, r.dropped = time.Now(), time.Now()
	case time.Since(r.failing) >= worryAfter:
		r.log.Warn("segments are not reaching viewers", "waiting", waiting, "reason", err)
		r.warned = time.Now()
	}
}
