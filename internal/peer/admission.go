package peer

// Who watches when upload is short.
//
// Nobody keeps the queue. A viewer that would take more than it brings reads the
// mesh's cover, its supply in base layers, and waits while that is too low. A
// reading is seconds old, and a crowd can arrive in less. So a newcomer that brings
// little also asks behind everyone else, and is the first to find the mesh full.

import (
	"cmp"
	"math"
	"time"

	"layermesh/internal/mesh"
)

const (
	// A newcomer is let straight in if the mean of its firstReadings of the cover
	// is over openCover.
	firstReadings = 4
	openCover     = 1.2
	// One that was queued is let in with a chance that rises steeply from there, to
	// entryRate a second at owedCover, unless base requests are older than entryLateness.
	owedCover     = 1.24
	entryRate     = 0.2
	entryLateness = 0.65
	// Beyond owedCover everyone is owed a place. They take turns over longestTurn, those
	// who bring most first, because the cover takes seconds to show who has come in.
	longestTurn = 8 * time.Second
	// Until its first picture, a viewer goes back to the queue with a chance each
	// second of withdrawRate times the cover's shortfall from withdrawCover.
	withdrawCover = 1.18
	withdrawRate  = 10
	// After that it gives up its place with a chance of shedRate times the shortfall
	// from shedCover; plus, since the cover may be wrong, skipRate times the part of
	// recent segments that let it down, beyond forgivenSkips. That chance fades over
	// seniority, to seniorDuty of what it was.
	shedCover     = 1.13
	shedRate      = 2
	skipRate      = 2
	forgivenSkips = 0.04
	seniority     = 30 * time.Second
	seniorDuty    = 0.15
	// A viewer gives up deferWeight of priority for a whole burden, and roomyDefer of
	// that in a roomy mesh, where it would otherwise rank behind every upper layer.
	deferWeight = 100
	roomyDefer  = 0.5
	// With more than heavyBurden, it leaves a tight mesh on its second skip.
	heavyBurden = 0.2
	// Under baseOnlyCover nobody takes more than the base, since others may be waiting.
	baseOnlyCover = 1.35
	// For wariness after a mesh was full, nobody hurries or takes a second layer on a cover
	// under waryCover: it is high only because those who bring least have yet to come back.
	wariness  = 10 * time.Second
	waryCover = 2.2
	// paysItsWay is the upload, in base layers, at which a viewer brings as much
	// as it costs. Such a viewer is never queued for want of cover.
	paysItsWay = 1.25
	// roomyCover is where a mesh can afford haste: a first picture at once, or a
	// late segment fetched twice over.
	roomyCover = 1.7
	// A viewer that has waited in vain for giveUp segments queues itself, unless there
	// is room, when it needs more parents and not fewer. Any wait lasts leastWait.
	giveUp    = 6
	leastWait = 3 * time.Second
)

// admission is a viewer's place in the mesh.
type admission struct {
	readings int       // of the cover
	cover    float64   // smoothed
	fullAt   mesh.Time // when that was last too low to owe everyone a place
	wary     bool      // that was lately, and the cover is still under waryCover
	since    mesh.Time // when it was introduced, or was last queued or let in
	queued   bool      // ever
	brought  float64   // the most that it has lately brought: a dip may be a bad measurement
	balance  int64     // bytes served less bytes fetched, at the last review
	given    float64   // how fast that grows
}

// cover returns the mesh's upload for each admitted viewer, in base layers.
func (p *Peer) cover() float64 {
	return p.tide.supply / p.window.format.Rate(1)
}

// roomy reports whether the mesh has upload well beyond what the base needs.
func (p *Peer) roomy() bool { return p.haste() >= 1 }

// haste returns how far the mesh can afford to hurry, from 0 to 1.
func (p *Peer) haste() float64 { return p.room(roomyCover) }

// room returns how far the cover has come from baseOnlyCover towards an ample one, from
// 0 to 1. A newcomer has to take the word of parents that have yet to prove themselves.
func (p *Peer) room(ample float64) float64 {
	supply := cmp.Or(p.tide.supply, p.parents.hearsay())
	switch {
	case p.admission.wary:
		return 0
	case supply == 0:
		return 1
	}
	return min(max((supply/p.window.format.Rate(1)-baseOnlyCover)/(ample-baseOnlyCover), 0), 1)
}

