package link

// The lines that a site's or a provider's viewers share. A message is charged to all those on its way at one instant, and waits for the slowest.
// One that meets a full buffer comes again as it would at a full download, and holds up its channel meanwhile.

import (
	"cmp"
	"container/heap"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
)

// Line is one direction of a shared line.
type Line struct {
	bucket
	buffer time.Duration
}

// NewLine returns one of some bytes a second, or of no limit if that is 0. Its buffer holds so much of that, or the usual 200 ms.
func NewLine(rate float64, holds time.Duration) *Line {
	l := &Line{bucket{free: -mesh.Never}, cmp.Or(holds, buffer)}
	if rate > 0 {
		l.perByte = float64(time.Second) / rate
	}
	return l
}

// take charges some bytes, and reports whether the buffer had room for them.
func (l *Line) take(now mesh.Time, bytes int) bool {
	if l.perByte == 0 {
		return true
	}
	if l.free > now+max(l.buffer, l.span(leastBuffer)) {
		return false
	}
	l.spend(now, bytes)
	return true
}

// Topology is what a [Hub] knows of the network.
type Topology interface {
	World
	// Lines adds to a list those that lie on the way from one node to another, in order.
	Lines(list []*Line, from, to mesh.Addr) []*Line
	// Crossed is told of bytes that have got through them, and how many of those are video.
	Crossed(now mesh.Time, from, to mesh.Addr, bytes, video int)
}

// Hub takes packets through shared lines.
type Hub struct {
	topology Topology
	carrier  Carrier
	waiting  postponed
	held     map[channel]hold
	lines    []*Line
}

// channel is the messages that are handed on in order.
type channel struct {
	from, to mesh.Addr
	bulk     bool
}

// hold is when a channel's lost message comes again, and how many wait behind it.
type hold struct {
	until  mesh.Time
	behind time.Duration
}

// crossing is a packet at the lines.
type crossing struct {
	*Packet
	now, rest, expiry mesh.Time // rest is how far it has to go from there
	drops             uint8
}

// postponed is a heap of those that must come again.
type postponed []crossing

func (p postponed) Len() int           { return len(p) }
func (p postponed) Less(i, j int) bool { return p[i].now < p[j].now }
func (p postponed) Swap(i, j int)      { p[i], p[j] = p[j], p[i] }
func (p *postponed) Push(c any)        { *p = append(*p, c.(crossing)) }

func (p *postponed) Pop() any {
	last := (*p)[len(*p)-1]
	*p = slices.Delete(*p, len(*p)-1, len(*p))
	return last
}

// NewHub returns a hub that hands what has passed to a carrier.
func NewHub(t Topology, c Carrier) *Hub {
	return &Hub{topology: t, carrier: c, held: map[channel]hold{}}
}

// Cross takes a packet that reaches the lines now, which must be no earlier than the last did. It is only lent.
func (h *Hub) Cross(now mesh.Time, p *Packet) {
	h.Advance(now)
	h.offer(crossing{Packet: p, now: now, rest: p.At - now, expiry: p.expiresAt(now)})
}

// Advance tries again the packets that are due before a time.
func (h *Hub) Advance(to mesh.Time) {
	for len(h.waiting) > 0 && h.waiting[0].now < to {
		h.offer(heap.Pop(&h.waiting).(crossing))
	}
}

func (h *Hub) offer(c crossing) {
	ch := channel{c.From, c.To, c.bulk()}
	held, isHeld := h.held[ch]
	if isHeld && c.now >= held.until {
		delete(h.held, ch)
	}
	switch {
	case c.now >= c.expiry:
	case c.Signal == overflow: // it stands for no bytes
		h.deliver(c, c.now)
	case isHeld && c.now < held.until:
		held.behind++
		h.held[ch] = held
		h.postpone(c, held.until+held.behind)
	case !h.pass(c):
		h.drop(c, ch)
	}
}

// pass reports whether every line had room for a packet.
func (h *Hub) pass(c crossing) bool {
	n, through := c.payload(), c.now
	cost, acks := n+packetsIn(n)*c.headers(), packetsIn(n)*ackBytes/2
	h.lines = h.topology.Lines(h.lines[:0], c.From, c.To)
	for _, l := range h.lines {
		if !l.take(c.now, cost) {
			return false
		}
		through = max(through, l.free)
	}
	for _, l := range h.topology.Lines(h.lines[:0], c.To, c.From) {
		l.take(c.now, acks)
	}
	video := 0
	if c.bulk() {
		video = len(c.body)
	}
	h.topology.Crossed(c.now, c.From, c.To, cost, video)
	h.topology.Crossed(c.now, c.To, c.From, acks, 0)
	h.deliver(c, through)
	return true
}

func (h *Hub) deliver(c crossing, at mesh.Time) {
	c.At = at + c.rest
	h.carrier.Carry(*c.Packet)
}

// drop has a packet come again. Its sender pays for that, and shrinks its window.
func (h *Hub) drop(c crossing, ch channel) {
	delay, _ := h.topology.Route(c.now, c.From, c.To)
	if !c.From.IsTracker() && !c.To.IsTracker() {
		o := signalling(c.To, c.From, overflow, mesh.Addr(packetsIn(c.payload())))
		o.Member, o.At = c.Member, c.now+delay
		h.carrier.Carry(o.Packet)
	}
	again := min(c.now+repairTime(2*delay, c.drops), c.expiry)
	c.drops, h.held[ch] = min(c.drops+1, mostRepairs), hold{until: again}
	h.postpone(c, again)
}

func (h *Hub) postpone(c crossing, until mesh.Time) {
	c.Packet, c.now = new(*c.Packet), until
	heap.Push(&h.waiting, c)
}
