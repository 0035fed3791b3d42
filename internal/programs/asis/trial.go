package asis

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"layermesh/internal/network/tracks"
	"layermesh/internal/video/playlist"
)

// Before anything is shared, the latest trialFiles are compared. A watermark that has two versions of each passes once in 256.
const trialFiles = 8

// A trial that fails is repeated ever later, up to longestRest.
const longestRest = 30 * time.Second

var (
	errTooFew     = errors.New("it does not list two files yet, outside a break")
	errFinished   = errors.New("it has ended, and only a live stream can be shared")
	errNameless   = errors.New("its files' paths do not tell them apart, from each other or from another rendition's; have the packager number them, and name the rendition")
	errNoRanges   = errors.New("its server ignores requests for a range of bytes, or refuses them, without which nothing can be saved; turn those on, and any compression of video off")
	errRangeTag   = errors.New("its server gives a range another ETag than the whole file, so viewers would take it for a watermark; turn any compression of video off")
	errRangeBytes = errors.New("its server gives a range other bytes than the whole file has; have it answer both from one copy")
	errGrows      = errors.New("its segments are ranges of one file, whose ETag changes as it grows, so a viewer cannot tell that they are its own; have the packager write a file for each")
	errRenamed    = errors.New("each viewer is given other names for its files, as with a session's number in them, so no two would ask for the same")
)

// pass repeats a track's trial, and reports whether it has passed before the context ended.
func (t *track) pass(ctx context.Context) bool {
	for rest := failingEvery; ; {
		files, err := t.first.files(ctx)
		isLive := err == nil && !files.Ended
		t.noteList(err != nil)
		if err == nil {
			err = t.try(ctx, files)
		}
		t.unsigned.Add(t.budget.Bytes.Swap(0))
		if ctx.Err() != nil && !errors.Is(err, errDiffers) {
			return false
		}
		t.note(err)
		if err == nil {
			return true
		}
		if !isLive || err == errTooFew && len(files.All) <= trialFiles { // it has cost one request, and the stream may be about to begin
			rest = min(rest, slowestPoll)
		}
		sleep(ctx, rest)
		rest = min(max(2*rest, t.measure.length(0)), longestRest)
	}
}

// try learns the track's names, length and rate from what is already listed, and finds whether that is the same for two viewers.
func (t *track) try(ctx context.Context, files playlist.Files) error {
	usual := slices.DeleteFunc(slices.Clone(latest(files.All, lengthFiles)), func(f playlist.File) bool { return f.InBreak })
	if files.Ended {
		return errFinished
	} else if len(usual) < 2 {
		return errTooFew
	}
	t.listed = files.All
	t.lag.read(files)
	pattern, shared, err := t.learn(ctx, latest(usual, trialFiles+1))
	if err != nil {
		return err
	}
	t.measure = measure{}
	for _, f := range usual {
		t.measure.listed(f.Length)
	}
	t.tryCheck(ctx, shared[0])
	f, l, err := t.sample(ctx, shared, pattern)
	if err != nil {
		return err
	}
	if err := t.tryRequests(ctx, f, l); err != nil {
		return err
	}
	if files, err = t.first.files(ctx); err != nil { // the first file that is signed sets the timetable, so that must not be one that has waited for the trial
		return err
	}
	for _, f := range files.All {
		t.breaks.Next(f)
		t.see(f, time.Now())
	}
	t.propose(pattern, shared[len(shared)-1], files.Parts)
	return nil
}

// sample compares some files, from the latest that must have been stored by now, and returns the first that can be shared.
// After a trial that has failed, one bad file is enough to fail the next.
func (t *track) sample(ctx context.Context, files []playlist.File, pattern tracks.Pattern) (good playlist.File, sample locked, err error) {
	err = errTooFew
	for _, f := range slices.Backward(files) {
		later := t.listed[t.find(t.listed, f)+1:]
		if len(later) == 0 || lasting(later) < t.lag.margin() {
			continue
		}
		var l locked
		l, err = t.tryFile(ctx, f, pattern)
		switch {
		case errors.Is(err, errDiffers), err == errOverrun:
			return f, l, err
		case sample.data != nil:
		case err == nil:
			good, sample = f, l
		case isMissing(err) && !errors.Is(err, errSecond) && t.lag.margin() < t.lag.most()/2:
			t.lag.missed()
		case t.problem != nil && t.problem != errTooFew:
			return f, l, err
		}
	}
	if sample.data != nil { // the oldest may have gone
		err = nil
	}
	return good, sample, err
}