// brings returns the viewer's own upload, in base layers. A mere guess does not
// pay its way.
func (p *Peer) brings() float64 {
	brings := p.upload() / p.window.format.Rate(1)
	if !p.up.Measured() {
		return min(brings, 1)
	}
	return brings
}

// juniority is 1 for a viewer that has just been let in, and fades to 0.
func (p *Peer) juniority(now mesh.Time) float64 {
	return math.Exp(-float64(now-p.admission.since) / float64(seniority))
}

// burden is 1 for a newcomer that brings nothing, and 0 for one that brings a base
// layer or has long been watching. It is squared, so that a little short is nearly 0.
func (p *Peer) burden(now mesh.Time) float64 {
	lack := max(1-max(p.brings(), p.admission.brought), 0)
	return lack * lack * p.juniority(now)
}

// deference returns the priority that the viewer gives up on every block. One that
// is queued gives up none: it asks for little, and only to pass it on. Nor does one
// that has a picture and is too light to step back, or it would lose every tie, and
// miss the base in a mesh that has room for it.
func (p *Peer) deference(now mesh.Time) float64 {
	burden, watching := p.burden(now), p.playout.Watching()
	if p.tide.aim == 0 || watching && burden <= heavyBurden {
		return 0
	}
	return deferWeight * burden * (1 - (1-roomyDefer)*p.haste())
}

// readCover brings the viewer's idea of the cover, and of what it gives, up to date.
func (p *Peer) readCover(now mesh.Time) {
	a := &p.admission
	balance := p.server.Served() - p.stats.FromOrigin - p.stats.FromPeers
	a.given += smoothing / 2 * (float64(balance-a.balance)/upkeep.Seconds() - a.given)
	a.balance = balance
	if p.up.Measured() {
		a.brought = max(p.brings(), a.brought*math.Exp(-float64(upkeep)/float64(seniority)))
	}
	a.readings++
	if a.cover += max(smoothing, 1/float64(a.readings)) * (p.cover() - a.cover); a.cover <= owedCover {
		a.fullAt = now
	}
	a.wary = a.fullAt > 0 && now-a.fullAt < wariness && a.cover < waryCover
}

// admitted decides whether the viewer watches or waits.
func (p *Peer) admitted(now mesh.Time) bool {
	p.readCover(now)
	a, brings := &p.admission, p.brings()
	chance := func(perSecond float64) bool { return p.rng.Float64() < perSecond*upkeep.Seconds() }

	in := brings >= paysItsWay
	switch {
	case a.readings < firstReadings:
		return true
	case a.readings == firstReadings:
		in = in || a.cover > openCover
	case p.tide.aim == 0:
		rate := entryRate * math.Pow((min(a.cover, owedCover)-openCover)/(owedCover-openCover), 3) * min(brings, 1)
		turn := float64(longestTurn) * (1 - brings/paysItsWay) * p.tide.lot * owedCover / a.cover
		in = now-a.since > leastWait && (in || float64(now-a.fullAt) > turn || chance(rate) && p.tide.late < entryLateness)
	case p.playout.Waiting(now):
		// It has no picture yet, so it loses nothing by thinking again.
		in = in || !chance(withdrawRate*(withdrawCover-a.cover)) && (p.playout.Dark() < giveUp || p.roomy())
	default:
		// The newest go first, and of them those who bring least.
		duty := (paysItsWay - brings) * (seniorDuty + p.juniority(now))
		var rate float64
		if a.cover < shedCover && p.ownSupply(now) < roomyCover*p.window.format.Rate(1) { // or its parents' gloom is not its own
			rate = shedRate * (shedCover - a.cover)
		}
		if a.cover < baseOnlyCover {
			rate += skipRate * max(p.playout.LetDown()-forgivenSkips, 0)
		}
		in = in || !chance(duty*rate)
	}
	if in != (p.tide.aim > 0) {
		p.changePlaces(now)
	}
	return in
}

// stepBack queues a heavy newcomer that has missed a segment, not for the first
// time. It is served last, so that is the earliest sign that the mesh is overfull.
func (p *Peer) stepBack(now mesh.Time) {
	if p.tide.aim > 0 && p.playout.Skipped() > 1 && !p.roomy() && p.burden(now) > heavyBurden {
		p.tide.aim = 0
		p.changePlaces(now)
	}
}

// changePlaces notes that the viewer has joined the queue, or left it.
func (p *Peer) changePlaces(now mesh.Time) {
	p.admission.since, p.admission.queued = now, true
	p.playout.Forgive()
}
