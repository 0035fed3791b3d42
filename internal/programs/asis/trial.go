package asis

import (
	"context"
	"errors"
	"path"
	"slices"
	"strings"
	"time"

	"layermesh/internal/network/tracks"
	"layermesh/internal/video/playlist"
)

// Before anything is shared, the latest trialFiles are compared. A watermark that has two versions of each passes once in 256.
const trialFiles = 8

var (
	errTooFew   = errors.New("it does not list two files yet, outside a break")
	errFinished = errors.New("it has ended, and only a live stream can be shared")
	errNameless = errors.New("its files' paths do not tell them apart, from each other or from another rendition's; have the packager number them, and name the rendition")
	errNoRanges = errors.New("its server ignores requests for a range of bytes, without which nothing can be saved; turn those on, and any compression of video off")
	errGrows    = errors.New("its segments are ranges of one file, whose ETag changes as it grows, so a viewer cannot tell that they are its own; have the packager write a file for each")
	errRenamed  = errors.New("each viewer is given other names for its files, as with a session's number in them, so no two would ask for the same")
)

// lastingFaults are those that a trial finds only by fetching several files, and will probably find again.
var lastingFaults = []error{errDiffers, errNoRanges, errGrows, errUntagged, errRetagged, errUnread, errNoPicture}

// pass repeats a track's trial, and reports whether it has passed before the context ended.
func (t *track) pass(ctx context.Context) bool {
	for {
		files, err := t.list(ctx)
		if err == nil {
			err = t.try(ctx, files)
		}
		if ctx.Err() != nil {
			return false
		} else if t.note(err); err == nil {
			return true
		}
		wait := failingEvery
		if slices.ContainsFunc(lastingFaults, func(fault error) bool { return errors.Is(err, fault) }) {
			wait = differsFor / 2
		}
		sleep(ctx, wait)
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
	pattern, shared, err := t.learn(ctx, latest(usual, trialFiles))
	if err != nil {
		return err
	}
	t.measure = measure{}
	for _, f := range usual {
		t.measure.listed(f.Length)
	}
	for _, f := range shared {
		data, _, failure := t.lock(ctx, f, pattern, 0)
		if err = failure; errors.Is(err, errDiffers) {
			return err
		} else if err == nil { // the oldest may have gone, and the newest may not have come
			t.measure.fetched(len(data), f.Length)
		}
	}
	if t.measure.kbps == 0 {
		return err
	} else if err := t.probe(ctx, shared[len(shared)-2]); err != nil {
		return err
	}
	if files, err = t.list(ctx); err != nil { // the first file that is signed sets the timetable, so that must not be one that has waited for the trial
		return err
	}
	for _, f := range files.All {
		t.breaks.Next(f)
		t.see(f, time.Now())
	}
	t.propose(pattern, shared[len(shared)-1], files.Parts)
	return nil
}

// probe asks for a range of a file, as viewers will. If the file is itself a range of one that is growing, it asks again when that has grown.
func (t *track) probe(ctx context.Context, f playlist.File) error {
	ranged, etag, err := t.first.Probe(ctx, f)
	if err != nil {
		return nil
	} else if !ranged {
		return errNoRanges
	} else if f.Offset != tracks.Whole && sleep(ctx, f.Length*3/2) {
		if _, later, err := t.first.Probe(ctx, f); err == nil && later != etag {
			return errGrows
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
