package asis

import (
	"context"
	"errors"
	"slices"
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

// open returns what the stream has, and reads that again if it is older than some time.
func (v *viewer) open(ctx context.Context, within time.Duration) ([]playlist.Listing, error) {
	v.reading <- struct{}{}
	defer func() { <-v.reading }()
	if v.read.IsZero() || time.Since(v.read) > within {
		v.listings, v.failure = v.Listings(ctx)
		v.read = time.Now()
		v.listed.Store(int32(len(v.listings)))
	}
	return v.listings, v.failure
}

// count returns how many listings the stream had when it was last read.
func (v *viewer) count() int { return int(v.listed.Load()) }

// reader follows one rendition's list for one viewer. It keeps its address for as long as that works, as a player keeps its session.
type reader struct {
	*viewer
	name    string
	listing playlist.Listing
	faults  int // in a row
}

func (r *reader) files(ctx context.Context) (playlist.Files, error) {
	if r.listing.Name == "" || r.faults%2 == 0 && r.faults > 0 {
		if err := r.divert(ctx); err != nil && r.listing.Name == "" {
			return playlist.Files{}, err
		}
	}
	files, err := r.Files(ctx, r.listing)
	if r.faults++; err == nil {
		r.faults = 0
	}
	return files, err
}

// divert takes the address that the master playlist gives now, and at each further failure the next of its backups.
func (r *reader) divert(ctx context.Context) error {
	all, err := r.open(ctx, reopenEvery)
	i := slices.IndexFunc(all, func(l playlist.Listing) bool { return l.Name == r.name })
	if err != nil {
		return err
	} else if i < 0 {
		return errGone
	}
	r.listing = all[i]
	for range r.faults / 2 % mostBackups {
		r.listing = r.listing.Backup()
	}
	return nil
}

// mostBackups is a multiple of any usual number of them.
const mostBackups = 12

// stalled says that the list has stopped growing, so that the next reading is of another address.
func (r *reader) stalled(times int) { r.faults = 2 * times }
