package asis

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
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
	// After misfits files in a row with other names, the packager has changed them. Fewer may be an advert.
	misfits = 3
	// After a stall, only the latest backlog files are worth signing.
	backlog = 2
	// A list that has not grown for stalledAfter files is read from another address.
	stalledAfter = 3
)

// track follows one rendition.
type track struct {
	name string
	pair
	stream  *carrier
	log     *slog.Logger
	stop    context.CancelFunc
	inBreak atomic.Bool

	// These are its follower's own.
	measure measure
	breaks  playlist.Breaks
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
	hasParts bool // as in [playlist.Files]
	tried    bool
}

// run follows the track until the context ends.
func (t *track) run(ctx context.Context) {
	if !t.pass(ctx) {
		return
	}
	for wait, blind := pollEvery, false; sleep(ctx, wait); {
		files, err := t.list(ctx)
		read := time.Now()
		failed := err != nil
		if !failed {
			err = t.follow(ctx, files, read, blind)
		}
		blind, wait = failed, pollEvery
		if failed {
			wait = failingEvery
		} else if t.grew.Equal(read) {
			wait = max(t.measure.lull()-time.Since(read), pollEvery)
		}
		if ctx.Err() == nil && (err != nil || t.grew.Equal(read)) {
			t.note(err)
		}
	}
}

// note keeps why nothing is being signed, or nil, and logs a change.
func (t *track) note(err error) {
	if errors.Is(err, errDiffers) {
		t.stream.differed.note(err)
	} else if errors.Is(err, errUntagged) || errors.Is(err, errRetagged) || isDenied(err) && isDenied(t.problem) { // one refusal may only end a session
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
}

// news returns a list's files that follow the last. If it lacks that, it is a cache's old copy, or its packager has begun again.
func (t *track) news(all []playlist.File) []playlist.File {
	for i, f := range slices.Backward(all) {
		if t.key(f) == t.key(t.last) {
			return all[i+1:]
		}
	}
	return slices.DeleteFunc(slices.Clone(latest(all, 1)), func(f playlist.File) bool {
		return time.Since(t.seen[t.key(f)]) < stalledAfter*backlog*f.Length
	})
}

// follow hands over a list's new files, given when it was read, and whether the reading before failed. A file that is
// late moves the timetable, at the cost of the next. So each is dated by when it was probably listed, and not by when it was fetched.
func (t *track) follow(ctx context.Context, files playlist.Files, read time.Time, blind bool) (err error) {
	news, listed := t.news(files.All), read
	if expected := t.grew.Add(lasting(news)); blind && expected.Before(read) {
		listed = expected
	}
	for i, f := range news {
		if t.inBreak.Store(t.breaks.Next(f)); !t.inBreak.Load() && i >= len(news)-backlog {
			err = t.carry(ctx, f, listed.Add(-lasting(news[i+1:])), files.Parts)
		}
		t.see(f, read)
	}
	if len(news) > 0 {
		return err
	} else if quiet := stalledAfter * t.measure.length(0); time.Since(t.grew) > time.Duration(t.stalls+1)*quiet {
		t.stalls++
		t.divert()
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

// carry hands over one file, if it is one of the track's and the same for everyone.
func (t *track) carry(ctx context.Context, f playlist.File, ready time.Time, hasParts bool) error {
	pattern, err := t.patternFor(ctx, f)
	if err != nil || !fits(pattern, f.Path) {
		return err
	}
	t.measure.listed(f.Length)
	locked, extras, err := t.lock(ctx, f, pattern, t.measure.length(0)/2)
	if err != nil {
		return err
	}
	t.measure.fetched(len(locked), f.Length)
	t.propose(pattern, f, hasParts)
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.feed != nil && t.stream.maySign() {
		t.feed.AddSegment(ingest.Segment{Layers: [][]byte{locked}, Ladder: []int{t.measure.kbps}, File: extras, Ready: ready})
	}
	return nil
}

// lock fetches a file, and returns it as it is to travel.
func (t *track) lock(ctx context.Context, f playlist.File, pattern tracks.Pattern, patience time.Duration) (locked []byte, extras string, _ error) {
	v, err := t.fetch(ctx, f, pattern.Parts(), patience)
	if err != nil {
		return nil, "", err
	} else if v.Hidden { // pages of the CDN's own site can still share it
		t.stream.fault.note(errHidden)
	}
	at, err := tailAt(v.data, f.Chained, func() ([]byte, error) {
		header, _, err := t.first.Fetch(ctx, f.Header())
		return header, err
	})
	if err != nil {
		return nil, "", err
	}
	name, _ := pattern.Name(f.Path, f.Offset)
	locked, extras = tracks.File{Name: name, ETag: v.ETag, Size: len(v.data)}.Lock(v.data, at)
	if len(locked) > stream.MaxSegmentBytes || len(extras) > stream.MaxExtrasLen || strings.Contains(name, "\x00") {
		err = fmt.Errorf("a file has about %d MiB or more, or a name that is too long or odd; make the segments shorter", stream.MaxSegmentBytes>>20)
	}
	return locked, extras, err
}

// patternFor returns the one that viewers have been given, unless the files no longer fit that.
func (t *track) patternFor(ctx context.Context, f playlist.File) (tracks.Pattern, error) {
	t.mu.Lock()
	given, own := tracks.Pattern{Begins: t.taken.Begins, Ends: t.taken.Ends}, tracks.Pattern{Begins: t.offer.Begins, Ends: t.offer.Ends}
	answered := t.taken.Channel != ""
	t.mu.Unlock()
	if answered && fits(given, f.Path) {
		own = given
	}
	t.recent = append(latest(t.recent, misfits-1), f)
	if t.strange++; fits(own, f.Path) {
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
	t.offer = ingest.Track{Name: t.name, Begins: p.Begins, Ends: p.Ends, SegmentMs: length.Milliseconds(), Kbps: t.measure.kbps, Newest: newest.Path}
	t.hasParts = hasParts
}
