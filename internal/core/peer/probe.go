package peer

import (
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/probe"
)

func (p *Peer) probePlay(now mesh.Time, seq uint32, layers int) {
	slot := p.window.Slot(seq)
	if p.cfg.Probe == nil || slot == nil || !p.playout.Started() {
		return
	}
	r := probe.Play{Layers: layers, Aim: p.window.Aim(seq), Plan: p.aim(), Limit: p.means(now).Layers, Tide: p.tide.Level(), Supply: p.tide.Supply(), Late: p.parents.Lateness()}
	r.Use = p.tide.Use()
	lack := slot.Upto(layers+1) &^ slot.Have
	r.Lack, r.Unoffered = lack.Len(), (lack &^ p.window.Offered(seq)).Len()
	for piece := range lack.All() {
		n, _ := p.window.Failures(seq, piece)
		r.Fail += n
		r.Holders += p.window.Holders(seq, piece).Len()
		if p.fetcher.Open(seq, piece) {
			r.Open++
		}
	}
	p.cfg.Probe.Pass(r, slot.Manifest, lack)
}

// Sample returns its own of the supply, and the shares that it hands out.
func (p *Peer) Sample() (own, given, demand float64) {
	return p.fetcher.Depth() * 125000, p.forChildren(p.called).Share * float64(p.server.Watching()), p.demand.Rate()
}
