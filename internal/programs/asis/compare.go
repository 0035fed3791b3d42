package asis

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"strings"
	"sync"
	"time"

	"layermesh/internal/network/tracks"
	"layermesh/internal/video/playlist"
)

// Each file is fetched as two viewers, with their own tokens, cookies and connections, and is signed only if both were given the same.
// That finds what a server does for everyone. What it does for only some is found by each of those, from its ETag: see [tracks.Key].

// settleFor is how long before a file is fetched again, if its packager may still have been writing it, or a request has failed.
const settleFor = 300 * time.Millisecond

var (
	errDiffers  = errors.New("two viewers were given different bytes")
	errMarked   = fmt.Errorf("%w, as with watermarks or adverts that are not marked", errDiffers)
	errGrowing  = errors.New("it was still growing")
	errSecond   = errors.New("it cannot be read as a second viewer")
	errPersonal = errors.New("a second viewer is not given this file")
	errUntagged = errors.New("its server gives no strong ETag, without which a viewer cannot tell that a shared file is its own; turn those on, and any compression of video off")
	errRetagged = errors.New("its server gives two ETags for the same bytes, so viewers would take them for a watermark; have every server make the same")
	errHidden   = errors.New("pages of another site cannot read the ETag, and share nothing; have the CDN send Access-Control-Expose-Headers: ETag")
)

// version is a file as one viewer was given it.
type version struct {
	data []byte
	playlist.Tag
	theirs playlist.File // the second viewer's address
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
	return fmt.Errorf("%w: %w", errSecond, err)
}

// likeness returns how many of two paths' parts are the same, counting from their ends.
func likeness(a, b string) (same int) {
	these, those := strings.Split(a, "/"), strings.Split(b, "/")
	for i := 1; i <= min(len(these), len(those)); i++ {
		if these[len(these)-i] == those[len(those)-i] {
			same++
		}
	}
	return same
}

// find returns where a list has a file, whatever tokens it has there, or -1. Two periods or folders may have files of one
// name, so it takes the latest of those whose paths are most alike.
func (t *track) find(list []playlist.File, f playlist.File) int {
	at, best, key := -1, -1, t.key(f)
	for i, other := range list {
		if !strings.HasSuffix(other.Path, path.Base(f.Path)) || t.key(other) != key {
			continue
		}
		if like := likeness(other.Path, f.Path); like >= best {
			at, best = i, like
		}
	}
	return at
}

// counterpart returns the second viewer's address for a file. Its cache may be behind, so it waits until a time for that.
func (t *track) counterpart(ctx context.Context, f playlist.File, parts int, until time.Time) (playlist.File, error) {
	for wait := pollEvery; ; wait *= 2 {
		files, err := t.second.files(ctx)
		if i := t.find(files.All, f); i >= 0 && t.arePeers(f, files.All[i], parts) {
			return files.All[i], nil
		} else if time.Now().After(until) || !sleep(ctx, min(wait, time.Until(until)+time.Millisecond)) {
			t.second.stale = true // its session may have lapsed
			return f, cmp.Or(asSecond(err), errPersonal)
		}
	}
}

// arePeers reports whether the second viewer's file has the name of one of the first's, and is not more like another of those.
func (t *track) arePeers(own, theirs playlist.File, parts int) bool {
	i := t.find(t.listed, theirs)
	isAnothers := i >= 0 && likeness(t.listed[i].Path, theirs.Path) > likeness(own.Path, theirs.Path)
	return !isAnothers && tracks.LastParts(own.Path, parts) == tracks.LastParts(theirs.Path, parts)
}

// fetch returns a file, if it is the same for both viewers. It tries once more if that may help, but never for one that is missing.
func (t *track) fetch(ctx context.Context, f playlist.File, parts int, patience time.Duration) (version, error) {
	theirs, err := t.counterpart(ctx, f, parts, time.Now().Add(patience))
	if err != nil {
		return version{}, err
	}
	own, other, err := t.fetchBoth(ctx, f, theirs)
	status, refused := errors.AsType[playlist.StatusError](err)
	if err != nil && err != errMarked && (!refused || status >= 500) && sleep(ctx, settleFor) {
		sizes := [2]int{len(own.data), len(other.data)}
		own, other, err = t.fetchBoth(ctx, f, theirs)
		if err == errGrowing && sizes == [2]int{len(own.data), len(other.data)} {
			err = errMarked
		}
	}
	if err != nil {
		return version{}, err
	}
	own.theirs = theirs
	if err := own.vouches(other); err != nil {
		return version{}, err
	} else if !t.stream.cfg.SameForAll && t.stream.hasTokens(f, theirs) && !followsContent(own.ETag, own.data) {
		return version{}, errUnproved
	}
	return own, nil
}

// fetchBoth fetches each viewer's copy once, and compares them.
func (t *track) fetchBoth(ctx context.Context, f, theirs playlist.File) (own, other version, err error) {
	if err := t.budget.spend(ctx, f); err != nil {
		return own, other, err
	}
	var failure error
	var second sync.WaitGroup
	second.Go(func() { other.data, other.Tag, failure = t.second.Fetch(ctx, theirs) })
	own.data, own.Tag, err = t.first.Fetch(ctx, f)
	second.Wait()
	switch {
	case err != nil || failure != nil:
		err = cmp.Or(err, asSecond(failure))
	case bytes.Equal(own.data, other.data):
	case bytes.HasPrefix(own.data, other.data) || bytes.HasPrefix(other.data, own.data):
		err = errGrowing
	default:
		err = errMarked
	}
	return own, other, err
}

func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}
