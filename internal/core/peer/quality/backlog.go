package quality

// A mesh without room sends little more than the base, so it takes many seconds to repay a debt of one. Meanwhile every segment
// is only just in time, and one that is missed has taken the upload of the next. So it drops such a backlog, and not its viewers.

import (
	"cmp"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/admission"
	"layermesh/internal/core/serving"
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
	// A newcomer takes from the mesh for some seconds before it can give as much, which a tight one cannot afford in a rush.
	// There it begins with the segments made from headStart after it came. Until then it only passes seeds on.
	headStart = 2 * time.Second
	// Once its parents have had fairTry, it gives up a base if over lastPart of it is on offer and yet to come at overdueAge. It would
	// be as late with the next, so the same then goes for those over freshAge.
	fairTry    = 3 * time.Second
	lastPart   = 0.25
	overdueAge = 0.7
	freshAge   = 0.45
)

// backlog is what was made before the stream reached the viewer, or while it was away.
type backlog struct {
	lateness float64   // the mesh's, before the stream last stopped
	lastDue  mesh.Time // on the origin's clock, of the last segment before that
	reached  mesh.Time // when it first came, or 0
	dropped  mesh.Time // on the origin's clock: all that is due by then is given up
	left     mesh.Time // likewise, for the head start
}

func (p *Plan) givenUp(m *stream.Manifest) bool {
	return m.Due <= max(p.backlog.dropped, p.backlog.left)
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

// sparing reports whether the viewer must spare a tight mesh, for want of a picture. At a short delay it has no time to.
func (p *Plan) sparing(v Viewer) bool {
	return !v.Watching && !v.Backed && !p.window.Format().Hurried()
}

// giveFirst leaves out the segments of the head start, even if they are whole: hardly anyone else will have the next.
func (p *Plan) giveFirst(v Viewer) {
	b := &p.backlog
	if !p.sparing(v) || v.Ample || v.Started || v.EverQueued {
		b.left = 0
		return
	}
	if !v.Rushed && v.Room >= admission.OpenCover {
		return
	}
	for slot := range p.window.All() {
		if p.clock.Age(p.arrived(v)+headStart-slot.Format.Segment/4, slot.Manifest) >= 0 {
			b.left = max(b.left, slot.Due)
		}
	}
}

// dropBacklog gives up a newcomer's base that is coming too slowly, and all before it, since a first picture must have no gap after it.
// So the later a mesh is, the less its newcomers take, and the last seconds before a deadline are left to those who watch.
// A mesh may always be that slow, so one that has waited for two delays gives up no more.
func (p *Plan) dropBacklog(now mesh.Time, v Viewer) {
	b := &p.backlog
	b.reached = cmp.Or(b.reached, now)
	waited := now - max(b.reached, v.Since)
	if !p.sparing(v) || v.Room.Roomy() || waited < fairTry || waited > 2*p.window.Format().Delay {
		return
	}
	oldest := overdueAge
	for slot := range p.window.All() {
		if p.window.Aim(slot.Seq) > 0 && p.clock.Age(now, slot.Manifest) > oldest && p.untaken(slot) > lastPart {
			b.dropped = max(b.dropped, slot.Due)
			oldest = freshAge
		}
	}
}

// untaken returns the part of a base that parents offer, and the viewer lacks. To wait for the rest costs nobody anything.
func (p *Plan) untaken(slot *serving.Slot) float64 {
	base := slot.Base()
	return float64((base & p.window.Offered(slot.Seq) &^ slot.Have).Len()) / float64(max(base.Len(), 1))
}
