package origin

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/network/node"
	"layermesh/internal/programs/dashboard"
	"layermesh/internal/video/publish"
)

const (
	// quietSegments is how long the feed may be silent and still count as on air.
	quietSegments = 3
	// stuckAfter is how long a write may take before the disk counts as failing.
	stuckAfter = 2 * time.Second
)

// outlet is where saved segments go.
type outlet interface {
	announce(stream.Segment)
	newestShown() *stream.Manifest
}

// announcer runs a publisher for many goroutines, and knows how it is faring. It
// writes off the mesh's loop, so a slow disk delays nothing already announced.
type announcer struct {
	log *slog.Logger

	writing   sync.Mutex // held for as long as the disk takes
	publisher *publish.Publisher
	out       outlet
	settle    func() error // makes a copied or blank folder the broadcast's own, once it has caught up

	mu        sync.Mutex    // never held for long
	agreed    stream.Format // with no ladder until the broadcast has one
	last      publish.Receipt
	fed       mesh.Time // when a segment was last announced
	busySince mesh.Time // zero between writes
	err       error     // of the last attempt
	lost      bool
}

func newAnnouncer(p *publish.Publisher, log *slog.Logger) *announcer {
	f := p.Format()
	return &announcer{agreed: f, log: log, publisher: p, last: p.Last(), fed: p.Last().Due - f.Delay, lost: p.Lost()}
}

// resume announces again what was saved and is not yet due.
func (a *announcer) resume(out outlet) {
	a.out = out
	saved, damage := a.publisher.Saved(node.Now())
	if damage != nil {
		a.log.Warn("some saved segments cannot be served again; check the disk", "error", damage)
	}
	for _, seg := range saved {
		out.announce(seg)
	}
}

func (a *announcer) update(change func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	change()
}

func (a *announcer) format() (f stream.Format) {
	a.update(func() { f = a.agreed })
	return f
}

// publish saves and announces a segment.
func (a *announcer) publish(h publish.Handover) (publish.Receipt, error) {
	a.writing.Lock()
	defer a.writing.Unlock()
	a.catchUp()
	began := node.Now()
	a.update(func() { a.busySince = began })
	r, err := a.publisher.Publish(began, h)
	if r.Fresh {
		a.out.announce(r.Segment)
		a.log.Debug("announced", "seq", r.Seq, "due_ms", r.Due.Milliseconds(), "bytes", r.Segment.Sizes, "took", node.Now()-began)
	}
	if r.Seq > a.last.Seq && a.settle != nil && a.settle() == nil {
		a.settle = nil
	}
	if r.Seq > a.last.Seq+1 {
		a.log.Warn("moved on to a number that cannot have been used", "disk", a.last.Seq, "seq", r.Seq)
	}
	a.update(func() {
		a.busySince, a.err, a.last, a.lost = 0, err, a.publisher.Last(), a.publisher.Lost()
		if a.agreed = a.publisher.Format(); r.Fresh {
			a.fed = node.Now()
		}
	})
	return r.Receipt, err
}

// listen passes on what viewers have shown, even if no encoder is calling.
func (a *announcer) listen() {
	if a.writing.TryLock() {
		defer a.writing.Unlock()
		a.catchUp()
	}
}

func (a *announcer) catchUp() {
	if m := a.out.newestShown(); a.publisher.Witness(m) {
		a.log.Warn("a viewer holds a segment that the disk does not, so the disk is an old one", "disk", a.last.Seq, "seq", m.Seq)
		a.update(func() { a.lost, a.agreed = false, a.publisher.Format() })
	}
}

// condition is how the announcer is faring.
type condition struct {
	status  dashboard.Status
	problem string
	seq     uint32
	lost    bool
}

func (a *announcer) condition() condition {
	a.mu.Lock()
	defer a.mu.Unlock()
	now, c := node.Now(), condition{seq: a.last.Seq, lost: a.lost}
	switch {
	case a.busySince != 0 && now-a.busySince > stuckAfter:
		c.status, c.problem = dashboard.Failing, fmt.Sprintf("a write has taken over %v, so nothing is being announced; check the disk", stuckAfter)
	case errors.Is(a.err, publish.ErrDisk), errors.Is(a.err, publish.ErrRival):
		c.status, c.problem = dashboard.Failing, a.err.Error()
	case a.lost:
		c.status, c.problem = dashboard.Recovering, "the data folder has no trace of this broadcast: "+publish.ErrListening.Error()+"; if it is a new one, start with --new"
	case now-a.fed < quietSegments*a.agreed.Segment:
		c.status = dashboard.OnAir
	case errors.Is(a.err, publish.ErrListening), errors.Is(a.err, publish.ErrStale):
		c.status, c.problem = dashboard.Recovering, a.err.Error()
	case errors.Is(a.err, publish.ErrEarly):
		c.status, c.problem = dashboard.Failing, "saved segments are due too far ahead, so the clock has gone back; set it right and restart, or wait"
	default:
		c.status, c.problem = dashboard.NoFeed, "no segments are arriving; start the encoder, or see its log"
	}
	return c
}
