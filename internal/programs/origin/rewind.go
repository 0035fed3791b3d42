package origin

import (
	"context"
	"net/http"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"layermesh/internal/ledger"
	"layermesh/internal/ledger/archive"
	"layermesh/internal/network/objects"
)

const (
	// Relays and the CDN may take rewindShare of the upload for older video, however many viewers rewind. They may save up for rewindBurst.
	rewindShare = 1.0 / 6
	rewindBurst = 4 * time.Second
	// requestCost is charged for each request, in bytes, since it reads the disk.
	requestCost = 2 << 10
	// reachFor is how long the reach is remembered, so that requests do not reach the ledger's loop.
	reachFor = 250 * time.Millisecond
)

// rewinder serves the archive to relays and the CDN. It implements [objectserver.Past].
type rewinder struct {
	kept     *archive.Archivist
	status   func() ledger.Status
	furthest time.Duration
	upload   *rate.Limiter

	mu      sync.Mutex
	reach   objects.Reach
	expires time.Time
}

func newRewinder(s *Server) *rewinder {
	upload := rewindShare * s.share.equalPart()
	return &rewinder{
		kept: s.library.kept, status: s.keeper.Status, furthest: time.Duration(s.cfg.RewindS) * time.Second,
		upload: rate.NewLimiter(rate.Limit(upload), int(upload*rewindBurst.Seconds())),
	}
}

func (p *rewinder) Reach(ctx context.Context) objects.Reach {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Now().After(p.expires) {
		st := p.status()
		p.reach, p.expires = objects.Reach{}, time.Now().Add(reachFor)
		if held, _ := p.kept.Held(ctx, reachable(st, p.furthest)); len(held) > 0 {
			p.reach = objects.Reach{First: held[0].First, Last: held[len(held)-1].Last, Segment: st.Format.Segment}
		}
	}
	return p.reach
}

// reachable returns the segments of the latest match that are due, and fell due no longer ago than furthest, pauses aside.
func reachable(st ledger.Status, furthest time.Duration) archive.Span {
	match, err := chooseMatch(st.Programme, 0)
	if err != nil || st.Last.Seq == 0 || furthest == 0 {
		return archive.Span{}
	}
	dueBy := func(t time.Duration) uint32 {
		return st.Last.Seq - uint32(min(max(st.Last.Due-t+st.Format.Segment-1, 0)/st.Format.Segment, time.Duration(st.Last.Seq)))
	}
	return archive.Span{First: max(match.First, dueBy(st.Time-furthest)+1), Last: dueBy(st.Time)}
}

func (p *rewinder) Find(_ context.Context, o objects.Object) ([]byte, error) {
	return p.kept.Part(o)
}

// Allow keeps the last half of a burst for the base.
func (p *rewinder) Allow(_ *http.Request, layer, bytes int) bool {
	if left := p.upload.Tokens(); left <= 0 || layer > 1 && left < float64(p.upload.Burst()/2) {
		return false
	}
	for owed := max(bytes, requestCost); owed > 0; owed -= p.upload.Burst() {
		p.upload.ReserveN(time.Now(), min(owed, p.upload.Burst()))
	}
	return true
}
