package peer

import (
	"math"
	"math/bits"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/admission"
	"layermesh/internal/core/peer/downlink"
	"layermesh/internal/core/serving"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
)

const (
	// A viewer may have one request open with a parent, and enough more to cover linkDepth, and
	// two round trips, of that parent's share. More would mostly be refused, at two messages
	// each, and meanwhile keep it from asking a parent that has come free.
	linkDepth = 150 * time.Millisecond
	// Until its first picture it asks every eagerRound, and has up to startSlots open with a parent.
	// It passes over a segment that has less than startLeft to go for a whole base.
	eagerRound = 15 * time.Millisecond
	startSlots = 4
	startLeft  = 250 * time.Millisecond
	// A round of requests is made every tick, or roundsPerDelay times in a delay that is short.
	roundsPerDelay = 64
	// Each tick that goes without a round of requests adds skippedDepth: the slots
	// are refilled more seldom, and over a slower uplink.
	skippedDepth = 3 * tick
	// A request is overdue, and made again elsewhere, grace after the latest that
	// its parent should have answered. After abandonAfter it is forgotten.
	grace        = 250 * time.Millisecond
	abandonAfter = 3 * time.Second
	// In the last rescueAge of its delay, a base block is asked of a second parent
	// if the first is rescueWait later than it would be with one block ahead in its queue, or than
	// a request may queue anywhere.
	// In a tight mesh that is done only if no more than rescueLack of the base is missing.
	rescueAge  = 0.25
	rescueWait = 250 * time.Millisecond
	rescueLack = 0.25
	// A receipt waits for the next request, unless it tells of a queue of urgentReceipt.
	urgentReceipt = 300 * time.Millisecond
	// keepalive is how often a parent hears from a child with nothing to ask.
	keepalive = 2 * time.Second
)

// request is a piece that a parent has been asked for.
type request struct {
	wire.Ref
	parent      int
	size        int
	sending     time.Duration // how long that takes the parent
	at, overdue mesh.Time
	failed      bool // it has been counted against the parent
	slices      assembly
}

// progressed gives a parent that has begun to answer the time to finish.
func (r *request) progressed(now mesh.Time) {
	left := r.sending * time.Duration(r.size-r.slices.bytes) / time.Duration(r.size)
	r.overdue = min(max(r.overdue, now+left+grace), r.at+abandonAfter)
}

// starting reports whether the viewer is hurrying to its first picture.
func (p *Peer) starting(now mesh.Time) bool {
	return !p.playout.Started() && p.window.known() && now-p.joined < p.window.format.Delay/2 && p.roomy()
}

// roundTime returns how long to leave between rounds of requests.
func (p *Peer) roundTime(now mesh.Time) time.Duration {
	switch n := p.ticksToRound(); {
	case n > 1 || !p.window.known():
		return time.Duration(n) * tick
	case p.starting(now):
		return eagerRound
	}
	return min(max(p.window.format.Delay/roundsPerDelay, eagerRound), tick)
}

// fetch is one round of scheduling: it lists what is missing and who has room to
// be asked, lets the scheduler match them, and sends the requests.
func (p *Peer) fetch(now mesh.Time) {
	r := &p.round
	*r = Round{Wants: r.Wants[:0], Sources: r.Sources, Asks: r.Asks[:0], Rand: p.rng, order: r.order}
	if p.window.known() && p.clock.Known() {
		p.reviewRequests(now)
		r.Now, r.Haste, r.Deference = now, p.room(admission.RoomyCover), p.gate.Deference(now, p.room(admission.RoomyCover), p.playout.Watching())
		r.Format, r.Allowance = p.window.format, p.down.Allowance(now)
		playing := r.Format.Rate(max(p.aim, 1))
		r.Cramped, r.Speed = p.down.Cramped(playing), min(max(math.Log2(p.upload()/playing), 0), mostSpeed)
		r.Starting = p.starting(now)
		if r.Allowance > 0 {
			free, spare := p.listSources(now)
			p.listWants(now, free, spare)
			p.cfg.Scheduler.Schedule(r)
		}
	}

	var asked uint32
	for _, a := range r.Asks {
		asked |= 1 << a.Source
	}
	for i := range p.parents.each() {
		q := &p.parents.all[i]
		if q.missed && now-q.told > q.rtt+tick {
			p.subscribe(now, q)
		}
		if asked&(1<<i) != 0 || q.toldAim != p.aim || now-q.told > keepalive || q.hasReceipt && q.receipt.Delay > urgentReceipt {
			p.sendRequest(now, i)
		}
	}
}

