package peer

// The side of a peer that faces somebody else's player, in a sliced stream. It needs [Config.Files].

import (
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/cdn"
	"layermesh/internal/core/peer/files"
)

// Want begins the wait for a file, or moves its deadline: the local time by which the player needs all of it.
// The wait ends in one call of [files.Driver.Done], which may come before Want returns.
func (p *Peer) Want(now mesh.Time, name string, deadline mesh.Time) {
	p.shelf.Want(now, name, deadline)
	p.serveFiles(now)
}

// Unwant ends the wait for a file, with no result.
func (p *Peer) Unwant(_ mesh.Time, name string) { p.shelf.Unwant(name) }

// AnswerRange ends a request. The body is never written to again, so the peer may keep it.
func (p *Peer) AnswerRange(now mesh.Time, r files.Range, outcome files.Outcome, body []byte) {
	p.shelf.Answer(now, r, outcome, body)
	p.serveFiles(now)
}

func (p *Peer) serveFiles(now mesh.Time) {
	if p.cfg.Files != nil {
		v := files.Viewer{Fed: p.parents.Alive(now) > 0 && p.aim() > 0}
		if len(p.server.Children()) > 1 {
v.Upload, v.Idle = p.budget.Goodput(), p.uplink.Idle()
}
		if f := p.window.Format(); p.window.IsOpen() {
 v.Whole = p.tide.Level() < kWhole*f.Rate(8) && !p.parents.Has(mesh.Origin)
}
		p.shelf.Round(now, v)
	}
}

// drawn returns the viewer's dealings with a CDN, by either road.
func (p *Peer) drawn() cdn.Stats {
	s := p.Sources.parent.Stats()
	if p.cfg.Files != nil {
		s.Drawn = p.shelf.Stats().Drawn
		s.FromCDN = int64(s.Drawn.Base)
	}
	return s
}

func (p *Peer) fellShort() bool {
	if p.window.Format().Sliced {
		return p.shelf.Short()
	}
	return p.playout.FellShort()
}

var kFlat = mesh.Knob("FLAT", 0)
var kWhole = mesh.Knob("WHOLE", 0)

func (p *Peer) dbgTick(now mesh.Time) {
	if m := p.window.Newest(); m != nil && p.clock.Known() && p.budget.Upload() > 0 && mesh.On {
		k := string(rune('0' + 10*((p.clock.Earliest(now)-(m.Due-m.Format.Delay)+m.Format.Segment)%m.Format.Segment)/m.Format.Segment))
		mesh.Count("t"+k, 1)
		if p.uplink.Next() > now || p.server.Wait(now) > 0 {
			mesh.Count("b"+k, 1)
		}
		mesh.Count("tn", 1)
		mesh.Count("est", p.budget.Upload())
		if p.lanes.Takes() { mesh.Count("lanes", 1) }
		if p.shelf.Seeds() { mesh.Count("seeds", 1) }
		mesh.Count("kids", float64(len(p.server.Children())))
		mesh.Count("cover", p.cover())
	}
}
var kNoLane = mesh.Knob("NOLANE", 0)
var kKeep = mesh.Knob("KEEP", 1)
