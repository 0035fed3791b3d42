package peer

// An uplink can be so slow that even requests queue in it. Every parent then seems
// to fail, and looking for others only fills it with handshakes. Yet the base can be
// had for a few hundred bytes a second, if the viewer spends them on nothing else.

import (
	"cmp"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
)

const (
	// A request for a manifest is held up if it takes chokeDelay beyond a round trip,
	// of which no more than longestTrip is put down to distance. A handshake is held
	// up if it takes slowDial, and twice as long as the quickest: the viewer may only be far away.
	chokeDelay  = 500 * time.Millisecond
	longestTrip = 500 * time.Millisecond
	slowDial    = 2 * time.Second
	// chokeSpell is how long the viewer acts on that: about as long as a full queue
	// takes to drain, so that one that is still full is noticed again in time.
	chokeSpell = 4 * time.Second
	// One witness stops it dialling for suspicion: a few handshakes begun while it
	// waited for another would keep the queue full for seconds.
	suspicion = 2 * time.Second
	// For convalescence after that, it keeps no more parents than its uplink can afford.
	convalescence = 8 * time.Second
	// A parent that fails to send a manifest, through no fault of the viewer's, is no witness
	// for disgrace, and is asked for manifests last. That outlasts the wait for a tracker's word.
	disgrace = 6 * time.Second
	// An uplink of briskUplink bytes a second can afford a round of requests in every
	// tick. A slower one gathers them, since each message is mostly its header.
	briskUplink = 12_000
)

// choke is the evidence on the viewer's own uplink.
type choke struct {
	witness   mesh.Addr // who was last asked for something small, if that was held up
	suspected mesh.Time // until when that alone keeps the viewer from dialling
	until     mesh.Time
	through   mesh.Time     // when the latest message to be answered was sent
	clear     mesh.Time     // and the latest to be answered promptly
	quickest  time.Duration // of its handshakes
}

// answered notes that a message sent at the given time has left the uplink, and so
// have all before it.
func (c *choke) answered(sent mesh.Time) { c.through = max(c.through, sent) }

// timeAnswer also notes if the answer was prompt, so that none of them can have waited long.
func (c *choke) timeAnswer(now, sent mesh.Time) {
	if c.answered(sent); now-sent < chokeDelay {
		c.clear = max(c.clear, sent)
	}
}

// requestAnswered learns from a piece or a refusal. It cannot be timed if it may be
// the answer to an earlier request for the same piece, which the viewer gave up on.
func (p *Peer) requestAnswered(now mesh.Time, r request) {
	if r.at < p.parents.all[r.parent].owing {
		p.choke.answered(r.at)
	} else {
		p.choke.timeAnswer(now, r.at)
		if now-r.at < chokeDelay && !p.mayBeChoked(now) {
			p.signs.Served()
		}
	}
}

// choked reports whether the viewer should take no children, blame no parent, and
// shake hands only if it is nearly alone.
func (p *Peer) choked(now mesh.Time) bool { return now < p.choke.until }

// mayBeChoked is also true while there is only one witness, which is enough to hold back handshakes.
func (p *Peer) mayBeChoked(now mesh.Time) bool { return p.choked(now) || now < p.choke.suspected }

// keptWaiting reports whether a request has been held up lately, whoever is to blame.
func (p *Peer) keptWaiting(now mesh.Time) bool {
	return p.choke.witness != 0 || p.parents.discredited(now) != 0
}

func (p *Peer) nearlyAlone(now mesh.Time) bool { return p.parents.heardLately(now) < fewParents-1 }

// ticksToRound returns how many ticks pass between rounds of requests.
func (p *Peer) ticksToRound() int { return min(1+int(briskUplink/p.up.Rate()), upkeepTicks) }

// heldUp reports whether a request had not reached a parent long after it should
// have, going by a frame that would have come at the given time but for queues.
func (r *request) heldUp(q *parent, frame mesh.Time) bool {
	return frame-r.at > min(q.rtt, longestTrip)+chokeDelay
}

// missManifest learns from an advert that came before a manifest, which a parent
// sends at once. In a badly choked uplink, waiting for the answer would take too long.
func (p *Peer) missManifest(now mesh.Time, i int, advert mesh.Time) {
	q := &p.parents.all[i]
	if !q.proven() && (q.via == 0 || q.report.Upload > noExcuse) {
		return // it may be a liar that never answers
	}
	for k := range p.open {
		if r := &p.open[k]; r.parent == i && r.Piece == stream.ManifestPiece && r.heldUp(q, advert) {
			p.examine(now, q, r.at)
			return
		}
	}
}

// examine weighs a parent's slowness over a request. Anyone can be slow on purpose, so
// if something sent since was answered promptly, the parent is discredited instead.
func (p *Peer) examine(now mesh.Time, q *parent, asked mesh.Time) {
	if asked <= p.choke.clear {
		q.discredited = now + disgrace
		if p.starved(now) { // it cannot afford to sit out a verdict that rested on such witnesses
			p.choke.until = min(p.choke.until, now)
		}
	}
	if now >= q.discredited {
		p.witness(now, q.addr, true)
	} else if p.choke.witness == q.addr {
		p.witness(now, q.addr, false)
	}
}

// timeHandshake learns from how long a dial took to be answered.
func (p *Peer) timeHandshake(now mesh.Time, to mesh.Addr, took time.Duration) {
	c := &p.choke
	c.quickest = min(cmp.Or(c.quickest, took), took)
	// In a pause no receipts show that the uplink is clear, but the answers to Hellos do.
	idle := p.idleAndAnswered(now)
	p.witness(now, to, took > max(slowDial, 2*c.quickest) && !idle)
}

// witness notes whether something small was held up on its way to a node. If that
// happens with two nodes in a row, the fault is the viewer's own.
func (p *Peer) witness(now mesh.Time, node mesh.Addr, heldUp bool) {
	if heldUp {
		p.signs.HeldUp()
	}
	c := &p.choke
	switch {
	case !heldUp:
		c.witness, c.suspected = 0, 0
	case c.witness == 0 || c.witness == node:
		c.witness, c.suspected = node, now+suspicion
	default:
		if c.witness = 0; p.up.Choked(now) {
			c.until = now + chokeSpell
		}
	}
}

// relieve leaves a choked uplink nothing to send but requests, and blames no parent for it.
func (p *Peer) relieve(now mesh.Time) {
	if !p.choked(now) {
		return
	}
	p.dismissAll(now)
	for len(p.dials) > 0 && !p.nearlyAlone(now) {
		p.abandonDial(0)
	}
	for i := range p.parents.each() {
		p.parents.all[i].failures = 0
	}
}
