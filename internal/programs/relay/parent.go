package relay

import (
	"time"

	"golang.org/x/time/rate"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/serving"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/network/fair"
)

const (
	// tick is how often children are told what is new.
	tick = 200 * time.Millisecond
	// A child is asked for a Hello every comeBack, and is taken for gone after childSilence.
	comeBack     = 10 * time.Second
	childSilence = 2*comeBack + 5*time.Second
	// What it said there is fresh until the next is overdue.
	freshFor = comeBack + 2*time.Second
	// A child that loses its socket has its place kept for placeKept: time to try another relay that is silent, and come back.
	placeKept = 5 * time.Second
	// A child may try WebRTC, with the relay's own peer, every probeEvery. All of them
	// together may begin probeRate handshakes a second, a tenth of what a node will answer.
	probeEvery = 10 * time.Second
	probeRate  = 5
	// One in the queue may try it with the origin too, which may have room. All of them together
	// are sent there referRate times a second, or referBurst at once, since most have no WebRTC.
	referRate  = 1
	referBurst = 10
)

// sockets is the network of a [parent].
type sockets interface {
	Send(to mesh.Addr, f mesh.Frame)
	Hangup(to mesh.Addr)
	Abort(to mesh.Addr)
	Backlog(to mesh.Addr) int
	Reserve(to mesh.Addr, rate float64)
	SourceOf(addr mesh.Addr) mesh.Source
}

// parent is the [mesh.Machine] behind a relay's WebSockets. To each child it is a tracker and an
// origin in one. It has no scheduler, since a place is a promise that there is upload enough.
type parent struct {
	net      sockets
	source   *source
	tag      uint64
	self     mesh.Addr // of the relay's own peer
	children map[mesh.Addr]*child
	early    map[mesh.Addr]mesh.Time // when each asked for a place, while there was no stream to give
	sharers  fair.Table[mesh.Addr]   // the same, by source
	places   places
	strain   strain
	probes   *rate.Limiter
	refers   *rate.Limiter
	nextTick mesh.Time
	noticed  mesh.Time // the time in the last notice that was passed on

	bulletins serving.Bulletins // for children, with each Hello

	layers int            // that the plan allows
	caps   map[uint32]int // the fewest that it has allowed of each segment
	offer  []wire.Holding // what any child may ask for
	served int64
	timely map[uint32]mesh.Time // since when each base has been whole, if before it was ripe, until it is due

	bases    int         // how many have been whole here, with a backlog as one
	counted  mesh.Time   // when that last rose
	base     stream.Mark // the latest
	baseLen  int
	taking   int // children who are using their places
	starting int // and who are not, but are not yet idle either

	request wire.Request
	head    []byte
}

func newParent(net sockets, s *source, self mesh.Addr) *parent {
	return &parent{
		net: net, source: s, tag: s.Tag(), self: self, layers: 1,
		children: map[mesh.Addr]*child{}, early: map[mesh.Addr]mesh.Time{},
		caps: map[uint32]int{}, probes: rate.NewLimiter(probeRate, probeRate), refers: rate.NewLimiter(referRate, referBurst),
	}
}

// demand adds the children's part to the rest.
func (p *parent) demand(d demand) demand {
	d.children, d.starting = p.taking, p.starting
	return d
}

func (p *parent) follow(plan plan) {
	plan, p.places.wanting = p.strain.limit(plan)
	p.places.limit, p.places.most, p.layers = plan.places, plan.most, plan.layers
}

// Receive implements [mesh.Machine]. It hangs up on whoever breaks the protocol.
func (p *parent) Receive(now mesh.Time, from mesh.Addr, f mesh.Frame) {
	if p.dispatch(now, from, f) != nil {
		p.drop(from)
	}
}

