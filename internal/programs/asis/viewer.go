package asis

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"layermesh/internal/video/playlist"
)

// reopenEvery spares a server that opens a session for each reading of its master playlist.
const reopenEvery = 2 * time.Second

var errGone = errors.New("the stream no longer has this rendition")

// viewer is one of the two as whom the stream is read. It is safe for concurrent use.
type viewer struct {
	*playlist.Session

	listed atomic.Int32

	reading  chan struct{} // is full while the rest are in use
	listings []playlist.Listing
	failure  error
	read     time.Time
}

func newViewer(s *playlist.Session) *viewer {
	return &viewer{Session: s, reading: make(chan struct{}, 1)}
}

// open returns what the stream had when it could last be read, and any failure since. It reads that again if it is older than some time.
func (v *viewer) open(ctx context.Context, within time.Duration) ([]playlist.Listing, error) {
	v.reading <- struct{}{}
	defer func() { <-v.reading }()
	if v.failure != nil {
		within = min(within, reopenEvery)
	}
	if !v.read.IsZero() && time.Since(v.read) <= within {
		return v.listings, v.failure
	}
	all, err := v.Listings(ctx)
	if ctx.Err() != nil { // which says nothing to any other track
		return v.listings, ctx.Err()
	}
	v.failure, v.read = err, time.Now()
	if err == nil {
		v.listings = all
		v.listed.Store(int32(len(all)))
	}
	return v.listings, v.failure
}

// count returns how many listings the stream had when it was last read.
func (v *viewer) count() int { return int(v.listed.Load()) }

// reader follows one rendition's list for one viewer. It keeps its address for as long as that works, as a player keeps its session.
type reader struct {
	*viewer
	packager
	listing playlist.Listing
	stale   bool // that is to be found again
}

func (r *reader) files(ctx context.Context) (playlist.Files, error) {
	if r.stale || r.listing.Name == "" {
		if err := r.find(ctx); err != nil && r.listing.Name == "" {
			return playlist.Files{}, err
		}
	}
	files, err := r.Files(ctx, r.listing)
	r.stale = r.stale || err != nil
	return files, err
}

// find takes the address that the master playlist gives now.
func (r *reader) find(ctx context.Context) error {
	all, err := r.open(ctx, reopenEvery)
	l, found := r.in(all)
	if !found {
		return cmp.Or(err, errGone)
	}
	r.listing, r.stale = l, err != nil
	return nil
}
