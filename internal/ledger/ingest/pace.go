package ingest

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"layermesh/internal/ledger/publish"
)

// Segments are numbered in order, so each waits for all before it. On a slow line, or an origin's slow disk,
// a queue drains slowly or never, and meanwhile every segment comes too late for anyone to see.

// longestQueue is for how many delays a queue may stand before the quick segments in it are no reason to think that it will drain.
const longestQueue = 2

// probeTimeout is ample for an origin to say what its format is, for which it needs no disk.
const probeTimeout = time.Second

// pace is how handing over has been going.
type pace struct {
	took   [3]time.Duration // the last segments: enough that a stall or two does not decide
	away   bool             // the origin did not take the last attempt, and it was not for being early
	behind bool             // a queue was standing after the last that it took
	passed int              // how many in a row it has passed over since its return
	back   time.Time        // when it last returned
	clear  time.Time        // when that was, or when there was last no queue
	warned time.Time
}

// note takes the outcome of an attempt that has just ended. A failure begins an outage, unless there was
// a queue already and the origin still answers: a disk that stalls again and again would never be rid of what it is owed.
func (p *pace) note(began time.Time, err error, answers func() bool) {
	if p.away {
		p.back, p.clear, p.passed = began, began, 0
	}
	failed := Passing(err) && statusOf(err) != http.StatusTooManyRequests
	if p.away = failed && (p.away || !p.behind || !answers()); !Passing(err) {
		copy(p.took[1:], p.took[:])
		p.took[0] = time.Since(began)
		if p.passed++; !isUnwanted(err) {
			p.passed = 0
		}
	}
}

// isUnwanted reports whether a segment was passed over for a reason that holds for the rest of a backlog.
// That another encoder has shown it does not: that one may have stopped a moment later.
func isUnwanted(err error) bool {
	r, refused := errors.AsType[*Refusal](err)
	return refused && r.Status == http.StatusGone && r.Reason != publish.ErrShown.Error()
}

// answers reports whether the origin is up, whatever the state of its disk.
func (f *Feed) answers(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	_, err := f.client.describe(ctx, "", extras{})
	return err == nil
}

// catchUp drops all that wait but the newest, if that would otherwise lose over half its time to spread. None of them may have been tried.
// Those that were made while the origin was away are owed to it, so they go first, unless it is passing them over.
func (f *Feed) catchUp(p *pace) {
	r, known := parseReceipt(f.receipt)
	each, dropped := slices.Min(p.took[:]), 0
	f.update(func() {
		n := len(f.queue)
		if p.behind = n > 1; !p.behind || !known {
			p.clear = time.Now()
			return
		}
		wait := time.Duration(n) * each
		if time.Since(p.clear) > longestQueue*r.format.Delay {
			wait = max(wait, time.Since(f.queue[0].Ready))
		}
		owed := !f.queue[0].Ready.After(p.back) && p.passed < len(p.took)
		if !f.Live || wait <= r.format.Delay/2 || owed {
			return
		}
		// It takes the first one's index, so that the last receipt still vouches for the next number.
		f.queue[n-1].Index, f.next = f.queue[0].Index, f.queue[0].Index+1
		f.queue, dropped, p.clear = slices.Delete(f.queue, 0, n-1), n-1, time.Now()
	})
	if dropped > 0 && time.Since(p.warned) > warnEvery {
		f.log.Warn("dropped video to get back to live; the origin's disk, or the line to it, is too slow", "segments", dropped, "slowest", slices.Max(p.took[:]).Round(time.Millisecond))
		p.warned = time.Now()
	}
}
