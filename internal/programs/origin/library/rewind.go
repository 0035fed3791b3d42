package library

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"iter"
	"net/http"
	"os"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/ledger"
	"layermesh/internal/ledger/archive"
	"layermesh/internal/network/objects"
	"layermesh/internal/network/objectserver"
)

const (
	// Relays and the CDN may take rewindShare of the upload for older video, however many viewers rewind. They may save up for rewindBurst.
	rewindShare = 1.0 / 6
	rewindBurst = 4 * time.Second
	// requestCost is charged for each request, in bytes, since it reads the disk.
	requestCost = 2 << 10
	// reachFor is how long the reach is remembered, so that requests do not reach the ledger's loop.
	reachFor = 250 * time.Millisecond
	// Other members have searchWithin to show the oldest segment within reach, and findWithin to send one. A cache takes 5 s of silence for a failure.
	findWithin   = 2500 * time.Millisecond
	searchWithin = time.Second
)

// rewinder serves relays and the CDN whatever any member has of the latest match. It implements [objectserver.Past].
type rewinder struct {
	folder    archive.Folder
	known     func() (archive.Stock, error)
	read      func(context.Context, uint32) (stream.Segment, error)
	silent    func(context.Context) bool // any other member is
	catalogue func() archive.Catalogue
	status    func() ledger.Status
	inFlight  iter.Seq2[*stream.Manifest, int]
	furthest  time.Duration
	own, all  *rate.Limiter // the channel's part of the upload for replays, and the whole

	mu      sync.Mutex
	reach   objects.Reach
	expires time.Time
	tooOld  uint32      // the last segment that has been found to be out of reach
	oldest  stream.Mark // and the first that has been found to be within it
}

// Replays returns the limit on older video, of an upload.
func Replays(upload float64) *rate.Limiter {
	return rate.NewLimiter(rate.Limit(rewindShare*upload), int(rewindShare*upload*rewindBurst.Seconds()))
}

// Past returns the older video, given the segments that are yet to fall due, and the [Replays] of all the origin's channels.
func (l *Library) Past(inFlight iter.Seq2[*stream.Manifest, int], all *rate.Limiter) objectserver.Past {
	p := &rewinder{
		folder: archive.FolderOf(l.limits.Root, l.limits.Current), known: l.kept.Known, catalogue: l.seat.Catalogue, status: l.seat.Status,
		read: func(ctx context.Context, seq uint32) (stream.Segment, error) {
			return l.Read(ctx, l.limits.Current, seq)
		},
		inFlight: inFlight, own: Replays(l.cfg.Part()), all: all,
	}
	p.silent = func(ctx context.Context) bool {
		_, err := l.members.List(ctx)
		return err != nil
	}
	if l.limits.Limit > 0 || l.seat.CanBeJoined() { // a member with no archive reads the others'
		p.furthest = time.Duration(l.cfg.RewindS) * time.Second
	}
	return p
}

func (p *rewinder) Reach(ctx context.Context) objects.Reach {
	if reach, err := p.current(ctx); err == nil {
		return reach
	}
	return objects.Reach{Doubtful: true}
}

func (p *rewinder) current(ctx context.Context) (objects.Reach, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Now().Before(p.expires) {
		return p.reach, nil
	}
	stock, err := p.known()
	if err != nil {
		return p.reach, err
	}
	st := p.status()
	st.Programme = stock.Merge(p.catalogue()).Programme() // a ledger that was lost has forgotten where the match began
	span := reachable(st, p.furthest)
	if span.First > 0 {
		span.Last = max(span.Last, p.lastDue(st))
	}
	held := stock.Held.Within(span)
	if since := st.Time - p.furthest; st.Format.Began <= since {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), searchWithin) // other requests share the answer
		defer cancel()
		if held = p.dueAfter(ctx, since, held); ctx.Err() != nil {
			return p.reach, ctx.Err()
		}
	}
	if p.reach, p.expires = (objects.Reach{}), time.Now().Add(reachFor); len(held) > 0 {
		p.reach = objects.Reach{First: held[0].First, Last: held.Last(), Segment: st.Format.Segment}
	}
	// A member that is silent may have what should have come first.
	missing := archive.Spans{span}.Within(archive.Span{First: p.tooOld + 1, Last: cmp.Or(p.reach.First, span.Last+1) - 1})
	// One that has been away knows how far the broadcast has got before it knows who has that.
	unheard := archive.Spans{span}.Within(archive.Span{First: stock.Held.Last() + 1, Last: span.Last})
	p.reach.Doubtful = len(unheard.Without(stock.Dropped)) > 0 || len(missing.Without(stock.Dropped)) > 0 && p.silent(ctx)
	return p.reach, nil
}

