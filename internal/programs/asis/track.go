package asis

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/ledger/ingest"
	"layermesh/internal/network/tracks"
	"layermesh/internal/video/playlist"
)

const (
	// pollEvery is how often a list is read once its next file is near. Any lag comes out of the time that the file has to spread.
	pollEvery = 100 * time.Millisecond
	// failingEvery is how often one that cannot be read is.
	failingEvery = 500 * time.Millisecond
	// A list that is overdue is read after each further 1/overdueShare of that time, and at least every slowestPoll.
	overdueShare, slowestPoll = 8, 2 * time.Second
	// probeEvery is how often a viewer's ranges are tried again, since a CDN's set-up can change.
	probeEvery = 30 * time.Second
	// After misfits files in a row with other names, the packager has changed them. Fewer may be an advert.
	misfits = 3
	// longestNewest is enough of a path for any pattern, and keeps an offer short.
	longestNewest = 2 * ingest.LongestText
	// After a stall, only the latest backlog files are worth signing.
	backlog = 2
	// A list that has not grown for stalledAfter files has stopped.
	stalledAfter = 3
)

// track follows one rendition.
type track struct {
	name          string
	first, second reader
	stream        *carrier
	log           *slog.Logger
	stop          context.CancelFunc
	budget        *budget
	unsigned      atomic.Int64 // bytes that it has fetched and not handed over, of which the origin has not been told
	breakEnds     atomic.Int64 // until when, in Unix ms, a lack of files is put down to a break

	// These are its follower's own.
	measure measure
	breaks  playlist.Breaks
	lag     lag
	doubt   doubt
	queue   []waiting
	probed  time.Time
	listed  []playlist.File      // at the latest reading
	last    playlist.File        // that was listed
	seen    map[string]time.Time // when each of the latest was
	grew    time.Time
	stalls  int
	recent  []playlist.File // the latest that were not in a break
	strange int             // how many of those in a row do not fit the pattern
	parts   int             // of a path, by which its files are told apart
	rivals  int             // how many other listings had files when the pattern was learned
	learned time.Time

	mu       sync.Mutex
	offer    ingest.Track // with no name until the track has passed its trial
	taken    ingest.Track // the origin's answer
	feed     *ingest.Feed
	problem  error
	troubled time.Time // when that began or ended
	hasParts bool      // as in [playlist.Files]
	tried    bool
	failing  time.Time // since when its list has been
	lost     time.Time // when that had last gone on for [lostAfter]
	handed   []handed
}

// waiting is a file that has been listed, and may not be asked for yet.
type waiting struct {
	playlist.File
	listed   time.Time
	hasParts bool
	overruns bool // it may be of a break that has run over
}

// run follows the track until the context ends.
func (t *track) run(ctx context.Context) {
	ctx = t.budget.Context(ctx)
	if !t.pass(ctx) {
		return
	}
	defer t.condemn()
	looked := time.Now() // when the list was last read
	for wait, blind := pollEvery, false; sleep(ctx, wait); {
		files, err := t.first.files(ctx)
		read := time.Now()
		failed := err != nil
		if !failed {
			err = t.follow(files, read, blind)
		}
		t.noteList(failed || t.stalls > 0)
		if err != nil && ctx.Err() == nil {
			t.note(err)
		}
		t.drain(ctx)
		t.unsigned.Add(t.budget.Bytes.Swap(0))
		blind, wait = failed, t.pause(read, looked, failed)
		if !failed {
			looked = read
		}
	}
}

// pause returns how long to wait after a reading of the list. A new file may have been there since the one before, and the
// next must not be found late as well.
func (t *track) pause(read, before time.Time, failed bool) time.Duration {
	overdue := time.Since(t.grew) - t.measure.length(0)
	wait := min(max(overdue/overdueShare, pollEvery), slowestPoll)
	if failed {
		wait = max(wait, failingEvery)
	} else if t.grew.Equal(read) {
		wait = max(t.measure.lull()-time.Since(before), pollEvery)
	}
	if len(t.queue) > 0 {
		wait = min(wait, time.Until(t.queue[0].listed.Add(t.lag.margin())))
	}
	return wait
}

// spoilers are the faults that are the CDN's own, and that an operator is told of while a track is being shared.
var spoilers = []error{errUntagged, errRetagged, errUnproved, errUnchecked, errNoRanges, errRangeTag, errRangeBytes, errGrows}

func isAny(err error, kinds []error) bool {
	return slices.ContainsFunc(kinds, func(kind error) bool { return errors.Is(err, kind) })
}

