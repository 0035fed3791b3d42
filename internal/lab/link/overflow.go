package link

// What the WebRTC wire does when a download's buffer is full. The packets that do not fit are dropped and
// come again later, perhaps to a buffer that is still full. Later messages on their channel wait for them.

import (
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
)

// partial is a message that has reached the receiver, but cannot be handed on yet.
type partial struct {
	Packet
	missing int       // bytes that were dropped, headers included
	again   mesh.Time // when they next arrive
	expiry  mesh.Time // when its sender gives it up
	drops   uint8     // in a row
}

// follows reports whether two messages are on the same channel, and so are handed on in order.
func (p *Packet) follows(earlier *Packet) bool {
	return p.From == earlier.From && p.To == earlier.To && p.bulk() == earlier.bulk()
}

func (p *Packet) bulk() bool { return p.Signal == Data && wire.Bulk(p.Frame()) }

// intake is the receiving end of all of a node's associations.
type intake struct {
	link     *Link
	sctp     *sctp
	buffer   time.Duration // how much of its rate the download's holds
	loss     uint64        // out of 1<<32
	partials []partial     // in order of arrival
}

// arrive reports whether a message passes at once. If not, it is queued, or waits for a repair.
func (in *intake) arrive(p *Packet) bool {
	l := in.link
	if p.Signal == overflow {
		return l.down.admit(l.now, p, 0, l.paused)
	}
	n := p.payload()
	cost := n + packetsIn(n)*p.headers()
	blocked := in.blocked(p, in.partials)
	if l.paused || !blocked && in.loss == 0 && in.fit(cost) == cost {
		return l.down.admit(l.now, p, cost, l.paused)
	}
	in.partials = append(in.partials, partial{Packet: *p, missing: cost, expiry: p.expiresAt(l.now)})
	last := len(in.partials) - 1
	if in.offer(&in.partials[last]); !blocked && in.partials[last].missing == 0 {
		in.partials = slices.Delete(in.partials, last, last+1)
		return l.down.admit(l.now, p, 0, false)
	}
	return false
}

func (in *intake) blocked(p *Packet, by []partial) bool {
	for i := range by {
		if p.follows(&by[i].Packet) {
			return true
		}
	}
	return false
}

// fit returns how many of some bytes the buffer has room for, in whole packets.
func (in *intake) fit(bytes int) int {
	down, now := &in.link.down, in.link.now
	room := now + max(in.buffer, down.span(leastBuffer)) - max(down.free, now-burst)
	if down.span(bytes) <= room {
		return bytes
	}
	return int(max(room, 0)/down.span(fullChunk)) * fullChunk
}

// lost returns how many of some bytes are lost by chance on the way to the buffer.
func (in *intake) lost(bytes int) (lost int) {
	for ; in.loss > 0 && bytes > 0; bytes -= fullChunk {
		if in.sctp.rng.Uint64()>>32 < in.loss {
			lost += min(bytes, fullChunk)
		}
	}
	return lost
}

// offer puts what is missing of a message to the buffer. Its sender pays again for what is dropped, and shrinks its window.
func (in *intake) offer(p *partial) {
	l := in.link
	fit := in.fit(p.missing - in.lost(p.missing))
	l.down.spend(l.now, fit)
	if p.missing -= fit; p.missing == 0 {
		return
	}
	dropped := (p.missing + fullChunk - 1) / fullChunk
	in.sctp.Spilt += int64(dropped)
	o := signalling(l.self, p.From, overflow, mesh.Addr(dropped))
	o.Member = p.Member
	if !p.From.IsTracker() {
		in.sctp.depart(l.now, &o)
	}
	// The sender's timers go by a round trip that includes the queue.
	delay, _ := in.sctp.world.Route(l.now, p.From, p.To)
	p.again, p.drops = l.now+repairTime(2*delay+max(l.down.free-l.now, 0), p.drops), min(p.drops+1, mostRepairs)
}

// wake takes the repairs that have arrived, and queues the messages that were waiting for them.
func (in *intake) wake(now mesh.Time) {
	if in.nextWake() > now {
		return
	}
	kept := in.partials[:0]
	for i := range in.partials {
		p := &in.partials[i]
		if p.expiry <= now {
			continue
		}
		if p.missing > 0 && p.again <= now {
			in.offer(p)
		}
		if p.missing > 0 || in.blocked(&p.Packet, kept) {
			kept = append(kept, *p)
		} else {
			in.link.down.enqueue(&p.Packet)
		}
	}
	clear(in.partials[len(kept):])
	in.partials = kept
}

func (in *intake) nextWake() mesh.Time {
	next := mesh.Never
	for i := range in.partials {
		if p := &in.partials[i]; p.missing > 0 {
			next = min(next, p.again, p.expiry)
		}
	}
	return next
}

// forget ends the repairs of a connection that has closed.
func (in *intake) forget(from mesh.Addr) {
	in.partials = slices.DeleteFunc(in.partials, func(p partial) bool { return p.From == from })
}