func (p *parent) dispatch(now mesh.Time, from mesh.Addr, f mesh.Frame) error {
	c, kind := p.children[from], wire.KindOf(f)
	switch {
	case kind == wire.KindHello:
		return p.onHello(now, from, f)
	case c == nil || c.kept > 0:
		return wire.ErrMalformed
	case !c.placed: // it has yet to hear so
	case kind == wire.KindSubscribe:
		return p.onSubscribe(now, c, f)
	case kind == wire.KindRequest && c.subscribed:
		return p.onRequest(now, c, f)
	case kind == wire.KindUnsubscribe:
		c.subscribed, c.resigned = false, true
	case kind == wire.KindAdvert:
		c.use.helped = now
	}
	return nil // the rest are for a real origin
}

// onHello answers as a tracker would. The first also asks for a place.
func (p *parent) onHello(now mesh.Time, from mesh.Addr, f mesh.Frame) error {
	var m wire.Hello
	if m.Decode(f) != nil || m.Stream != p.tag {
		return wire.ErrMalformed
	}
	if !p.source.well(now) {
		p.putOff(now, from)
		return nil
	}
	c := p.children[from]
	first := c == nil || c.kept > 0
	if first {
		if c = p.admit(now, from); c == nil {
			return nil
		}
	}
	for b := range p.bulletins.For(m.Posted) {
		if now-c.greeted >= comeBack/2 { // or a stream of Hellos would draw a stream of these
			_ = p.answer(c, b.Append(p.head[:0])) // the Introduction meets the same limit
		}
	}
	if now-c.greeted > freshFor {
		c.reporting = now
	}
	c.heard, c.greeted, c.joining, c.played = now, now, m.State == mesh.Joining, 0
	if m.State == mesh.Playing || m.State == mesh.BaseOnly { // else the last segment was long ago
		c.played = m.Layers
	}
	answer := wire.Introduction{Nonce: m.Nonce, Clock: p.source.clock.Name(), ComeBack: comeBack, Newest: p.source.newest()}
	answer.SetTime(p.source.clock.Earliest(now), p.source.clock.Latest(now))
	if c.placed {
		answer.Contacts = append(answer.Contacts, mesh.Origin)
	} else if now >= c.nextReferral && p.refers.AllowN(time.Unix(0, int64(now)), 1) {
		if answer.Contacts = append(answer.Contacts, mesh.Origin); !first { // which may be a copy of one that a tracker has answered
			c.nextReferral = now + probeEvery
		}
	}
	if now-c.probed >= probeEvery && p.probes.AllowN(time.Unix(0, int64(now)), 1) {
		c.probed, answer.Contacts = now, append(answer.Contacts, p.self)
	}
	err := p.answer(c, answer.Append(p.head[:0]))
	if notice := &p.source.notice; err == nil && notice.Until > answer.Time {
		p.send(c, notice.Append(p.head[:0]), nil)
	}
	return err
}

// putOff tells a newcomer that there is no stream here, and keeps its socket. If no relay has
// one, the origin is down, and the segments that come with its return will be nearly due.
func (p *parent) putOff(now mesh.Time, from mesh.Addr) {
	if _, told := p.early[from]; told || p.children[from] != nil && p.children[from].kept == 0 {
		p.hangUp(now, from)
		return
	}
	p.early[from] = now
	p.sharers.Add(now, p.net.SourceOf(from), from)
	p.net.Send(from, mesh.Frame{Head: new(wire.Refusal).Append(nil)})
	if len(p.early) > p.places.most+mostQueued {
		victim, _ := p.sharers.Victim(now)
		p.hangUp(now, victim)
	}
}

// admit gives a newcomer a place, or queues it. It returns nil if the queue has no room either.
func (p *parent) admit(now mesh.Time, from mesh.Addr) *child {
	p.stopWaiting(from)
	if c := p.children[from]; c != nil {
		p.resume(now, c)
		return c
	}
	c := &child{addr: from, source: p.net.SourceOf(from), heard: now, probed: now}
	p.children[from] = c
	p.moveQueue(now) // or a place that is only for the moment empty would hide that the rest are unfairly held
	if displaced := p.places.ask(now, c); displaced != nil {
		p.tellPlace(now, displaced)
	}
	p.tellPlace(now, c)
	p.trimQueue()
	return p.children[from]
}

