package peer

import (
	"math"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/admission"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
)

const (
	// A viewer keeps leastParents, and one more for each supplyPerParent bytes a
	// second of supply, up to mostParents. One that is queued keeps queuedParents.
	leastParents    = 7
	mostParents     = 16
	supplyPerParent = 35_000
	queuedParents   = 4
	// degreeSlack is how far the ideal number may stray before the viewer follows it.
	degreeSlack = 0.8
	// With fewer than fewParents alive, it is in danger of being cut off.
	fewParents = 3
	// Whatever reason it has to keep fewer than usual, it keeps leanParents.
	leanParents = 5

	// swapGain is how much better an inviter's share must be than the worst parent's.
	swapGain = 1.15
	// mostOnTrial is how many parents beyond those it needs a viewer will try at once.
	mostOnTrial = 3
	// restlessness is how long, on average, a queued viewer keeps the same parents.
	restlessness = 3 * time.Second
	// reunion is how long after being cut off a viewer seeks out the parents it lost.
	reunion = 10 * time.Second
	// trial is how long a new parent has to deliver something.
	trial = 6 * time.Second
	// mostFailures is how many requests in a row a parent may refuse. One that it
	// leaves unanswered counts as silenceCost.
	mostFailures = 32
	silenceCost  = 8
	// noExcuse is the upload, if claimed, at which silence cannot be mere slowness.
	noExcuse = 500_000
	// originRetry is how often a former child of the origin tries to get back to it. An
	// unanswered try is given dialDoubt, and the time to send originPatience handshakes.
	originRetry    = 400 * time.Millisecond
	originPatience = 4
)

// parentsShort returns how many more reliable parents the viewer needs.
func (p *Peer) parentsShort() int {
	reliable, _, _ := p.parents.kinds()
	return p.parents.wanted - reliable
}

// reviewDegree sets the number of parents by the supply, since a richer mesh can
// afford more adverts. It ignores the aim, so that all sample the supply alike.
func (p *Peer) reviewDegree(now mesh.Time) {
	if parents := p.cfg.Rules.Parents; parents != nil {
		p.parents.wanted = parents(p.Stats())
		return
	}
	if p.parents.originVia != 0 && now-p.parents.originLost < trial {
		return // it may be back soon, and until then no other parent will have anything new
	}
	ideal := min(leastParents+min(p.supply(), p.window.format.Rate(stream.MaxLayers))/supplyPerParent, mostParents) + p.lot - 0.5
	// The origin stands in for as many parents as its share is worth, which frees
	// their links, and so brings its upload into everyone's reading of the supply.
	if i := p.parents.index(mesh.Origin); i >= 0 && p.supply() > 0 {
		ideal = min(ideal, max(ideal*(1-p.parents.all[i].report.Share/p.supply())+1, leanParents))
	}
	if now < p.choke.until+convalescence {
		ideal = min(ideal, max(1+p.dialsASecond(), leanParents)) // each costs too much to find and to ask
	}
	if p.aim == 0 {
		ideal = queuedParents
	}
	if p.supply() > 0 && math.Abs(ideal-float64(p.parents.wanted)) > degreeSlack {
		p.parents.wanted = int(ideal + 0.5)
	}
}

// lonely reports whether the viewer needs a tracker to find more of the mesh.
func (p *Peer) lonely(now mesh.Time) bool {
	stuck := len(p.contacts.suppliers) == 0 || now-p.joined > trial
	return p.parents.heardLately(now) < min(p.parents.wanted, fewParents+1) && stuck || p.failing(now)
}

// loseOrigin notes that the origin went without dismissing this child. It has
// probably crashed, and will need its children back the moment it restarts.
func (p *Peer) loseOrigin(addr mesh.Addr) {
	if i := p.parents.index(addr); i >= 0 && addr == mesh.Origin {
		p.parents.originVia, p.parents.originLost = p.parents.all[i].via, p.parents.all[i].heard
	}
}

func (p *Peer) addParent(now mesh.Time, c contact) {
	if p.parents.index(c.addr) >= 0 {
		return
	}
	i := slices.Index(p.parents.addrs[:], 0)
	if i < 0 {
		p.unsubscribe(now, c.addr)
		return
	}
	p.parents.used |= 1 << i
	p.parents.addrs[i], p.parents.all[i] = c.addr, parent{contact: c, since: now, heard: now, offered: now, fetched: p.fetched()}
	if c.addr == mesh.Origin {
		// Show it how far the stream has got, in case it has forgotten.
		if m := p.server.Newest(); m != nil {
			p.up.SendPiece(now, c.addr, wire.Piece{Ref: wire.Ref{Seq: m.Seq}}, m.Raw)
		}
		p.parents.originVia = 0
	}
	p.subscribe(now, &p.parents.all[i])
	if c.addr != mesh.Origin && p.parentsShort() > 0 {
		p.askContactsOf(now, &p.parents.all[i])
	}
}

