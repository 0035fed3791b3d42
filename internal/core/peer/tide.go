package peer

// Gathering what packages tide and admission go by, and acting on what they say.

import (
	"cmp"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/admission"
	"layermesh/internal/core/peer/tide"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
)

const (
	// believableShare is the most, in usual shares, that one parent adds to a sample of the supply.
	believableShare = 4
	// linkingUp is how long a newcomer takes to have children that count on it.
	linkingUp = 2 * time.Second
)

// report is what the viewer tells its children.
func (p *Peer) report() wire.Report {
	vote := p.tide.Vote()
	r := wire.Report{Upload: p.goodput(), Share: p.share(0), Supply: vote.Supply, Yield: vote.Yield}
	if p.aim > 0 {
		r.Aim = p.quality.Covered()
	}
	return r
}

// moveTide forms the viewer's opinion afresh, and sets its aim by it.
func (p *Peer) moveTide(now mesh.Time) {
	if !p.window.known() || !p.clock.Known() {
		return
	}
	// Cut off from the stream, a viewer learns nothing of what the mesh can carry.
	if p.starved(now) && p.aim > 0 {
		p.upset = now
		return
	}
	var room [maxParents]tide.Opinion
	votes := p.parents.votes(room[:0])
	heard := p.tide.Listen(votes, p.yardstick(votes))
	if !heard && (!p.tide.Known() || p.aim == 0) && p.parents.index(mesh.Origin) >= 0 && p.parents.hearsay() == 0 && p.heardAll(now) {
		// The first viewers found the tide. The origin's upload will not go far.
		// Nor have they any links to each other yet, which is no reason to queue.
		base := p.window.format.Rate(1)
		p.tide.Found(min(max(p.parents.supply(now), admission.TightCover*base), max(p.goodput(), admission.RoomyCover*base)))
	}
	if p.tide.Known() {
		s := p.sample(now)
		p.tide.Measure(s, p.window.format)
		p.admit(now, s.Lateness)
		p.takeAim(now)
	}
}

// yardstick returns the supply by which to judge votes, which is what the viewer's links imply. But if
// they all happened to be poor it would believe nobody, and would queue in a mesh with room. So it grants
// what even the gloomiest of several parents says: up to a roomy cover, or all of it while it takes no samples.
func (p *Peer) yardstick(votes []tide.Opinion) float64 {
	implied := p.parents.impliedSupply()
	if len(votes) < fewParents {
		return implied
	}
	granted := slices.MinFunc(votes, func(a, b tide.Opinion) int { return cmp.Compare(a.Supply, b.Supply) }).Supply
	if p.aim > 0 {
		granted = min(granted, admission.RoomyCover*p.window.format.Rate(1))
	}
	return max(implied, granted)
}

// heardAll reports whether the viewer has heard from all whom it has approached.
// A latecomer that the origin answers first must not take itself for the first.
func (p *Peer) heardAll(now mesh.Time) bool {
	return now-p.joined > earlyWait || p.pending(now, asChild) == 0 && p.parents.heardLately(now) == p.parents.count()
}

// sample measures the mesh from where the viewer stands. A newcomer's links are not yet
// typical, nor are those of one that is queued.
func (p *Peer) sample(now mesh.Time) tide.Sample {
	s := tide.Sample{
		Lateness:  p.server.Lateness(func(m *stream.Manifest) float64 { return p.clock.Age(now, m) }),
		FellShort: p.playout.FellShort(), Tight: p.cover() < admission.TightCover,
	}
	settled := now-p.upset > trial
	if p.aim > 0 && (settled || p.parentsShort() <= 0 || p.parents.index(mesh.Origin) >= 0 && p.upset == p.joined) {
		// Newcomers take links seconds before they give any, so without what they
		// promise, a growing mesh would look poorer than it is.
		s.Supply = max(p.parents.supply(now), 1) * (1 + p.server.Promised(now-linkingUp, p.supply()))
	}
	if p.aim > 0 && settled {
		s.Demand = cmp.Or(p.server.Demand(), p.window.format.Rate(p.aim))
	}
	return s
}

// admit decides whether the viewer watches or waits.
func (p *Peer) admit(now mesh.Time, lateness float64) {
	base := p.window.format.Rate(1)
	if p.cfg.Rules.Layers == nil && p.gate.Review(now, admission.Reading{
		Cover: p.cover(), OwnCover: p.parents.supply(now) / base, Brings: p.goodput() / base, Measured: p.up.Measured(),
		Lateness: lateness, Waiting: p.playout.Waiting(now), Dark: p.playout.Dark(), LetDown: p.playout.LetDown(),
	}) {
		p.playout.Forgive()
	}
}

func (p *Peer) supply() float64 { return p.tide.Belief().Supply }

// cover returns the supply in base layers.
func (p *Peer) cover() float64 { return p.supply() / p.window.format.Rate(1) }

// roomy reports whether the mesh has upload well beyond what the base needs.
func (p *Peer) roomy() bool { return p.room(admission.RoomyCover) >= 1 }

// room returns how far the cover has come towards an ample one, from 0 to 1. A
// newcomer has to take the word of parents that have yet to prove themselves.
func (p *Peer) room(ample float64) float64 {
	supply := p.supply()
	if supply == 0 {
		if supply = p.parents.hearsay(); supply == 0 {
			return 1
		}
	}
	return p.gate.Room(supply/p.window.format.Rate(1), ample)
}