// resume takes a child back on a new socket. It is no less idle for that.
func (p *parent) resume(now mesh.Time, c *child) {
	used := c.use
	c.kept, c.heard, c.reserved = 0, now, 0
	for i := range c.segments {
		c.segments[i].twice = 0 // both may have been lost with the old one
	}
	p.tellPlace(now, c)
	c.use = used
}

func (p *parent) stopWaiting(addr mesh.Addr) {
	delete(p.early, addr)
	p.sharers.Remove(addr)
}

func (p *parent) moveQueue(now mesh.Time) {
	for _, c := range p.places.adjust(now) {
		p.tellPlace(now, c)
	}
	p.trimQueue()
}

func (p *parent) trimQueue() {
	for len(p.places.queue) > mostQueued {
		p.drop(p.places.surplus().addr)
	}
}

// tellPlace tells a child whether it has one.
func (p *parent) tellPlace(now mesh.Time, c *child) {
	switch c.subscribed = false; {
	case c.kept > 0: // it is told when it comes back
		c.use.begin(p.bases)
	case c.placed:
		c.use.begin(p.bases)
		p.send(c, (&wire.Invite{Stream: p.tag, Share: p.report().Share}).Append(p.head[:0]), nil)
	case c.use.sent > 0 && p.net.Backlog(c.addr) > p.baseLen/2: // that would take the link from those who stay, and it hears sooner on a new socket
		p.keep(now, c)
		p.net.Abort(c.addr)
	default:
		p.send(c, wire.KindDismiss.Append(p.head[:0]), nil)
	}
}

// report is a tide that just covers the layers on offer, in a mesh with room for haste.
func (p *parent) report() wire.Report {
	const cover, yield = 4, 0.26
	rate := float64(mesh.Mbps) // until there is a ladder, any will do
	if m := p.source.cache.Newest(); m != nil {
		rate = m.Format.Rate(p.layers)
	}
	return wire.Report{Upload: cover * rate, Share: cover * rate, Supply: cover * rate, Yield: yield, Aim: p.layers}
}

// Wake implements [mesh.Machine].
func (p *parent) Wake(now mesh.Time) {
	if now < p.nextTick {
		return
	}
	p.nextTick = now + tick
	p.takeStock(now)
	p.reviewUse(now)
	p.measure(now)
	p.moveQueue(now)
	well, notice := p.source.well(now), &p.source.notice
	for addr, asked := range p.early {
		if well {
			p.admit(now, addr)
		} else if now-asked > childSilence {
			p.drop(addr)
		} else if c := p.children[addr]; c != nil { // it has a socket again
			c.kept = now + placeKept
		}
	}
	for _, c := range p.children {
		p.reserve(c)
		switch {
		case c.kept > 0:
			if now >= c.kept {
				p.forget(c)
			}
		case !well: // another relay may be better off
			p.hangUp(now, c.addr)
		case now-c.heard > childSilence:
			p.drop(c.addr)
		default:
			if notice.At != p.noticed { // to the queue too, or each there would ask for it
				p.send(c, notice.Append(p.head[:0]), nil)
			}
			if c.subscribed {
				p.advertise(now, c)
			}
		}
	}
	p.noticed = notice.At
}

