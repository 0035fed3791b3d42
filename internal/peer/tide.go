package peer

// The tide is the rate that the mesh can give each viewer. Nobody sets it. It is
// the product of two figures on which neighbours come to agree, because each
// takes its parents' consensus, nudges it by what it sees, and passes it on:
//
//   - supply, the mesh's upload for each viewer. The shares of a viewer's parents
//     add up to a sample of it, so it follows arrivals and departures at once.
//   - yield, the part of that which can be turned into video. It creeps up while
//     uplinks are idle, and down while children ask for old blocks.

import (
	"math"
	"math/rand/v2"
	"time"

	"layermesh/internal/mesh"
	"layermesh/internal/stream"
	"layermesh/internal/wire"
)

const (
	// supplyGain is the weight of a viewer's own sample in the supply it reports.
	supplyGain = 0.3
	// believableShare is the most, in usual shares, that one parent adds to that sample.
	believableShare = 4
	// credulity is the most that a viewer will believe of the supply, as a multiple of
	// what a full set of parents like its own would give.
	credulity = 2
	// linkingUp is how long a newcomer takes to have children that count on it.
	linkingUp = 2 * time.Second
	// firstYield is where a new mesh starts.
	firstYield = 0.8
	// comfortable is how old, as a part of the delay, the older requests should
	// be. A mesh with no backlog leaves slow uplinks idle.
	comfortable = 0.5
	// The yield moves each second by idleGain of the idle part of the uplink, by
	// lateGain of the distance from comfortable, and by alarmGain of the square of
	// any excess. Lateness is itself a sum of past excess, so without damping by
	// its change the tide would swing.
	idleGain  = 0.08
	lateGain  = 0.05
	alarmGain = 0.15
	damping   = 0.8
	// Of the supply, at most payloadShare less fixedOverhead bytes a second can be
	// video. The yield closes the gap to that by no more than boundGain a second,
	// unless the uplink is over plainIdle idle, which shows the supply underrated.
	payloadShare  = 0.96
	fixedOverhead = 3000
	boundGain     = 0.3
	plainIdle     = 0.3
	// missGain is how fast the yield falls while the viewer misses its aim. In an audience
	// fed mostly by the origin, nothing else shows that the tide is too high.
	missGain = 0.05
	// smoothing is the weight of the latest reading of idleness or lateness.
	smoothing = 0.3
	// springTide, a multiple of the whole ladder, is as far as idleness lifts the
	// tide. Any further and it would be slow to come down.
	springTide = 1.15
)

// opinion is the two figures behind the tide. It is zero until one is formed.
type opinion struct {
	supply float64 // bytes a second
	yield  float64
}

func (o opinion) level() float64 { return o.supply * o.yield }

// tide is a viewer's view of what the mesh can carry.
type tide struct {
	opinion         // its parents' consensus
	vote    opinion // what it tells its children
	covered int     // the layers whose marks the tide covers, as far as its own link allows
	aim     int     // layers; 0 while queued
	lot     float64 // drawn once, from 0 to 1: it places the viewer's marks

	retreat    mesh.Time // until when it fetches only the base
	upset      mesh.Time // when the viewer joined, or was last cut off
	idle, late float64
	asks, ages [2]float64 // the fading sums behind late
	at         mesh.Time  // of the last reading
	sent       int64      // by then
}

func newTide(now mesh.Time, rng *rand.Rand) tide {
	return tide{covered: 1, aim: 1, lot: rng.Float64(), at: now, upset: now}
}

// report is what the viewer tells its children.
func (p *Peer) report() wire.Report {
	r := wire.Report{Upload: p.upload(), Share: p.share(0), Supply: p.tide.vote.supply, Yield: p.tide.vote.yield}
	if p.tide.aim > 0 {
		r.Aim = p.tide.covered
	}
	return r
}

// moveTide forms the viewer's opinion afresh, and sets its aim by it.
func (p *Peer) moveTide(now mesh.Time) {
	t := &p.tide
	if !p.window.known() || !p.clock.Known() {
		return
	}
	// Cut off from the stream, a viewer learns nothing of what the mesh can carry.
	if p.starved(now) && t.aim > 0 {
		t.upset = now
		return
	}
	supply, ok := p.parents.consensus(func(r *wire.Report) float64 { return r.Supply })
	yield, _ := p.parents.consensus(func(r *wire.Report) float64 { return r.Yield })
	switch {
	case ok:
		t.opinion = opinion{min(supply, p.credibleSupply()), yield}
	case t.supply > 0 && (t.aim > 0 || p.parents.index(mesh.Origin) < 0):
		t.opinion = t.vote
	case p.parents.index(mesh.Origin) >= 0 && p.parents.hearsay() == 0 && p.heardAll(now):
		// The first viewers found the tide. The origin's upload will not go far.
		// Nor have they any links to each other yet, which is no reason to queue.
		base := p.window.format.Rate(1)
		t.opinion = opinion{min(max(p.ownSupply(now), baseOnlyCover*base), max(p.upload(), roomyCover*base)), firstYield}
	}
	if t.supply == 0 {
		return
	}
	p.castVote(now)
	p.takeAim(now)
}

