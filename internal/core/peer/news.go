package peer

// A sliced stream's viewers are browsers, which pay as much for a lone advert as for 5 kB of video. Each of a child's
// sixteen parents would tell it of every piece, and only the first is of use. So most news waits for a ride or a heartbeat.
// journal/news-that-can-wait.md has the measurements.

import (
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/quality"
	"layermesh/internal/core/wire"
	"layermesh/internal/core/xp"
)

// Where upload is plentiful, heartbeats spread a piece soon enough until leisureAge. Elsewhere an uplink that waits is upload lost.
const leisureAge = 0.5

var xRare, xStand = int(xp.K("rare", 1)), xp.K("stand", 1) > 0

// weighNews tells the server if a piece that a parent has just sent is worth no advert of its own.
// One that came on a standing request has a lasting path, on which the children have their own.
func (p *Peer) weighNews(now mesh.Time, parent int, ref wire.Ref, standing bool) {
	slot := p.window.Slot(ref.Seq)
	if slot == nil || !slot.Format.Sliced || p.parents.At(parent).IsOrigin() { // a first holder is the only one who can tell
		return
	}
	common := p.window.Holders(ref.Seq, ref.Piece).Len() > xRare // so the children's other parents probably have it too
	early := quality.Plenty(p.room(), slot.Format) && p.clock.Known() && p.clock.Age(now, slot.Manifest) < leisureAge
	if common || standing && (xStand || ref.Piece == 0) || early {
		p.server.CanWait()
	}
}