// reviewRequests marks the pieces that can be expected to arrive.
func (p *Peer) reviewRequests(now mesh.Time) {
	for i := range p.window.segments {
		p.window.segments[i].asked, p.window.segments[i].open = 0, 0
	}
	// An answer may be waiting in the viewer's own downlink, and asking again
	// would only lengthen that queue.
	seen := now - p.down.Lag()
	var silent, stuck uint32
	for i := len(p.open) - 1; i >= 0; i-- {
		r := &p.open[i]
		q := &p.parents.all[r.parent]
		seg := p.window.at(r.Seq)
		if seg != nil {
			seg.open |= stream.Only(r.Piece)
		}
		switch {
		case seen > r.at+abandonAfter:
			q.earned-- // the request may yet arrive, and count against the limit
			q.owing = now + p.window.format.Delay
			p.closeRequest(r.parent, r.Ref)
		case seen > r.overdue || q.quiet(now):
			if !r.failed {
				silent |= 1 << r.parent
			}
			if !r.failed && r.at > p.choke.through && now >= q.discredited && q.heard > r.at+q.rtt+grace {
				stuck |= 1 << r.parent // it lived to get the request, and nothing sent since was answered either
			}
			r.failed = true
		case seg != nil && (seen < r.at+q.rtt+min(2*r.sending, p.server.Patience())+rescueWait || !p.endangered(now, r.Ref)):
			seg.asked |= stream.Only(r.Piece)
		}
	}
	for i := range members(stuck & p.parents.serving(now)) {
		p.witness(now, p.parents.all[i].addr, true)
	}
	for i := range members(silent) { // once, however many requests one stall held up
		p.parents.all[i].failures += silenceCost
	}
}

// endangered reports whether a piece is among the last few that keep a nearly
// due base from being played. Were there many, haste would only take upload
// from younger segments and make them the next emergency.
func (p *Peer) endangered(now mesh.Time, ref wire.Ref) bool {
	slot := p.server.Slot(ref.Seq)
	if slot == nil || slot.LayerOf(ref.Piece) > 0 || p.clock.Age(now, slot.Manifest) < 1-rescueAge {
		return false
	}
	base := slot.Upto(1)
	return p.roomy() || float64((base&^slot.Have).Len()) <= max(1, rescueLack*float64(base.Len()))
}

// listSources describes the parents, and returns those that can take a request,
// and those that can in an emergency.
func (p *Peer) listSources(now mesh.Time) (free, spare uint32) {
	r := &p.round
	r.Sources = append(r.Sources[:0], make([]Source, bits.Len32(p.parents.used))...)
	depth := linkDepth + time.Duration(p.ticksToRound()-1)*skippedDepth
	layers, f := max(p.aim, 1), p.window.format
	block := f.Rate(layers) * f.Segment.Seconds() / float64(p.server.Newest().Upto(layers).Len())
	for i := range p.parents.each() {
		q := &p.parents.all[i]
		if !q.answered || q.quiet(now) {
			continue
		}
		slots := min(1+int(q.report.Share*(depth+2*q.rtt).Seconds()/block), serving.MaxOpen)
		if p.cfg.Rules.InTurn > 0 {
			slots = serving.MaxOpen
		}
		slots = min(slots, 1+q.earned) // trust is earned
		if r.Starting {
			slots = min(serving.FirstOpen+q.earned, startSlots)
		}
		if q.addr == mesh.Origin {
			slots = serving.MaxOpen // it rations by what it offers
		}
		r.Sources[i] = Source{
			Addr: q.addr, Open: q.open, Delivered: q.delivered,
			Slots: slots - q.open, RTT: q.rtt, Wait: max(q.ready-now, 0),
			Upload: max(q.report.Upload, 1), Share: q.report.Share,
			Origin: q.addr == mesh.Origin, Mainstay: p.mainstay(q),
			Doubtful: !q.proven() && (q.via == 0 || p.playout.Started()) || q.failures >= silenceCost,
		}
		if slots > q.open {
			free |= 1 << i
		}
		if r.Sources[i].Strict = slots >= min(serving.MaxOpen, serving.FirstOpen+q.earned) || !q.proven(); !r.Sources[i].Strict && slots >= q.open {
			spare |= 1 << i
		}
	}
	return free, free | spare
}