func (p *Peer) subscribe(now mesh.Time, q *parent) {
	m := wire.Subscribe{Stream: p.tag, Aim: p.aim, Upload: p.upload(), Childless: p.server.Watching() == 0}
	if newest := p.server.Newest(); newest != nil {
		m.Beyond = newest.Seq + 1
	}
	q.told, q.toldAim, q.missed = now, m.Aim, false
	q.subscribed, q.earned = now, 0 // it may have forgotten the viewer, and start its count afresh
	p.up.Send(now, q.addr, m.Append(p.up.Buffer()))
}

func (p *Peer) unsubscribe(now mesh.Time, addr mesh.Addr) {
	p.forgetParent(addr)
	p.up.Send(now, addr, wire.KindUnsubscribe.Append(p.up.Buffer()))
	p.release(addr)
}

func (p *Peer) forgetParent(addr mesh.Addr) {
	if i := p.parents.index(addr); i >= 0 {
		p.parents.used &^= 1 << i
		p.parents.addrs[i] = 0
		p.window.forgetHolder(i)
		p.open = slices.DeleteFunc(p.open, func(r request) bool { return r.parent == i })
	}
}

// onInvite takes the inviter on trial, if it promises to be an improvement.
func (p *Peer) onInvite(now mesh.Time, from mesh.Addr, f mesh.Frame) error {
	var m wire.Invite
	if m.Decode(f) != nil || m.Stream != p.tag || p.contacts.shuns(now, from) {
		return wire.ErrMalformed
	}
	worst := p.mostCrowdedParent()
	better := worst != nil && m.Share > swapGain*worst.report.Share
	_, onTrial, helpers := p.parents.kinds()
	welcome := better || p.parentsShort() > 0
	if m.Share == 0 { // it is queued, and offers to help
		welcome = helpers < mostHelpers && p.window.known() && !p.roomy()
	}
	// An inviter can end its trial by claiming to be queued, so keep places back.
	welcome = welcome && helpers+mostOnTrial+mostParents < maxParents
	if p.parents.index(from) >= 0 || p.aim > 0 && onTrial < mostOnTrial && welcome && !p.contacts.doubted.has(now, from) {
		p.addParent(now, contact{addr: from})
	} else {
		p.unsubscribe(now, from)
	}
	return nil
}

// mostCrowdedParent returns the parent with the least share to give, or nil.
func (p *Peer) mostCrowdedParent() (worst *parent) {
	for i := range p.parents.each() {
		if q := &p.parents.all[i]; q.answered && q.addr != mesh.Origin && !q.helper() && (worst == nil || q.report.Share < worst.report.Share) {
			worst = q
		}
	}
	return worst
}

// leastWantedParent returns the first to part with, or nil. Liars are often fast, so going
// by share alone, a viewer would in time be left with nobody else.
func (p *Peer) leastWantedParent(now mesh.Time) *parent {
	worst := p.mostCrowdedParent()
	for i := range members(p.parents.discredited(now)) {
		if q := &p.parents.all[i]; q.addr != mesh.Origin {
			worst = q
		}
	}
	return worst
}

// findParents dials until the viewer has, or soon will have, the parents it needs.
func (p *Peer) findParents(now mesh.Time) {
	if via := p.parents.originVia; via != 0 && now >= p.parents.originNext {
		if i := p.dialing(mesh.Origin); i >= 0 && now-p.dials[i].at > dialDoubt+time.Duration(originPatience/p.dialsASecond()*float64(time.Second)) {
			p.abandonDial(i)
		}
		p.dialOrigin(now, via)
		p.parents.originNext = now + originRetry
	}

	short := p.parentsShort()
	if short <= 0 {
		return
	}
	for _, k := range p.server.Children() {
		if short > p.pending(now, asChild) && k.Aim > 0 && k.Upload > p.supply()/2 && p.aim > 0 {
			p.reciprocate(now, k.Addr, asChild)
		}
	}
	c := &p.contacts
	for pending := p.pending(now, asChild); pending < min(short, joinDials) && p.mayDial(now); {
		from := &c.suppliers
		if len(*from) == 0 {
			from = &c.audience
		}
		if len(*from) == 0 {
			return
		}
		if p.dial(now, p.pick(from), asChild) {
			pending++
		}
	}
}

// reviewNeighbours parts with the neighbours that are gone or not worth keeping,
// and invites children if there is upload to spare.
func (p *Peer) reviewNeighbours(now mesh.Time) {
	for len(p.dials) > 0 && now-p.dials[0].at > dialTimeout {
		p.abandonDial(0)
	}
	p.server.Review(now, p.release)
	p.reviewDegree(now)
	p.reviewParents(now)
	invited := p.recruit(now)

	c := &p.contacts
	if p.parentsShort() > 0 && len(c.suppliers) < joinDials {
		p.askContacts(now)
	}
	for range (invited + namedChildren - 2) / (namedChildren - 1) {
		p.askContacts(now)
	}
	if p.mayDial(now) {
		p.reachOut(now)
	}
}

