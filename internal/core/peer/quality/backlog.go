package quality

// A mesh without room sends little more than the base, so it takes many seconds to repay a debt of one. Meanwhile every segment
// is only just in time, and one that is missed has taken the upload of the next. So it drops such a backlog, and not its viewers.

import (
	"cmp"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/window"
	"layermesh/internal/core/stream"
)

// Times are parts of the delay.
const (
	// After an outage, a base with less than leastSpread left is not tried. If that has cost the picture anyway, to leave one more only makes
	// the gap longer, while to try one too many costs several. It then needs spreadFactor times the mesh's usual lateness, up to mostSpread.
	// Both fall with the cover, to nothing at salvageCover.
	leastSpread  = 0.35
	spreadFactor = 1.6
	mostSpread   = 0.6
	salvageCover = 2
	// A newcomer gives up a base that it went back for if it is not halfway through by overdueAge, and the mesh is behind with it too:
	// fewer than spreadHolders parents have each missing block, on average. It first gives its parents fairTry.
	spreadHolders = 3
	fairTry       = 1500 * time.Millisecond
	halfway       = 0.5
	overdueAge    = 0.55
)

// backlog is what was made before the stream reached the viewer, or while it was away.
type backlog struct {
	lateness float64   // the mesh's, before the stream last stopped
	lastDue  mesh.Time // on the origin's clock, of the last segment before that
	reached  mesh.Time // when it first came, or 0
	left mesh.Time
	dropped  mesh.Time // on the origin's clock: all that is due by then is given up
}

// lost reports whether to leave a segment that was of some age when the stream came back. If the
// viewer's parents have its base, the outage was the viewer's own, and any room is enough.
func (p *Plan) lost(v Viewer, m *stream.Manifest, age float64) bool {
	spread := m.Upto(1)&^p.window.Offered(m.Seq) == 0
	b, tightness := &p.backlog, 1-v.Room.Towards(salvageCover)
	needed := leastSpread
	if oldest := age + float64(m.Due-b.lastDue-m.Format.Segment)/float64(m.Format.Delay); 1-oldest < needed*tightness {
		needed = min(max(spreadFactor*b.lateness, leastSpread), mostSpread)
	}
	return 1-age < needed*tightness && !(spread && v.Room.Roomy())
}

// dropBacklog gives up a newcomer's base that is coming too slowly, and all before it, since a first picture must have no gap after it.
// At a short delay every base comes that slowly. Parents that claim an overfull mesh may be decoys, which only its requests can show up.
func (p *Plan) dropBacklog(now mesh.Time, v Viewer) {
	b := &p.backlog
	b.reached = cmp.Or(b.reached, now)
	began := max(b.reached, v.Since)
	if v.Ample {
		b.left = 0
	}
	if !v.Ample && !v.Started && !v.EverQueued && !v.Backed && !p.window.Format().Hurried() && (float64(v.Room) < xSpare || xRush < 0 && v.Rushed) {
		for slot := range p.window.All() {
			if p.clock.Age(v.Introduced+time.Duration(xHead*1e9), slot.Manifest) >= 0 {
				b.left = max(b.left, slot.Due)
			}
		}
	}
	if v.Watching || v.Ample || v.Backed || now-began < fairTry || p.window.Format().Hurried() {
		return
	}
	waited := float64(now-began) / float64(p.window.Format().Delay)
	overdue := xGive + max(waited-1.5, 0)*0.2
	for slot := range p.window.All() {
		if before := p.window.Slot(slot.Seq-1); xKeep > 0 && before != nil && window.Progress(before, 0) >= xKeep {
			continue
		}
		if p.clock.Age(now, slot.Manifest) > overdue && p.window.Aim(slot.Seq) > 0 && window.Progress(slot, 0) < xGp {
			b.dropped = max(b.dropped, slot.Due)
		}
	}
}
