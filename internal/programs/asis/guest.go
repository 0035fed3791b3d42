package asis

// The encoder is a guest at a CDN that viewers depend on. It keeps to a budget, and leaves no 404 in a cache: see journal/a-guest-at-the-cdn.md.

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"layermesh/internal/video/playlist"
)

const (
	// A rendition makes at most requestRate requests a second. It needs about five, and a burst for its trial.
	requestRate, requestBurst = 12, 100
	// It takes at most mostCopies of the stream, which is two and some second tries. It can save up for a trial.
	mostCopies = 2.5
	savedFiles = 2*trialFiles + 2*backlog

	// A file that only the clock has listed is asked for after foreseenMargin at least, since it must still be written and stored.
	foreseenMargin = 2 * time.Second
	// Each file that is missing doubles the margin, from leastMargin up to mostMargin, by when any player has asked for it.
	leastMargin, mostMargin = 500 * time.Millisecond, 16 * time.Second
	// The margin halves after firstCalm with none missing. If that proves too soon, the next takes calmGrowth times as long.
	firstCalm, longestCalm, calmGrowth = 30 * time.Second, time.Hour, 8
)

var errUnchecked = errors.New("only the clock lists its files, and a request for one that is late could leave a 404 in the CDN's cache; " +
	"give the manifest a SegmentTimeline, or have the CDN allow the query parameter " + playlist.CheckParameter + ", and cache by it")

// budget is what one rendition may take of the CDN.
type budget struct {
	playlist.Meter
	video *rate.Limiter // in ms of the stream
}

func newBudget() *budget {
	b := &budget{video: rate.NewLimiter(mostCopies*1000, 0)}
	b.Requests = rate.NewLimiter(requestRate, requestBurst)
	return b
}

// spend waits until both viewers may fetch a file.
func (b *budget) spend(ctx context.Context, f playlist.File) error {
	ms := int(max(f.Length.Milliseconds(), 1))
	if b.video.Burst() == 0 {
		b.video = rate.NewLimiter(b.video.Limit(), savedFiles*max(ms, 1000))
	}
	b.video.SetBurst(max(b.video.Burst(), 2*backlog*ms))
	return b.video.WaitN(ctx, 2*ms)
}

// lag is how long after a file is listed it may be asked for.
type lag struct {
	foreseen  bool // as in [playlist.Files]
	checkable bool // the CDN answers a [playlist.Session.Check]

	learned  time.Duration
	changed  time.Time
	narrowed bool // that change was a halving
	calm     time.Duration
	window   time.Duration // for which a file stays listed
	before   time.Duration // what had been learned when the latest run of missing files began
	missing  bool          // the last file was
	outage   bool          // even at the widest margin, so it was not late
}

func (l *lag) least() time.Duration {
	if l.foreseen {
		return foreseenMargin
	}
	return 0
}

// most returns the widest margin. A file that has left the list cannot be compared.
func (l *lag) most() time.Duration { return max(min(mostMargin, l.window), l.least(), leastMargin) }

func (l *lag) margin() time.Duration { return max(min(l.learned, l.most()), l.least()) }

// read takes a reading of the list.
func (l *lag) read(files playlist.Files) {
	l.foreseen = files.Foreseen
	l.window = lasting(files.All[min(backlog, len(files.All)):])
}

// missed notes that a file was not there.
func (l *lag) missed() {
	if !l.missing {
		l.before = l.learned
	}
	if l.narrowed && time.Since(l.changed) < max(l.calm, firstCalm) {
		l.calm = min(calmGrowth*max(l.calm, firstCalm), longestCalm)
	}
	l.outage = l.outage || l.missing && l.margin() >= l.most()
	l.learned = min(max(2*l.margin(), leastMargin), l.most())
	l.changed, l.narrowed, l.missing = time.Now(), false, true
}

// found notes that one was. An outage teaches nothing of how late files are.
func (l *lag) found() {
	if l.outage {
		l.learned = l.before
	}
	l.missing, l.outage = false, false
	if l.learned <= l.least() || time.Since(l.changed) < max(l.calm, firstCalm) {
		return
	}
	l.learned /= 2
	if l.learned < leastMargin {
		l.learned = 0
	}
	l.changed, l.narrowed = time.Now(), true
}

// isMissing reports whether a file may not have been stored yet. A store that keeps its names to itself answers 403, and one that refuses checks may answer 400.
func isMissing(err error) bool {
	status, _ := errors.AsType[playlist.StatusError](err)
	return status == 404 || status == 403 || status == 400
}

// check says why a file must not be asked for, or returns nil.
func (t *track) check(ctx context.Context, f playlist.File) error {
	if !t.lag.foreseen && (!t.lag.checkable || t.lag.outage) { // it may be checks that are refused, and by now players have asked
		return nil
	}
	cached, err := t.first.Check(ctx, f)
	if cached && t.lag.foreseen {
		return errUnchecked
	}
	return err
}

// tryCheck finds whether checks work, with a file that should exist.
func (t *track) tryCheck(ctx context.Context, f playlist.File) {
	cached, err := t.first.Check(ctx, f)
	t.lag.checkable = err == nil && !(cached && t.lag.foreseen) // a cache that ignores the query may still heed no-store
}

// calibrate does so with one that has just been fetched, and says why the track cannot go on without them.
func (t *track) calibrate(ctx context.Context, f playlist.File) error {
	if t.lag.foreseen {
		sleep(ctx, 2*time.Second) // a copy's age is in whole seconds
	}
	t.tryCheck(ctx, f)
	if t.lag.foreseen && !t.lag.checkable {
		return errUnchecked
	}
	return nil
}

// unchecked explains a check that has failed in a trial, when it is not yet known whether the CDN allows any.
func unchecked(err error) error {
	if status, _ := errors.AsType[playlist.StatusError](err); status == 400 || isDenied(err) {
		return fmt.Errorf("%v to a check; %w", status, errUnchecked)
	}
	return err
}
