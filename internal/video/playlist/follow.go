package playlist

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"
)

const (
	// fromEnd is how many segments from its end a live list is joined, as RFC 8216 has it.
	fromEnd = 3
	// retryPause is the wait after a failure, and the longest between two readings of a list that has nothing new.
	retryPause = 500 * time.Millisecond
	// A segment is left out after so many tries. One of a finished list does not expire, so a server that is failing has more.
	tries, cutTries, finishedTries = 4, 16, 60
	// A live one is also waited for until it is so many halves of a segment old, which is about all that a broadcast has in hand.
	// A short segment counts as leastStride, since a CDN takes no less time to find it.
	goneHalves, failingHalves, leastStride = 3, 5, 1500 * time.Millisecond
	// After so many segments in a row that seem cut short, that is taken to be their packager's way.
	mostRagged = 3
	// Two encoders know that they share a clock if they are under clockDigests segments apart.
	clockDigests = 8
)

// Follower reads a track's segments. It keeps its place through any failure and any change of address, so it never returns one twice.
// A copy of one goes on from the same place, if the first is then dropped.
type Follower struct {
	Warn func(error) // if set, is told of what is left out, and of the first of a run of failures

	ladder  *Ladder
	track   Track
	route   route
	index   int // of that, among the track's
	topRate int // of the routes that it has taken
	search  search
	fetcher

	list     list
	next     int64
	last     entry // the one before the next, unless none has been had
	broken   bool
	seam     seam
	failure  error // of the last reading
	faults   int   // readings in a row that have failed
	warned   string
	miss     miss
	ragged   int // segments in a row that were given though cut short
	unproved int // see [mostRepeats]
	told     map[dateRange]bool
	starts   map[string]rangeStart // by their IDs
	had      history
	joined   int64         // the number at which this list was taken up
	wasLive  bool          // then, or since
	read     time.Time     // when it was last read
	grew     time.Time     // when it last had something new,
	burst    time.Duration // and how much
	gave     time.Time     // when a segment was last returned
	clock    []string
	vigil    vigil
	away     time.Duration // the longest between two readings, since the last [Follower.Resume]
	skipped  bool          // by that
	doubt    doubt
}

// miss is a run of failures to get the next segment.
type miss struct {
	err    error
	all    int
	count  int   // of those that were its own fault
	later  int64 // the number of a later one that has been had, if hasOne
	hasOne bool
}

// Next waits for the next segment. It fails only with the context, with [io.EOF] if the list has ended and all of it has been had,
// or with a [Refusal] before it has begun. It may be called after any of them, and goes on if the list has grown or been replaced.
func (f *Follower) Next(ctx context.Context) (Segment, error) {
	for ctx.Err() == nil {
		if !f.list.has(f.next) || f.miss.err != nil {
			f.reload(ctx)
		}
		if IsRefusal(f.failure) && !f.hasBegun() {
			return Segment{}, f.failure
		}
		f.steer(ctx)
		f.complain(ctx)
		if f.list.has(f.next) {
			s, outcome := f.try(ctx)
			if outcome == given {
				return s, nil
			}
			if outcome == passed {
				continue
			}
		} else if f.list.ended {
			return Segment{}, io.EOF
		}
		sleep(ctx, f.pause())
	}
	return Segment{}, ctx.Err()
}

func (f *Follower) hasBegun() bool { return len(f.list.entries) > 0 }

// isOver reports whether the list has ended, and all of it has been had.
func (f *Follower) isOver() bool { return f.list.ended && !f.list.has(f.next) }

func (f *Follower) isOnDisk() bool { return f.route.address.Scheme == "file" }

func (f *Follower) pause() time.Duration { return min(retryPause, max(f.list.target/4, retryPause/5)) }

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}

func (f *Follower) warn(err error) {
	if f.Warn != nil {
		f.Warn(err)
	}
}

// complain says why nothing is coming, once for each cause. A failure that the next try or another route mends is not worth a word.
func (f *Follower) complain(ctx context.Context) {
	var why error
	switch {
	case ctx.Err() != nil, f.isOver():
	case f.faults > switchAfter:
		why = fmt.Errorf("the playlist cannot be read: %w", f.failure)
	case f.miss.all > tries && !f.hasLater() && f.age() > f.patience():
		why = fmt.Errorf("its segments cannot be fetched, and are waited for: %w", f.miss.err)
	case f.failure == nil && f.miss.err == nil:
		f.warned = ""
	}
	if why != nil && (f.warned == "" || IsRefusal(why) && f.warned != why.Error()) {
		f.warned = why.Error()
		f.warn(why)
	}
}

// outcome is that of a try for the next segment.
type outcome int

const (
	failed outcome = iota
	given
	passed // it has been left out, or had been given before
)

