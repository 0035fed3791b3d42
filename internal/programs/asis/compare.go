package asis

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"layermesh/internal/network/tracks"
	"layermesh/internal/video/playlist"
)

// Each file is fetched as two viewers, with their own tokens, cookies and connections, and is signed only if both were given the same.
// That finds what a server does for everyone. What it does for only some is found by each of those, from its ETag: see [tracks.Key].

// settleFor is how long a file that differs is given, in case its packager was still writing it.
const settleFor = 300 * time.Millisecond

var (
	errDiffers  = errors.New("two viewers were given different bytes")
	errPersonal = errors.New("a second viewer is not given this file")
	errUntagged = errors.New("its server gives no strong ETag, without which a viewer cannot tell that a shared file is its own; turn those on, and any compression of video off")
	errRetagged = errors.New("its server gives two ETags for the same bytes, so viewers would take them for a watermark; have every server make the same")
	errHidden   = errors.New("pages of another site cannot read the ETag, and share nothing; have the CDN send Access-Control-Expose-Headers: ETag")
)

// version is a file as one viewer was given it.
type version struct {
	data []byte
	playlist.Tag
}

// vouches says why two equal copies cannot be shared, or returns nil.
func (v version) vouches(other version) error {
	if v.ETag == "" || strings.HasPrefix(v.ETag, "W/") { // a weak one may stay the same while the bytes do not (RFC 9110, 8.8.1)
		return errUntagged
	} else if v.ETag != other.ETag {
		return errRetagged
	}
	return nil
}

// asSecond says whose an error is, if there is one, since each viewer has a token of its own.
func asSecond(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("it cannot be read as a second viewer: %w", err)
}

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
			return f, cmp.Or(asSecond(err), errPersonal)
		}
	}
}

// fetch returns a file, if it is the same for both viewers. A list may name one a moment before its server has it.
func (t *track) fetch(ctx context.Context, f playlist.File, parts int, patience time.Duration) (version, error) {
	until := time.Now().Add(patience)
	theirs, err := t.counterpart(ctx, f, parts, until)
	if err != nil {
		return version{}, err
	}
	for differed := false; ; {
		var own, other version
		var failure error
		var second sync.WaitGroup
		second.Go(func() { other.data, other.Tag, failure = t.second.Fetch(ctx, theirs) })
		own.data, own.Tag, err = t.first.Fetch(ctx, f)
		second.Wait()
		switch err = cmp.Or(err, asSecond(failure)); {
		case err != nil && (time.Now().After(until) || !sleep(ctx, pollEvery)):
			return version{}, err
		case err != nil:
		case bytes.Equal(own.data, other.data):
			return own, own.vouches(other)
		case bytes.HasPrefix(own.data, other.data) || bytes.HasPrefix(other.data, own.data): // it is still being written
			if time.Now().After(until) || !sleep(ctx, pollEvery) {
				return version{}, errors.New("it was still growing")
			}
		case differed:
			return version{}, fmt.Errorf("%w for %.80s, as with watermarks or adverts that are not marked", errDiffers, path.Base(f.Path))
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
