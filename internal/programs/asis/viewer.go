package asis

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"layermesh/internal/video/playlist"
)

const (
	// reopenEvery spares a server that opens a session for each reading of its master playlist.
	reopenEvery = 2 * time.Second
	// After divertAfter failures in a row, a backup is read. The first address, where newcomers go, is tried again after returnAfter.
	divertAfter = 3
	returnAfter = 5 * time.Minute
)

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
	name    string
	listing playlist.Listing
	stale   bool // that is to be found again
	backup  int  // how many of the rendition's addresses it has passed over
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
	i := slices.IndexFunc(all, func(l playlist.Listing) bool { return l.Name == r.name })
	if i < 0 {
		return cmp.Or(err, errGone)
	}
	r.listing, r.stale = all[i].Backup(r.backup), err != nil
	return nil
}

// pair is a rendition's two readers. They change to a backup together, since its packager need not make the same bytes.
type pair struct {
	first, second reader
	faults        int       // of the first, in a row
	diverted      time.Time // when they last changed
}

// list reads the first's.
func (p *pair) list(ctx context.Context) (playlist.Files, error) {
	if p.first.backup > 0 && time.Since(p.diverted) > returnAfter {
		p.use(0)
	}
	files, err := p.first.files(ctx)
	if err == nil && p.faults >= divertAfter && p.first.backup > 0 { // the fault may have been everywhere, and viewers still at the first
		backup := p.first.backup
		p.use(0)
		if own, err := p.first.files(ctx); err == nil {
			files = own
		} else {
			p.use(backup)
		}
	}
	if p.faults++; err == nil {
		p.faults = 0
	} else if p.faults%divertAfter == 0 {
		p.divert()
	}
	return files, err
}

func (p *pair) divert() { p.use(p.first.backup + 1) }

func (p *pair) use(backup int) {
	p.diverted = time.Now()
	for _, r := range []*reader{&p.first, &p.second} {
		r.backup, r.stale = backup, true
	}
}