// lastDue returns the number before the first that is yet to fall due. After a pause, that is not a delay's worth before the newest.
func (p *rewinder) lastDue(st ledger.Status) uint32 {
	last := st.Last.Seq
	for m := range p.inFlight {
		if m.Due > st.Time {
			last = min(last, m.Seq-1)
		}
	}
	return last
}

// dueAfter returns those of some segments that fell due after a time. Only their manifests tell, since a pause uses no numbers.
func (p *rewinder) dueAfter(ctx context.Context, since mesh.Time, held archive.Spans) archive.Spans {
	held = held.Within(archive.Span{First: p.tooOld + 1, Last: archive.All.Last})
	if len(held) == 0 || held[0].First == p.oldest.Seq && p.oldest.Due > since {
		return held
	}
	_, first := held.Search(ctx, p.read, func(m *stream.Manifest) bool {
		if m.Due <= since {
			p.tooOld = max(p.tooOld, m.Seq)
		}
		return m.Due > since
	})
	if first == nil {
		return nil
	}
	p.oldest = first.Mark()
	return held.Within(archive.Span{First: first.Seq, Last: archive.All.Last})
}

// reachable returns the segments of the latest match that are due, and fell due no longer ago than furthest, pauses aside.
func reachable(st ledger.Status, furthest time.Duration) archive.Span {
	match, err := airedMatch(st.Programme, 0)
	if err != nil || st.Last.Seq == 0 || furthest == 0 {
		return archive.Span{}
	}
	dueBy := func(t time.Duration) uint32 {
		return st.Last.Seq - uint32(min(max(st.Last.Due-t+st.Format.Segment-1, 0)/st.Format.Segment, time.Duration(st.Last.Seq)))
	}
	return archive.Span{First: max(match.First, dueBy(st.Time-furthest)+1), Last: dueBy(st.Time)}
}

// Find gives nothing that has not been checked, since caches keep it for hours.
func (p *rewinder) Find(ctx context.Context, o objects.Object) ([]byte, error) {
	if o.Kind != objects.Sound {
		if part, sound := p.folder.Part(o.Seq, o.Layer); sound {
			return part, nil
		}
	}
	ctx, cancel := context.WithTimeout(ctx, findWithin)
	defer cancel()
	switch seg, err := p.read(ctx, o.Seq); {
	case errors.Is(err, archive.ErrAway):
		return nil, archive.ErrAway
	case o.Kind == objects.Sound && o.Layer <= len(seg.Annex):
		return seg.Annex[o.Layer-1], nil
	case err != nil || o.Kind == objects.Sound || o.Layer > len(seg.Sizes):
		return nil, os.ErrNotExist
	case o.Layer == 0:
		return seg.Raw, nil
	default:
		return bytes.Join(seg.Layer(o.Layer-1), nil), nil
	}
}

// Allow gives a channel its own part, and lends it what the others leave. The last half of each is kept for the base.
func (p *rewinder) Allow(_ *http.Request, layer, bytes int) bool {
	ownKept, allKept := 0.0, 0.5
	if layer > 1 {
		ownKept, allKept = 0.5, 0.75
	}
	if hasOver(p.own, ownKept) {
		charge(p.own, bytes)
	} else if !hasOver(p.all, allKept) {
		return false
	}
	charge(p.all, bytes)
	return true
}

func hasOver(l *rate.Limiter, ofBurst float64) bool { return l.Tokens() > ofBurst*float64(l.Burst()) }

func charge(l *rate.Limiter, bytes int) {
	for owed := max(bytes, requestCost); owed > 0; owed -= l.Burst() {
		l.ReserveN(time.Now(), min(owed, l.Burst()))
	}
}