// takeStock lists what is on offer. A segment never gains layers, or the children would all
// go back for them at once.
func (p *parent) takeStock(now mesh.Time) {
	caps, timely, origin := map[uint32]int{}, map[uint32]mesh.Time{}, p.source.clock.Latest(now)
	p.offer = p.offer[:0]
	for slot := range p.source.cache.All() {
		if slot.Seq > p.base.Seq && slot.Playable(slot.Have) > 0 {
			p.countBase(now, slot)
		}
		since, inTime := p.timely[slot.Seq]
		if inTime {
			p.judge(now, slot, now-since, slot.Due <= origin)
		}
		if slot.Due > origin {
			if inTime {
				timely[slot.Seq] = since
			} else if origin < ripeAt(slot.Manifest) && slot.Playable(slot.Have) > 0 {
				timely[slot.Seq] = now
			}
			layers, known := p.caps[slot.Seq]
			if !known || layers > p.layers {
				layers = p.layers
			}
			caps[slot.Seq] = layers
			p.offer = append(p.offer, wire.Holding{Seq: slot.Seq, Pieces: slot.Have & slot.Upto(layers)})
		}
	}
	p.caps, p.timely = caps, timely
}

// countBase takes the latest that is whole. After an outage many come at once, and nobody has had time to take those.
func (p *parent) countBase(now mesh.Time, slot *serving.Slot) {
	if now-p.counted > slowSegments*slot.Format.Segment {
		p.strain.resumed = now
	}
	if now-p.counted >= (slot.Due-p.base.Due)/2 {
		p.bases, p.counted = p.bases+1, now
	}
	p.base, p.baseLen = slot.Mark(), int(slot.Bytes(slot.Upto(1)))
}

// reviewUse counts the children who take the stream, and drops the idle for those who wait.
func (p *parent) reviewUse(now mesh.Time) {
	p.taking, p.starting = 0, 0
	for _, c := range p.children {
		before := c.use.left
		idle := c.use.review(now, p.bases, p.baseLen, p.net.Backlog(c.addr))
		if p.strain.left += c.use.left - before; !c.placed {
			continue
		}
		if idle && len(p.places.queue) > 0 {
			p.places.idled.Add(now, c.source, idleMemory, idleMemory)
			p.drop(c.addr)
		} else if c.use.taking {
			p.taking++
		} else if !idle {
			p.starting++
		}
	}
}

// reserve keeps for a child what the plan has counted for it, whatever else is asked of the port.
func (p *parent) reserve(c *child) {
	rate, m := 0.0, p.source.cache.Newest()
	if m != nil && c.placed {
		if rate = headroom * m.Format.Rate(1); c.use.taking {
			rate = headroom * m.Format.Rate(p.layers)
		}
	}
	if rate != c.reserved {
		c.reserved = rate
		p.net.Reserve(c.addr, rate)
	}
}

func (p *parent) offered(ref wire.Ref) bool {
	for _, h := range p.offer {
		if h.Seq == ref.Seq {
			return h.Pieces&stream.Only(ref.Piece) != 0
		}
	}
	return false
}

// drop ends a socket, and keeps no place for it.
func (p *parent) drop(addr mesh.Addr) {
	if c := p.children[addr]; c != nil {
		p.forget(c)
	}
	p.hangUp(0, addr)
}

func (p *parent) hangUp(now mesh.Time, addr mesh.Addr) {
	p.Closed(now, addr)
	p.net.Hangup(addr)
}

func (p *parent) forget(c *child) {
	p.places.remove(c)
	delete(p.children, c.addr)
}

// Closed implements [mesh.Machine].
func (p *parent) Closed(now mesh.Time, addr mesh.Addr) {
	p.stopWaiting(addr)
	switch c := p.children[addr]; {
	case c == nil || c.kept > 0:
	case c.resigned:
		p.forget(c)
	case !c.placed && c.use.sent == 0: // one that was put out tries the other relays, and stays in the queue meanwhile
		p.places.excuse(now, c)
		p.forget(c)
	default:
		p.keep(now, c)
	}
}

// Connected implements [mesh.Machine]. A parent never dials.
func (p *parent) Connected(mesh.Time, mesh.Addr) {}

// NextWake implements [mesh.Machine].
func (p *parent) NextWake() mesh.Time { return p.nextTick }