func (f *Follower) try(ctx context.Context) (Segment, outcome) {
	e := f.list.at(f.next)
	isBreak := f.broken || f.last != entry{} && e.period != f.last.period
	if isBreak { // a packager that has started again may use the same names
		f.small = nil
	}
	header, data, err := f.obtain(ctx, e)
	if err == nil && f.repeats(data) {
		f.pass(e)
		f.broken = isBreak
		return Segment{}, passed
	}
	if err == nil {
		f.ragged = 0
	}
	if err == nil || err == errCut && f.ragged >= mostRagged {
		return f.give(e, header, data, isBreak), given
	}
	if ctx.Err() != nil || !f.givesUp(ctx, err) {
		return Segment{}, failed
	}
	number := f.next - f.list.shift
	if err == errCut {
		f.ragged++
		f.warn(fmt.Errorf("segment %d is cut short, so its end may be missing", number))
		return f.give(e, header, data, isBreak), given
	}
	f.warn(fmt.Errorf("segment %d is left out: %w", number, err))
	f.pass(e)
	f.broken, f.seam.lost = true, f.seam.lost+e.length
	return Segment{}, passed
}

// givesUp takes a failure to get the next segment, and reports whether to go on without it.
func (f *Follower) givesUp(ctx context.Context, err error) bool {
	m := &f.miss
	m.err = err
	m.all++
	switch {
	case err == errGap, IsRefusal(err):
		return !f.divert(ctx, failing)
	case f.isOnDisk():
		return m.all >= tries
	case errors.Is(err, errHeld):
		return false
	case f.failure != nil: // the whole server is away, and is waited for
		m.count, m.hasOne = 0, false
		return false
	}
	m.count++
	if f.list.ended {
		return m.count >= finishedTriesFor(err)
	}
	if !f.hasLater() && m.count >= switchAfter {
		f.findLater(ctx)
	}
	return f.hasLater() && m.count >= tries && f.age() >= f.patience()
}

func isGone(err error) bool {
	return errors.Is(err, StatusError(http.StatusNotFound)) || errors.Is(err, StatusError(http.StatusGone))
}

func finishedTriesFor(err error) int {
	switch {
	case isGone(err):
		return tries
	case err == errCut:
		return cutTries
	}
	return finishedTries
}

// age returns for how long the next segment has been made.
func (f *Follower) age() time.Duration { return time.Since(f.grew) + f.list.from(f.next+1) }

func (f *Follower) patience() time.Duration {
	if isGone(f.miss.err) {
		return max(f.stride, leastStride) * goneHalves / 2
	}
	return max(f.stride, leastStride) * failingHalves / 2
}

// hasLater reports whether a segment after the next is known to be there. Until one is, nothing is gained by leaving the next out:
// its packager may be late, or its server or that of its key away.
func (f *Follower) hasLater() bool { return f.miss.hasOne && f.miss.later > f.next }

func (f *Follower) findLater(ctx context.Context) {
	for back := int64(1); f.list.end()-back > f.next; back *= 2 {
		number := f.list.end() - back
		if _, data, _ := f.obtain(ctx, f.list.at(number)); data != nil {
			f.miss.later, f.miss.hasOne, f.miss.count = number, true, 0 // the next may have come back with it
			return
		}
	}
}

// pass moves on from an entry.
func (f *Follower) pass(e entry) {
	if e.cue != "" {
		f.ladder.report(fmt.Sprintf("the playlist's %s at segment %d is not carried; have its packager mark breaks with EXT-X-DATERANGE, or in the segments", e.cue, f.next-f.list.shift))
	}
	f.next++
	f.last, f.broken, f.gave = e, false, time.Now()
	f.miss = miss{later: f.miss.later, hasOne: f.miss.hasOne}
}

func (f *Follower) give(e entry, header, data []byte, isBreak bool) Segment {
	s := Segment{
		Number: f.next, Period: e.period, Length: e.length, Longest: max(e.length, f.list.target),
		Header: header, Data: data, Break: isBreak, Live: !f.list.ended, Events: f.events(e), Placement: e.placement,
	}
	sum := sha256.Sum256(data)
	if f.ragged == 0 || f.ragged >= mostRagged { // or else the whole of it would seem to be another
		f.had.add(e.label(f.next), sum)
	}
	f.wasMedia, _ = inspect(data)
	f.ladder.began(f.vigil.start)
	f.pass(e)
	f.date(&s, sum)
	f.seam.close(&s, e.date, e.hasDate)
	return s
}

// date gives a segment that has just been fetched its time and, if it is live, its clock.
func (f *Follower) date(s *Segment, sum digest) {
	if !f.wasLive {
		s.Into = f.list.length() - f.list.from(s.Number)
		return
	}
	if s.Break {
		f.clock = nil
	}
	f.clock = append(latest(f.clock, clockDigests-1), fmt.Sprintf("%.6x", sum))
	s.Made = f.grew.Add(-f.list.from(f.next))
	s.Burst = f.burst
	s.Clock = strings.Join(f.clock, ",")
}
