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
	// Before anything is shared, the latest trialFiles are compared. A watermark that has two versions of each passes once in 256.
	trialFiles = 8
	// After misfits files in a row with other names, the packager has changed them. Fewer may be an advert.
	misfits = 3
	// After a stall, only the latest backlog files are worth signing.
	backlog = 2
	// A list that has not grown for stalledAfter files is read from another address.
	stalledAfter = 3
)

var (
	errTooFew   = errors.New("it does not list two files yet, outside a break")
	errFinished = errors.New("it has ended, and only a live stream can be shared")
	errNameless = errors.New("its files' paths do not tell them apart, from each other or from another rendition's; have the packager number them, and name the rendition")
	errNoRanges = errors.New("its server ignores requests for a range of bytes, without which nothing can be saved; turn those on, and any compression of video off")
	errRenamed  = errors.New("each viewer is given other names for its files, as with a session's number in them, so no two would ask for the same")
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
	for wait := time.Duration(0); sleep(ctx, wait); {
		files, err := t.list(ctx)
		if err == nil && t.grew.IsZero() {
			err = t.try(ctx, files)
		} else if err == nil {
			err = t.follow(ctx, files)
		}
		wait = max(t.measure.length(0)/2-time.Since(t.grew), pollEvery)
		if errors.Is(err, errDiffers) && t.grew.IsZero() || err == errNoRanges { // each trial fetches several files
			wait = differsFor / 2
		} else if err != nil {
			wait = failingEvery
		}
		if ctx.Err() == nil && (err != nil || time.Since(t.grew) < pollEvery) {
			t.note(err)
		}
	}
}

// note keeps why nothing is being signed, or nil, and logs a change.
func (t *track) note(err error) {
	if errors.Is(err, errDiffers) {
		t.stream.differ(err)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	switch was := t.problem; {
	case errors.Is(err, errDiffers):
	case err != nil && (was == nil || was.Error() != err.Error()):
		t.log.Warn("this rendition is left to the CDN for now", "why", explain(err))
	case err == nil && was != nil:
		t.log.Info("this rendition can be followed again")
	}
	t.problem, t.tried = err, true
	t.stream.renew()
}

// explain adds what to do about a refusal.
func explain(err error) error {
	if status, is := errors.AsType[playlist.StatusError](err); is && (status == 401 || status == 403 || status == 410) {
		return fmt.Errorf("%w; give an address whose token lasts for the whole broadcast, and may be used twice at once", err)
	}
	return err
}

// try learns the track's names, length and rate from what is already listed, and finds whether that is the same for two viewers.
func (t *track) try(ctx context.Context, files playlist.Files) error {
	usual := slices.DeleteFunc(slices.Clone(latest(files.All, lengthFiles)), func(f playlist.File) bool { return f.InBreak })
	if files.Ended {
		return errFinished
	} else if len(usual) < 2 {
		return errTooFew
	}
	pattern, shared, err := t.learn(ctx, latest(usual, trialFiles))
	if err != nil {
		return err
	}
	t.measure = measure{}
	for _, f := range usual {
		t.measure.listed(f.Length)
	}
	for _, f := range shared {
		data, failure := t.fetch(ctx, f, pattern.Parts(), 0)
		if err = failure; errors.Is(err, errDiffers) {
			return err
		} else if err == nil { // the oldest may have gone, and the newest may not have come
			t.measure.fetched(len(data), f.Length)
		}
	}
	if t.measure.kbps == 0 {
		return err
	} else if ranged, err := t.first.HasRanges(ctx, shared[len(shared)-2]); err == nil && !ranged {
		return errNoRanges
	}
	for _, f := range files.All {
		t.breaks.Next(f)
		t.see(f)
	}
	t.propose(pattern, shared[len(shared)-1], files.Parts)
	return nil
}

// learn returns the pattern of some files, and those of them that it is made from: the latest that a second viewer has too, from one folder.
func (t *track) learn(ctx context.Context, files []playlist.File) (tracks.Pattern, []playlist.File, error) {
	t.learned, t.parts = time.Now(), 1
	if t.key(files[0]) == t.key(files[1]) { // its folders are numbered
		t.parts = 2
	}
	theirs, err := t.second.files(ctx)
	if err != nil {
		return tracks.Pattern{}, nil, fmt.Errorf("it cannot be read as a second viewer: %w", err)
	}
	files = slices.DeleteFunc(slices.Clone(files), func(f playlist.File) bool {
		return !slices.ContainsFunc(theirs.All, func(other playlist.File) bool { return t.key(other) == t.key(f) })
	})
	if len(files) == 0 {
		return tracks.Pattern{}, nil, errRenamed
	}
	var paths []string
	newest := files[len(files)-1]
	files = slices.DeleteFunc(files, func(f playlist.File) bool { return kindOf(f.Path) != kindOf(newest.Path) })
	for i, f := range files {
		if paths = append(paths, f.Path); i > 0 && t.key(f) == t.key(files[i-1]) {
			return tracks.Pattern{}, nil, errNameless
		}
	}
	others, err := t.stream.others(ctx, t.name)
	pattern, found := learn(paths, others)
	t.rivals = len(others)
	switch {
	case err != nil:
	case len(files) < 2:
		err = errTooFew
	case !found:
		err = errNameless
	case !slices.ContainsFunc(theirs.All, func(f playlist.File) bool { return fits(pattern, f.Path) }):
		err = errRenamed
	}
	return pattern, files, err
}

// kindOf returns what a path has in common with the next of its track: its folder, but for any numbers in that.
func kindOf(file string) string {
	return strings.Map(func(r rune) rune {
		if strings.ContainsRune(digits, r) {
			return -1
		}
		return r
	}, path.Dir(file))
}

// key tells a file from the others in its list, whatever tokens it has at each reading.
func (t *track) key(f playlist.File) string {
	return fmt.Sprint(tracks.LastParts(f.Path, t.parts), "@", f.Offset)
}

// see notes that a file has been listed.
func (t *track) see(f playlist.File) {
	t.last, t.grew, t.stalls = f, time.Now(), 0
	for name, at := range t.seen {
		if time.Since(at) > stalledAfter*backlog*f.Length {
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

// follow hands over a list's new files.
func (t *track) follow(ctx context.Context, files playlist.Files) (err error) {
	news := t.news(files.All)
	for i, f := range news {
		if t.inBreak.Store(t.breaks.Next(f)); !t.inBreak.Load() && i >= len(news)-backlog {
			err = t.carry(ctx, f, files.Parts)
		}
		t.see(f)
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

// carry hands over one file, if it is one of the track's and the same for everyone.
func (t *track) carry(ctx context.Context, f playlist.File, hasParts bool) error {
	pattern, err := t.patternFor(ctx, f)
	name, fits := pattern.Name(f.Path, f.Offset)
	if err != nil || !fits {
		return err
	}
	t.measure.listed(f.Length)
	data, err := t.fetch(ctx, f, pattern.Parts(), t.measure.length(0)/2)
	if err != nil {
		return err
	} else if len(data) > stream.MaxSegmentBytes || len(name) > stream.MaxExtrasLen {
		return fmt.Errorf("a file has over %d MiB, or a name of over %d bytes; make the segments shorter", stream.MaxSegmentBytes>>20, stream.MaxExtrasLen)
	}
	t.measure.fetched(len(data), f.Length)
	t.propose(pattern, f, hasParts)
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.feed != nil && t.stream.maySign() {
		t.feed.AddSegment(ingest.Segment{Layers: [][]byte{data}, Ladder: []int{t.measure.kbps}, File: name})
	}
	return nil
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
