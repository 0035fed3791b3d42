package quality

// A mesh without room sends little more than the base, so it takes many seconds to repay a debt of one. Meanwhile every segment
// is only just in time, and any mishap costs a picture. So what was made before the stream reached a viewer is given up if it would be such a debt.

import (
	"layermesh/internal/core/knob"
	"cmp"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/window"
)

// A newcomer gives up a base that it went back for, unless it holds halfway of it by overdueAge.
const halfway = 0.5

var kB, kK = knob.F("B", 9), knob.F("K", 0)

// backlog is what a newcomer has gone back for.
type backlog struct {
	reached mesh.Time // when the stream first did, or 0
	lateness float64
	dropped mesh.Time // on the origin's clock: it has given up all that is due by then
}

// dropBacklog gives up a base that is coming too slowly, and with it all before, since a first picture must have no gap after it.
func (p *Plan) dropBacklog(now mesh.Time, v Viewer) {
	b := &p.backlog
	b.reached = cmp.Or(b.reached, now)
	if v.Watching || v.Room.Roomy() || p.window.Format().Hurried() {
		return
	}
	for slot := range p.window.All() {
		wentBack := p.clock.Age(max(b.reached, v.Since), slot.Manifest) >= 0
		if wentBack && p.clock.Age(now, slot.Manifest) > kB && window.Progress(slot, 0) < halfway {
			b.dropped = max(b.dropped, slot.Due)
		}
	}
}

func (b *backlog) spreading() float64 { return min(max(kK*b.lateness, 0.35), 0.6) }
