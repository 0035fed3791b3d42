package peer

// What a viewer does differently as one of a site. Package site has the rule.

import (
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/admission"
	"layermesh/internal/core/peer/neighbours"
	"layermesh/internal/core/peer/quality"
	"layermesh/internal/core/peer/site"
	"layermesh/internal/core/peer/tide"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
)

const (
	// A lead passes each layer on to a whole site, so it takes a contested one as if its upload were leadSpeed times the mean, for each mate squared.
	leadSpeed = 2
	// One that has just taken over has caught up within leadSettles.
	leadSettles = 20 * time.Second
	// A follower hears the tide from only two parents, so it counts on sureTide of that.
	sureTide = 0.9
)

func (p *Peer) newSite(net mesh.Network, cfg site.Config) *site.Site {
	cfg.Stream, cfg.Self, cfg.Network, cfg.Parents, cfg.Outside = p.tag, p.cfg.Self, net, p.parents, p.server
	cfg.Subscribe = func(now mesh.Time, i int) { p.fetcher.Subscribe(now, i, max(p.aim(), 1), p.budget.Upload()) }
	cfg.Forget = func(i int) { p.fetcher.Forget(i) }
	cfg.Wait = p.fetcher.Wait
	cfg.Claim = func(now mesh.Time, addr mesh.Addr) { p.neighbours.Yield(now, addr) }
	cfg.Release = func(addr mesh.Addr) { p.neighbours.Release(addr) }
	return site.New(cfg)
}

// outsideMeter is the driver's meter, less what has gone to mates.
func (p *Peer) outsideMeter() mesh.Meter {
	if p.cfg.Meter == nil {
		return nil
	}
	var shown int64
	return func() int64 {
		if p.site == nil {
			return p.cfg.Meter()
		}
		shown = max(shown, p.cfg.Meter()-p.site.Sent())
		return shown
	}
}

// locate takes what a tracker says of where the viewer is. A relay serves whoever comes, wherever it is.
func (p *Peer) locate(now mesh.Time, tracker mesh.Addr, m *wire.Introduction) {
	if p.cfg.RelayKey == nil {
		p.neighbours.Locate(m.Where.Provider)
		p.site.Locate(now, tracker, m.Where)
	}
}

// tendSite is called at each tick.
func (p *Peer) tendSite(now mesh.Time) {
	f := p.window.Format()
	v := site.Viewer{Format: f, Limit: p.budget.Limit(), Capped: f.Within(p.cfg.MostKbps) < len(f.Ladder)}
	if p.window.IsOpen() && p.clock.Known() && p.aim() > 0 {
		v.Layers, v.Since = max(p.aim(), p.playout.Layers()), p.clock.Earliest(now)-(now-p.joined)
		v.Narrow = p.downlink.Layers(f) <= min(p.aim(), len(f.Ladder)-1)
		if f.Sliced { // what it lacks, it buys
			v.Layers, v.Narrow = stream.MaxLayers, false
		}
	}
	if p.site.Tick(now, v); p.site.Follows() != p.followed && p.window.IsOpen() {
		p.followed = !p.followed
		p.downlink.Reroute(now)
	}
	p.budget.Confine(p.site.OutsideLimit())
}

// serve sends what there is room for, to children and to mates. Gained says that the viewer has a new piece.
func (p *Peer) serve(now mesh.Time, gained bool) {
	p.server.Serve(now)
	p.site.Serve(now, gained)
	p.budget.Beside(now, p.site.Sent())
}

// follow takes the place of the rest of [Peer.adapt] in a viewer that follows. It still hears the tide, in case it should have to lead.
func (p *Peer) follow(now mesh.Time) {
	p.tide.Listen(now, tide.Viewer{Format: p.window.Format(), Aim: p.aim(), Goodput: p.budget.Goodput(), Dialling: true, Started: p.playout.Watching()})
	if p.gate.Review(now, p.forAdmission(now)) {
		p.playout.Forgive()
	}
	means := p.reviewMeans(now)
	if layers := p.site.Layers(); layers > 0 {
		means.Origin = 0
		p.plan.Set(now, p.forQuality(now), means, max(layers, p.outsideLayers()))
	}
}

// outsideLayers returns how many the mesh gives anyone, or 0 if the viewer has no word of that.
func (p *Peer) outsideLayers() (layers int) {
	f := p.window.Format()
	if f.Sliced || p.parents.Trusted() == 0 {
		return 0
	}
	for layers < len(f.Ladder) && f.Rate(layers+1) <= sureTide*p.tide.Level() {
		layers++
	}
	return layers
}

// forSite says how a segment was served. One that shares nothing adds a layer as it can pay to ask, and only to new segments.
func (p *Peer) forSite(seq uint32, whole int) site.Segment {
	seg := site.Segment{Had: whole, Sought: p.aim()}
	if p.budget.Limit() < 0 {
		seg.Sought = max(min(p.aim(), p.window.Aim(seq)), 1)
	}
	if p.site.Follows() && p.window.Slot(seq) != nil {
		seg.Outside = min(p.outsideLayers(), p.aim())
	}
	return seg
}

// chooseLayers follows the tide. But a site's picture gets no worse until a new lead knows better, and what that lead then tries is not held against it.
func (p *Peer) chooseLayers(now mesh.Time, means quality.Means) {
	if p.site.Followed(now - leadSettles) {
		p.plan.Undamp()
	}
	if p.newLead(now) {
		means.Tide = max(means.Tide, p.window.Format().Rate(p.plan.Layers()))
	}
	p.plan.Follow(now, p.forQuality(now), means)
}

// amongMates is what a viewer that follows goes by, to keep its place. It costs the mesh nothing.
func (p *Peer) amongMates() admission.Reading {
	return admission.Reading{
		Delay: p.window.Format().Delay, Cover: admission.EndlessCover, Measured: true, Watching: p.playout.Watching(), InHand: 1, Served: true,
	}
}

// newLead reports whether the viewer has so lately followed that its links to the mesh are not yet typical.
func (p *Peer) newLead(now mesh.Time) bool { return p.site.Followed(now - neighbours.FindingFeet) }