// reviewParents parts with those that are gone or failing, and with the least
// wanted if there are more than enough.
func (p *Peer) reviewParents(now mesh.Time) {
	settled := 0
	for i := range p.parents.each() {
		q := &p.parents.all[i]
		if p.ticks%creepTicks == 0 {
			q.transit++
		}
		switch {
		case p.gone(now, q):
			if q.proven() {
				p.contacts.lost.add(q.contact)
			}
			addr := q.addr
			p.loseOrigin(addr)
			p.forget(addr)
			p.up.Hangup(addr)
		case q.addr == mesh.Origin:
		case q.helper() && p.aim == 0 && (p.parentsShort() < 2 || p.parents.count() > queuedParents):
			// It has little but manifests to offer, which matter only if there is nobody else.
			p.unsubscribe(now, q.addr)
		case !q.proven() && q.failures >= silenceCost && q.report.Upload > noExcuse:
			p.shun(now, q.addr)
		case q.answered && !p.barren(now, q) && (p.choked(now) || p.parents.count() <= fewParents):
			// The fault may be the viewer's own, and a poor parent is better than none.
		case !q.proven() && q.failures >= silenceCost, p.barren(now, q), q.failures >= mostFailures && p.starved(now):
			p.contacts.doubted.add(q.addr, now+doubting)
			p.unsubscribe(now, q.addr)
		case q.failures >= mostFailures, !q.proven() && now-q.since > trial && (q.via == 0 || p.parentsShort() < 0):
			p.unsubscribe(now, q.addr)
		case q.proven() && !q.helper():
			settled++
		}
	}
	// A queued viewer's few parents may all underrate the supply, so it keeps changing them.
	restless := p.aim == 0 && p.parentsShort() == 0 && p.rng.Float64() < upkeep.Seconds()/restlessness.Seconds()
	if worst := p.leastWantedParent(now); (settled > p.parents.wanted || restless) && worst != nil {
		p.unsubscribe(now, worst.addr)
	}
}

// gone reports whether to give up a parent for its silence. If no other is being heard either,
// one frame may be crawling down the viewer's own link. Hanging up would lose the only sign
// that the link is congested, so a viewer that will owe skips waits until the first is due.
func (p *Peer) gone(now mesh.Time, q *parent) bool {
	if now-q.heard <= goneAfter && (q.addr != mesh.Origin || !q.quiet(now)) {
		return false
	}
	f, silence := p.window.format, now-p.heard
	deaf := silence >= upkeep && p.heard-q.heard <= quietAfter
	soleOrigin := q.addr == mesh.Origin && p.parents.count() == 1 // it will need its children back at once
	return !deaf || soleOrigin || !p.playout.Started() || silence > f.Delay+f.Segment
}

// barren reports whether a parent has offered nothing for as long as a trial, while
// others sent that much of the base, or has lost every request that it would allow.
func (p *Peer) barren(now mesh.Time, q *parent) bool {
	idle := now-q.offered > trial && float64(p.fetched()-q.fetched) > p.window.format.Rate(1)*trial.Seconds()
	return idle && !q.helper() || q.earned < 0
}

func (p *Peer) fetched() int64 { return p.stats.FromOrigin + p.stats.FromPeers }

// reachOut tries for more parents than usual while those that the viewer has are
// failing it, since they may all be cut off together. Afterwards it goes back to
// each parent that it lost. Those who were cut off will have found each other, and
// would otherwise remain an island, fed by the few links that ended their hunger.
func (p *Peer) reachOut(now mesh.Time) {
	c := &p.contacts
	switch {
	case len(c.lost) == 0:
	case p.starved(now):
		p.dial(now, c.lost[p.rng.IntN(len(c.lost))], asChild)
	case now-p.upset < reunion:
		p.dial(now, p.pick(&c.lost), asChild)
		c.ventures = max(c.ventures, 1)
	}
	if p.failing(now) && len(c.audience) > 0 && p.parentsShort() > -mostOnTrial {
		p.dial(now, p.pick(&c.audience), asChild)
	}
}

// failing reports whether the viewer is going without the stream or its base, or soon may.
func (p *Peer) failing(now mesh.Time) bool {
	return p.starved(now) || p.playout.Dark() > 1 || p.underfed(now)
}

// underfed reports whether the viewer's parents are a poor corner of the mesh. A poor corner
// underrates the cover too, so that need not look roomy once the viewer has a settled place.
func (p *Peer) underfed(now mesh.Time) bool {
	settled := p.aim > 0 && now-p.gate.Since() > trial
	return now-p.joined > trial && p.supply() > 0 && (settled || p.roomy()) && p.parents.supply(now) < min(p.supply()/2, admission.RoomyCover*p.window.format.Rate(1))
}