// note keeps why nothing is being signed, or nil, and logs a change.
func (t *track) note(err error) {
	if errors.Is(err, errDiffers) {
		t.stream.differ(err)
	} else if isAny(err, spoilers) || isDenied(err) && isDenied(t.problem) { // one refusal may only end a session
		t.stream.fault.note(fmt.Errorf("an encoder is leaving files to the CDN: %w", err))
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	switch was := t.problem; {
	case errors.Is(err, errDiffers):
	case err != nil && (was == nil || was.Error() != err.Error()):
		t.log.Warn("this rendition is left to the CDN for now", "why", explain(err))
	case err == nil && was != nil && !errors.Is(was, errDiffers):
		t.log.Info("this rendition can be followed again")
	}
	if (t.problem == nil) != (err == nil) {
		t.troubled = time.Now()
	}
	t.problem, t.tried = err, true
	t.stream.renew()
}

func isDenied(err error) bool {
	status, _ := errors.AsType[playlist.StatusError](err)
	return status == 401 || status == 403 || status == 410
}

// explain adds what to do about a refusal.
func explain(err error) error {
	if isDenied(err) {
		return fmt.Errorf("%w; give an address whose token lasts for the whole broadcast, and may be used twice at once", err)
	}
	return err
}

// key tells a file from the others in its list, whatever tokens it has at each reading.
func (t *track) key(f playlist.File) string {
	return fmt.Sprint(tracks.LastParts(f.Path, t.parts), "@", f.Offset)
}

// see notes that a file has been listed.
func (t *track) see(f playlist.File, at time.Time) {
	t.last, t.grew, t.stalls = f, at, 0
	for name, was := range t.seen {
		if at.Sub(was) > stalledAfter*backlog*f.Length {
			delete(t.seen, name)
		}
	}
	t.seen[t.key(f)] = t.grew
	t.stream.newest.Store(t.name, f.Path)
}

// news returns a list's files that follow the last. If it lacks that, it is a cache's old copy, or its packager has begun again.
func (t *track) news(all []playlist.File) []playlist.File {
	if i := t.find(all, t.last); i >= 0 {
		return all[i+1:]
	}
	return slices.DeleteFunc(slices.Clone(latest(all, 1)), func(f playlist.File) bool {
		return time.Since(t.seen[t.key(f)]) < stalledAfter*backlog*f.Length
	})
}

// follow queues a list's new files, given when it was read, and whether the reading before failed. A file that is
// late moves the timetable, at the cost of the next. So each is dated by when it was probably listed, and not by when it was fetched.
func (t *track) follow(files playlist.Files, read time.Time, blind bool) error {
	t.listed = files.All
	t.lag.read(files)
	t.resolve(files.All)
	news, listed := t.news(files.All), read
	if expected := t.grew.Add(lasting(news)); blind && expected.Before(read) {
		listed = expected
	}
	for i, f := range news {
		if t.breaks.Next(f) {
			t.excuse(f)
		} else {
			over, open := t.breaks.Overrun()
			t.queue = append(t.queue, waiting{f, listed.Add(-lasting(news[i+1:])), files.Parts, open && over <= overrunFiles*f.Length})
		}
		t.see(f, read)
	}
	if len(news) > 0 {
		return nil
	} else if quiet := stalledAfter * t.measure.length(0); time.Since(t.grew) > time.Duration(t.stalls+1)*quiet {
		t.stalls++
		t.first.stale, t.second.stale = true, true
		return errors.New("its list has stopped growing; see the packager")
	}
	return nil
}

func lasting(files []playlist.File) (sum time.Duration) {
	for _, f := range files {
		sum += f.Length
	}
	return sum
}

// excuse notes a file of a break. The next that can be signed must still be listed and fetched, and its swarm must then be seen to have it.
func (t *track) excuse(f playlist.File) {
	t.breakEnds.Store(time.Now().Add(2*max(f.Length, t.measure.length(0)) + t.lag.margin() + offerEvery).UnixMilli())
	t.stream.renew()
}

// drain carries the files that have waited long enough. What becomes of each is noted by itself, so that none hides another's difference.
func (t *track) drain(ctx context.Context) {
	isRipe := func(i int) bool { return i < len(t.queue) && time.Since(t.queue[i].listed) >= t.lag.margin() }
	for most := len(t.queue); most > 0 && isRipe(0); most-- {
		w, isStale := t.queue[0], isRipe(backlog)
		t.queue = t.queue[1:]
		var err error
		if !isStale && !t.doubt.isOpen() {
			err = t.carry(ctx, w)
		}
		if errors.Is(err, errDiffers) && w.overruns {
			t.suspect()
		}
		if t.doubt.isOpen() {
			t.doubt.files, err = append(t.doubt.files, w.File), errOverrun
			t.excuse(w.File)
		}
		if !isStale && ctx.Err() == nil || errors.Is(err, errDiffers) {
			t.note(err)
		}
	}
}

// carry hands over one file, if it is one of the track's and the same for everyone.
func (t *track) carry(ctx context.Context, w waiting) error {
	ready := w.listed.Add(t.lag.margin())
	pattern, err := t.patternFor(ctx, w.File)
	if err != nil || !t.takes(pattern, w.Path) {
		return err
	}
	t.measure.listed(w.Length)
	var l locked
	err = t.check(ctx, w.File)
	if err == nil {
		l, err = t.lock(ctx, w.File, pattern, t.measure.length(0)/2)
	}
	if isMissing(err) && !(isDenied(err) && errors.Is(err, errSecond)) { // the first was given it
		t.lag.missed()
	}
	if err != nil {
		return err
	}
	if t.lag.outage {
		t.tryCheck(ctx, w.File)
	}
	t.lag.found()
	t.measure.fetched(len(l.sealed), w.Length)
	t.propose(pattern, w.File, w.hasParts)
	t.mu.Lock()
	if t.feed != nil && t.stream.maySign() {
		t.feed.AddSegment(ingest.Segment{Layers: [][]byte{l.sealed}, Ladder: []int{t.measure.kbps}, File: l.extras, Ready: ready})
		t.hand(l)
	}
	t.mu.Unlock()
	if time.Since(t.probed) > probeEvery {
		t.probed = time.Now()
		t.stream.tasks.Go(func() { // the next file must not wait
			if err := t.probe(ctx, w.File, l); isAny(err, spoilers) {
				t.stream.fault.note(err)
			}
		})
	}
	return nil
}

// locked is a file that is ready to travel.
type locked struct {
	version
	tailAt int
	sealed []byte
	extras string
}

// lock fetches a file, and returns it as it is to travel.
func (t *track) lock(ctx context.Context, f playlist.File, pattern tracks.Pattern, patience time.Duration) (l locked, err error) {
	l.version, err = t.fetch(ctx, f, pattern.Parts(), patience)
	if errors.Is(err, errDiffers) && !errors.Is(t.problem, errDiffers) {
		t.log.Warn(errDiffers.Error(), "file", path.Base(f.Path))
	}
	if err != nil {
		return l, err
	} else if l.Hidden { // pages of the CDN's own site can still share it
		t.stream.fault.note(errHidden)
	}
	l.tailAt, err = tailAt(l.data, f.Chained, func() ([]byte, error) {
		header, _, err := t.first.Fetch(ctx, f.Header())
		return header, err
	})
	if err != nil {
		return l, err
	}
	name, _ := pattern.Name(f.Path, f.Offset)
	l.sealed, l.extras = tracks.File{Name: name, ETag: l.ETag, Size: len(l.data)}.Lock(l.data, l.tailAt)
	if len(l.sealed) > stream.MaxSegmentBytes || len(l.extras) > stream.MaxExtrasLen || strings.Contains(name, "\x00") {
		err = fmt.Errorf("a file has about %d MiB or more, or a name that is too long or odd; make the segments shorter", stream.MaxSegmentBytes>>20)
	}
	return l, err
}

// takes reports whether a file fits a pattern, and may be published under the name that this gives it.
func (t *track) takes(pattern tracks.Pattern, file string) bool {
	return fits(pattern, file) && t.stream.secrets.allow(pattern, file)
}

// patternFor returns the one that viewers have been given, unless the files no longer fit that.
func (t *track) patternFor(ctx context.Context, f playlist.File) (tracks.Pattern, error) {
	t.mu.Lock()
	given, own := tracks.Pattern{Begins: t.taken.Begins, Ends: t.taken.Ends}, tracks.Pattern{Begins: t.offer.Begins, Ends: t.offer.Ends}
	answered := t.taken.Channel != ""
	t.mu.Unlock()
	if answered && t.takes(given, f.Path) {
		own = given
	}
	t.recent = append(latest(t.recent, misfits-1), f)
	if t.strange++; t.takes(own, f.Path) {
		t.strange = 0
	}
	if t.strange >= misfits {
		pattern, _, err := t.learn(ctx, t.recent)
		return pattern, err
	}
	if len(t.recent) == misfits && time.Since(t.learned) > surveyEvery && t.rivals != t.stream.first.count()-1 { // they may be mistaken for another's
		if pattern, _, err := t.learn(ctx, t.recent); err == nil {
			return pattern, nil
		}
	}
	return own, nil
}

// propose updates what the origin is offered.
func (t *track) propose(p tracks.Pattern, newest playlist.File, hasParts bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	length := t.measure.length(time.Duration(t.taken.SegmentMs) * time.Millisecond)
	t.offer = ingest.Track{Name: t.name, Begins: p.Begins, Ends: p.Ends, SegmentMs: length.Milliseconds(), Kbps: t.measure.kbps}
	t.offer.Newest = newest.Path[max(len(newest.Path)-longestNewest, 0):]
	t.hasParts = hasParts
}
