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
	witnessed() *stream.Manifest
}

// desk runs a publisher for many goroutines, and knows how it is faring. It
// writes off the mesh's loop, so a slow disk delays nothing already announced.
type desk struct {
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

func newDesk(p *publish.Publisher, log *slog.Logger) *desk {
	f := p.Format()
	return &desk{agreed: f, log: log, publisher: p, last: p.Last(), fed: p.Last().Due - f.Delay, lost: p.Lost()}
}

// resume announces again what was saved and is not yet due.
func (d *desk) resume(out outlet) {
	d.out = out
	saved, damage := d.publisher.Saved(node.Now())
	if damage != nil {
		d.log.Warn("some saved segments cannot be served again; check the disk", "error", damage)
	}
	for _, seg := range saved {
		out.announce(seg)
	}
}

func (d *desk) update(change func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	change()
}

func (d *desk) format() (f stream.Format) {
	d.update(func() { f = d.agreed })
	return f
}

// publish saves and announces a segment.
func (d *desk) publish(h publish.Handover) (publish.Receipt, error) {
	d.writing.Lock()
	defer d.writing.Unlock()
	d.witness()
	began := node.Now()
	d.update(func() { d.busySince = began })
	r, err := d.publisher.Publish(began, h)
	if r.Fresh {
		d.out.announce(r.Segment)
		d.log.Debug("announced", "seq", r.Seq, "due_ms", r.Due.Milliseconds(), "bytes", r.Segment.Sizes, "took", node.Now()-began)
	}
	if r.Seq > d.last.Seq && d.settle != nil && d.settle() == nil {
		d.settle = nil
	}
	if r.Seq > d.last.Seq+1 {
		d.log.Warn("moved on to a number that cannot have been used", "disk", d.last.Seq, "seq", r.Seq)
	}
	d.update(func() {
		d.busySince, d.err, d.last, d.lost = 0, err, d.publisher.Last(), d.publisher.Lost()
		if d.agreed = d.publisher.Format(); r.Fresh {
			d.fed = node.Now()
		}
	})
	return r.Receipt, err
}

// listen passes on what viewers have shown, even if no encoder is calling.
func (d *desk) listen() {
	if d.writing.TryLock() {
		defer d.writing.Unlock()
		d.witness()
	}
}

func (d *desk) witness() {
	if m := d.out.witnessed(); d.publisher.Witness(m) {
		d.log.Warn("a viewer holds a segment that the disk does not, so the disk is an old one", "disk", d.last.Seq, "seq", m.Seq)
		d.update(func() { d.lost, d.agreed = false, d.publisher.Format() })
	}
}

// condition is how the desk is faring.
type condition struct {
	status  dashboard.Status
	problem string
	seq     uint32
	lost    bool
}

func (d *desk) condition() condition {
	d.mu.Lock()
	defer d.mu.Unlock()
	now, c := node.Now(), condition{seq: d.last.Seq, lost: d.lost}
	switch {
	case d.busySince != 0 && now-d.busySince > stuckAfter:
		c.status, c.problem = dashboard.Failing, fmt.Sprintf("a write has taken over %v, so nothing is being announced; check the disk", stuckAfter)
	case errors.Is(d.err, publish.ErrDisk), errors.Is(d.err, publish.ErrRival):
		c.status, c.problem = dashboard.Failing, d.err.Error()
	case d.lost:
		c.status, c.problem = dashboard.Recovering, "the data folder has no trace of this broadcast: "+publish.ErrListening.Error()+"; if it is a new one, start with --new"
	case now-d.fed < quietSegments*d.agreed.Segment:
		c.status = dashboard.OnAir
	case errors.Is(d.err, publish.ErrListening), errors.Is(d.err, publish.ErrStale):
		c.status, c.problem = dashboard.Recovering, d.err.Error()
	case errors.Is(d.err, publish.ErrEarly):
		c.status, c.problem = dashboard.Failing, "saved segments are due too far ahead, so the clock has gone back; set it right and restart, or wait"
	default:
		c.status, c.problem = dashboard.NoFeed, "no segments are arriving; start the encoder, or see its log"
	}
	return c
}
