package asis

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"sync"
	"time"

	"layermesh/internal/network/tracks"
	"layermesh/internal/video/playlist"
)

// Each file is fetched as two viewers, with their own cookies, sessions and connections, and is signed only if both were given the same.
// That finds what a server does for each session. What it does by a viewer's own token is found by that viewer: see [tracks.NewKey].

// settleFor is how long a file that differs is given, in case its packager was still writing it.
const settleFor = 300 * time.Millisecond

var (
	errDiffers  = errors.New("two viewers were given different bytes")
	errPersonal = errors.New("a second viewer is not given this file")
)

// counterpart returns the second viewer's address for a file. Its cache may be behind, so it waits until a time for that.
func (t *track) counterpart(ctx context.Context, f playlist.File, parts int, until time.Time) (playlist.File, error) {
	same := func(other playlist.File) bool {
		return other.Offset == f.Offset && tracks.LastParts(other.Path, parts) == tracks.LastParts(f.Path, parts)
	}
	for {
		files, err := t.second.files(ctx)
		if i := slices.IndexFunc(files.All, same); i >= 0 {
			return files.All[i], nil
		} else if time.Now().After(until) || !sleep(ctx, pollEvery) {
			t.second.stale = true // its session may have lapsed
			return f, cmp.Or(err, errPersonal)
		}
	}
}

// fetch returns a file's bytes, if they are the same for both viewers. A list may name one a moment before its server has it.
func (t *track) fetch(ctx context.Context, f playlist.File, parts int, patience time.Duration) ([]byte, error) {
	until := time.Now().Add(patience)
	theirs, err := t.counterpart(ctx, f, parts, until)
	if err != nil {
		return nil, err
	}
	for differed := false; ; {
		var other []byte
		var failure error
		var second sync.WaitGroup
		second.Go(func() { other, failure = t.second.Fetch(ctx, theirs) })
		data, err := t.first.Fetch(ctx, f)
		second.Wait()
		switch err = cmp.Or(err, failure); {
		case err != nil && (time.Now().After(until) || !sleep(ctx, pollEvery)):
			return nil, err
		case err != nil:
		case bytes.Equal(data, other):
			return data, nil
		case bytes.HasPrefix(data, other) || bytes.HasPrefix(other, data): // it is still being written
			if time.Now().After(until) || !sleep(ctx, pollEvery) {
				return nil, errors.New("it was still growing")
			}
		case differed:
			return nil, fmt.Errorf("%w for %.80s, as with watermarks or adverts that are not marked", errDiffers, path.Base(f.Path))
		default:
			differed = sleep(ctx, settleFor)
		}
	}
}

func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}