// listWants lists the missing pieces that one of the free parents holds.
func (p *Peer) listWants(now mesh.Time, free, spare uint32) {
	r, silent, discredited, swamped := &p.round, p.parents.silent(now), p.parents.discredited(now), p.down.Lag() > downlink.Swamped && p.parents.mostlyLate(downlink.Swamped)
	baseOnly := swamped || p.cfg.Upload < 0 && p.allowance.Strained(now, p.totals())
	for seq := p.window.next; seq != p.window.end(); seq++ {
		seg := p.window.at(seq)
		missing := seg.offered &^ seg.asked
		if missing == 0 {
			continue
		}
		w := Want{Size: stream.MaxManifestLen, Left: p.window.format.Delay}
		slot := p.server.Slot(seq)
		if slot == nil {
			missing &= stream.Only(stream.ManifestPiece)
		} else {
			w.Left, w.Age = p.clock.PlayTime(slot.Due)-now, p.clock.Age(now, slot.Manifest)
			missing &= p.wanted(slot, seg, w.Age) &^ slot.Have
			if r.Starting && w.Left < time.Duration(float64(startLeft)*(1-progress(slot, 0))) {
				continue
			}
			if baseOnly {
				missing &= slot.Upto(1)
			}
		}
		for piece := range missing.All() {
			w.Ref, w.Holders = wire.Ref{Seq: seq, Piece: piece}, seg.holders[piece]&^silent
			w.Free, w.Endangered = w.Holders&free, w.Age > 1-rescueAge && p.endangered(now, w.Ref)
			if w.Endangered {
				w.Free = w.Holders & spare
			} else if slot == nil {
				w.Free = w.Holders // a manifest does not queue, and takes no slot
			}
			if w.Free != 0 && seg.open.Has(piece) {
				w.Free &^= p.askedOf(w.Ref)
			}
			if slot == nil && w.Free&^discredited != 0 {
				w.Free &^= discredited
			}
			if w.Free == 0 {
				continue
			}
			if slot != nil {
				w.Layer, w.Size = slot.LayerOf(piece), slot.Len(piece)
				w.Progress = progress(slot, w.Layer)
			}
			r.Wants = append(r.Wants, w)
		}
	}
}

// askedOf returns the parents with which a request for a piece is open.
func (p *Peer) askedOf(ref wire.Ref) (set uint32) {
	for i := range p.open {
		if p.open[i].Ref == ref {
			set |= 1 << p.open[i].parent
		}
	}
	return set
}

// sendRequest sends a parent this round's asks of it, if any.
func (p *Peer) sendRequest(now mesh.Time, i int) {
	m, q := &p.request, &p.parents.all[i]
	*m = wire.Request{Aim: p.aim, Upload: p.upload(), HasReceipt: q.hasReceipt, Receipt: q.receipt, Wants: m.Wants[:0]}
	for _, a := range p.round.Asks {
		if a.Source != i {
			continue
		}
		wait, sending := q.rtt+grace, time.Duration(0)
		if a.Piece != stream.ManifestPiece {
			sending = p.round.Sources[i].Time(a.Size)
			wait += max(p.server.Patience(), 2*sending) + sending
			q.ready = max(q.ready, now) + sending
		}
		m.Wants = append(m.Wants, wire.Want{Ref: a.Ref, Priority: a.Priority})
		p.open = append(p.open, request{Ref: a.Ref, parent: i, size: a.Size, sending: sending, at: now, overdue: now + min(wait, abandonAfter)})
		p.down.Reserve(a.Size)
		if a.Piece != stream.ManifestPiece {
			q.open++
		}
	}
	q.told, q.toldAim, q.hasReceipt = now, m.Aim, false
	if c := p.server.Child(q.addr); c != nil {
		p.server.Ride(now, c)
	}
	p.up.Send(now, q.addr, m.Append(p.up.Buffer()))
}