// heardAll reports whether the viewer has heard from all whom it has approached.
// A latecomer that the origin answers first must not take itself for the first.
func (p *Peer) heardAll(now mesh.Time) bool {
	return now-p.joined > earlyWait || p.pending(now, asChild) == 0 && p.parents.heardLately(now) == p.parents.count()
}

// promised returns the part by which the supply will grow when the newcomers among
// the viewer's children have children too. They take links seconds before they give
// any, so without this a growing mesh would look poorer than it is. Their uploads are
// only claims, and count for no more than the supply.
func (p *Peer) promised(now mesh.Time) (part float64) {
	for _, c := range p.server.Children() {
		if c.Childless && c.Aim > 0 && !c.Glutton && now-c.Since < linkingUp {
			part += min(c.Upload/p.tide.supply, 1)
		}
	}
	return part / float64(max(p.server.Watching(), 1))
}

// ownSupply returns the upload behind the viewer's own links.
func (p *Peer) ownSupply(now mesh.Time) (supply float64) {
	usual, _ := p.usualShare()
	for i := range p.parents.each() {
		switch q := &p.parents.all[i]; {
		case q.quiet(now): // probably gone, and waiting to be sure would slow the tide
		case q.addr == mesh.Origin:
			supply += q.report.Share
		case q.helper():
			supply += min(q.report.Share, usual)
		case q.proven():
			supply += min(q.report.Share, believableShare*usual)
		case q.answered && q.via != 0:
			supply += usual
		}
	}
	return supply
}

// credibleSupply returns the most that the supply can be. In a young mesh a boaster
// may be first with an opinion. Everyone then repeats it, so that no trimming helps,
// and honest samples alone would take a quarter of a minute to wear it down.
func (p *Peer) credibleSupply() float64 {
	share := p.parents.median(func(q *parent) float64 {
		if q.addr == mesh.Origin || q.helper() {
			return 0
		}
		return q.report.Share
	})
	if share == 0 {
		return math.Inf(1)
	}
	supply := share * float64(max(p.parents.wanted, leastParents))
	if i := p.parents.index(mesh.Origin); i >= 0 {
		supply += p.parents.all[i].report.Share
	}
	return credulity * max(supply, p.window.format.Rate(1))
}

// castVote nudges the consensus by what this viewer sees.
func (p *Peer) castVote(now mesh.Time) {
	t := &p.tide
	if capacity := p.up.Rate() * (now - t.at).Seconds(); capacity > 0 {
		t.idle += smoothing * (1 - float64(p.up.Sent()-t.sent)/capacity - t.idle)
	}
	wasLate := t.late
	t.at, t.sent, t.late = now, p.up.Sent(), p.lateness(now)

	// A newcomer's links are not yet typical, nor are those of one that is queued.
	settled := now-t.upset > trial
	if t.vote = t.opinion; t.aim > 0 && (settled || p.parentsShort() <= 0 || p.parents.index(mesh.Origin) >= 0 && t.upset == p.joined) {
		t.vote.supply += supplyGain * (p.ownSupply(now)*(1+p.promised(now)) - t.supply)
	}
	if t.aim == 0 || !settled {
		return
	}

	over := max(t.late-comfortable, 0)
	push := lateGain*(comfortable-t.late) - alarmGain*over*over
	if p.playout.FellShort() {
		push = min(push, 0) - missGain
	} else {
		push += idleGain * t.idle * (1 + 2*t.idle)
	}
	push = min(push, boundGain*p.headroom())
	t.vote.yield *= 1 + upkeep.Seconds()*push - damping*(t.late-wasLate)
	most := max(firstYield, springTide*p.window.format.Rate(stream.MaxLayers)/t.supply)
	if p.cover() < baseOnlyCover {
		most = firstYield
	}
	t.vote.yield = min(max(t.vote.yield, firstYield/max(p.cover(), 1)), most)
}

// headroom returns by what part the supply exceeds what children aim for. It
// stops the tide at what the mesh can send, long before lateness would show it.
func (p *Peer) headroom() float64 {
	t, demand := &p.tide, 0.0
	for _, c := range p.server.Children() {
		if !c.Glutton {
			demand += p.window.format.Rate(c.Aim)
		}
	}
	if demand == 0 {
		return 0
	}
	demand /= float64(max(p.server.Watching(), 1))
	return 1 - demand/(max(payloadShare*t.supply-fixedOverhead, t.supply/2)) + max(t.idle-plainIdle, 0)
}

// lateness returns how old, as a part of the delay, the older of the blocks are
// that children ask for: a mean of fourth powers, in which they dominate. The
// base is counted apart, or in a tight mesh its many requests would hide the rest.
func (p *Peer) lateness(now mesh.Time) float64 {
	t, late := &p.tide, 0.0
	for k := range t.asks {
		t.asks[k], t.ages[k] = t.asks[k]*(1-smoothing), t.ages[k]*(1-smoothing)
		for slot := range p.server.All() {
			age := min(max(p.clock.Age(now, slot.Manifest), 0), 1)
			t.asks[k] += float64(slot.Asked[k])
			t.ages[k] += float64(slot.Asked[k]) * age * age * age * age
			slot.Asked[k] = 0
		}
		late = max(late, t.ages[k]/(t.asks[k]+smoothing))
	}
	return math.Sqrt(math.Sqrt(late))
}