// tryFile compares one, and measures it.
func (t *track) tryFile(ctx context.Context, f playlist.File, pattern tracks.Pattern) (locked, error) {
	if err := t.check(ctx, f); err != nil && t.lag.foreseen {
		return locked{}, unchecked(err)
	} else if err != nil {
		return locked{}, err
	}
	l, err := t.lock(ctx, f, pattern, 0)
	if errors.Is(err, errDiffers) && t.mayOverrun(f) {
		return l, errOverrun
	} else if err == nil {
		t.measure.fetched(len(l.sealed), f.Length)
	}
	return l, err
}

// mayOverrun reports whether a listed file follows a break whose end has not been marked.
func (t *track) mayOverrun(f playlist.File) bool {
	var breaks playlist.Breaks
	for _, earlier := range t.listed[:t.find(t.listed, f)+1] {
		breaks.Next(earlier)
	}
	_, open := breaks.Overrun()
	return open
}

// tryRequests makes the other requests that sharing needs. If a file is a range of one that is growing, it asks again when that has grown.
func (t *track) tryRequests(ctx context.Context, f playlist.File, l locked) error {
	if err := t.probe(ctx, f, l); err != nil {
		return err
	}
	if f.Offset != tracks.Whole && sleep(ctx, f.Length*3/2) {
		if err := t.probe(ctx, f, l); err != nil {
			return err
		}
	}
	t.probed = time.Now()
	return t.calibrate(ctx, f)
}

// probe asks for a file's tail as each viewer, in both of the ways that players do. The answers must make the file's key.
func (t *track) probe(ctx context.Context, f playlist.File, l locked) error {
	tail := l.data[l.tailAt:]
	for i, r := range []*reader{&t.first, &t.second} {
		data, tag, err := r.Tail(ctx, []playlist.File{f, l.theirs}[i], int64(len(l.data)), int64(len(tail)), i == 0)
		status, refused := errors.AsType[playlist.StatusError](err)
		switch {
		case refused:
			return fmt.Errorf("%v to a range: %w", status, errNoRanges)
		case errors.Is(err, playlist.ErrNoRange):
			return errNoRanges
		case err != nil:
			return err
		case tag.ETag != l.ETag && f.Offset != tracks.Whole:
			return errGrows
		case tag.ETag != l.ETag:
			return errRangeTag
		case !bytes.Equal(data, tail):
			return errRangeBytes
		case tag.Hidden:
			t.stream.fault.note(errHidden)
		}
	}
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
		return tracks.Pattern{}, nil, asSecond(err)
	}
	files = slices.DeleteFunc(slices.Clone(files), func(f playlist.File) bool {
		return t.find(theirs.All, f) < 0
	})
	if len(files) == 0 {
		return tracks.Pattern{}, nil, errRenamed
	}
	var paths []string
	files = likeNewest(files)
	for i, f := range files {
		if paths = append(paths, f.Path); i > 0 && t.key(f) == t.key(files[i-1]) {
			return tracks.Pattern{}, nil, errNameless
		}
	}
	others, err := t.stream.others(ctx, t.first.packager)
	all, _ := t.first.open(ctx, surveyEvery)
	twins := t.stream.twins(all, t.first.packager, paths[len(paths)-1])
	pattern, found := learn(paths, slices.Concat(others, twins))
	t.rivals = len(others)
	switch {
	case err != nil:
	case len(files) < 2:
		err = errTooFew
	case mayFitAny(pattern, twins):
		err = errLikeMain
	case !found:
		err = errNameless
	case !slices.ContainsFunc(theirs.All, func(f playlist.File) bool { return fits(pattern, f.Path) }):
		err = errRenamed
	}
	return t.stream.secrets.hide(pattern, paths), files, err
}

// likeNewest returns those of some files that are from the folder of the last. If each has its own, that is a signature, and says nothing.
func likeNewest(files []playlist.File) []playlist.File {
	kinds := map[string]bool{}
	for _, f := range files {
		kinds[kindOf(f.Path)] = true
	}
	if len(files) >= misfits && len(kinds) == len(files) {
		return files
	}
	newest := kindOf(files[len(files)-1].Path)
	return slices.DeleteFunc(files, func(f playlist.File) bool { return kindOf(f.Path) != newest })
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
