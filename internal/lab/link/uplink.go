package link

import (
	"slices"
	"time"

	"layermesh/internal/core/mesh"
)

const (
	fullPacket = mesh.PacketPayload + mesh.PacketHeader
	// lead is how far ahead of the wire, in bytes, an urgent packet may be given
	// its turn. Nothing can overtake it, so its departure is already certain, and
	// this saves queueing it behind the packet that is leaving.
	lead = 2 * fullPacket
	// lastWords is how much a node may still send as it quits.
	lastWords = 6 * fullPacket
)

// uplink is the plain wire's. It sends packet by packet: urgent frames first, then blocks, each in the
// order given. It works out what has left only when something depends on it.
type uplink struct {
	outlet
	ahead          time.Duration // the lead, at the current rate
	urgent, blocks queue
	again          []outgoing // frames with lost packets, by the time At which to resend them
}

type outgoing struct {
	burstHeld bool
	Packet
	left, lost int32 // bytes yet to send, and bytes to send again
	use        Use
	expiry     mesh.Time // when the WebRTC wire gives it up
}

type queue struct {
	ring[outgoing]
	bytes int32 // yet to send
	last  int32 // of the front frame's, those before its last packet
}

func (q *queue) add(o *outgoing) {
	*q.push() = *o
	if q.bytes += o.left; q.n == 1 {
		q.last = beforeLast(o.left)
	}
}

func beforeLast(bytes int32) int32 { return max(bytes-1, 0) / fullPacket * fullPacket }

// setRate applies to the packets that have not yet had their turn.
func (u *uplink) setRate(_ mesh.Time, rate float64) {
	u.perByte = float64(time.Second) / rate
	u.ahead = min(u.span(lead), burst)
}

func (u *uplink) send(now mesh.Time, o *outgoing) {
	u.advance(now)
	u.refill(now)
	u.Frames++
	u.stamp(&o.Packet)
	q, ahead := &u.urgent, u.urgent.bytes
	if o.use == Blocks {
		q, ahead = &u.blocks, ahead+u.blocks.bytes
	} else if q.n == 0 && o.left <= fullPacket && u.free <= now+u.ahead {
		u.transmit(o)
		u.finish(now, o)
		return
	}
	if u.span(int(ahead)) > maxWait {
		u.Dropped++
		return
	}
	q.add(o)
	u.advance(now)
}

// advance sends every packet whose turn has come.
func (u *uplink) advance(now mesh.Time) {
	for len(u.again) > 0 && u.again[0].At <= now {
		due := u.again[0].At
		u.drain(due, now)
		u.refill(due)
		u.urgent.add(&u.again[0])
		u.again = slices.Delete(u.again, 0, 1)
	}
	if u.urgent.n > 0 || u.blocks.n > 0 {
		u.drain(now, now)
	}
}

// drain sends the packets whose turn comes by the given time.
func (u *uplink) drain(by, now mesh.Time) {
	for u.urgent.n > 0 && u.free <= by+u.ahead {
		u.step(now, &u.urgent)
	}
	for u.blocks.n > 0 && u.free <= by {
		u.step(now, &u.blocks)
	}
}

func (u *uplink) step(now mesh.Time, q *queue) {
	o := q.front()
	q.bytes -= u.transmit(o)
	if o.left == 0 {
		u.finish(now, o)
		if q.pop(); q.n == 0 {
			return
		}
	}
	q.last = beforeLast(q.front().left)
}

// transmit charges for a frame's next packet, and returns its size.
func (u *uplink) transmit(o *outgoing) int32 {
	n := min(o.left, fullPacket)
	o.left -= n
	if u.charge(o.use, n-mesh.PacketHeader, mesh.PacketHeader) {
		o.lost += n
	}
	return n
}

// finish follows a frame's last packet.
func (u *uplink) finish(now mesh.Time, o *outgoing) {
	u.departed = max(u.departed+1, u.free, now)
	delay, ok := u.world.Route(u.departed, o.From, o.To)
	if !ok {
		return
	}
	if o.lost == 0 {
		o.At = u.departed + delay
		u.carrier.Carry(o.Packet)
		return
	}
	o.At, o.left, o.lost, o.use = u.departed+2*delay, o.lost, 0, Resends
	i := len(u.again)
	for i > 0 && u.again[i-1].At > o.At {
		i--
	}
	u.again = slices.Insert(u.again, i, *o)
}

// nextWake returns the next time that a frame's last packet gets its turn, or
// that a lost one is due again.
func (u *uplink) nextWake() mesh.Time {
	next := mesh.Never
	if u.urgent.n > 0 {
		next = u.turn(u.urgent.last) - u.ahead
	} else if u.blocks.n > 0 {
		next = u.turn(u.blocks.last)
	}
	if len(u.again) > 0 {
		next = min(next, u.again[0].At)
	}
	return next
}

// turn returns when the given bytes, in full packets, will have left.
func (u *uplink) turn(bytes int32) mesh.Time {
	return u.free + mesh.Time(bytes/fullPacket)*u.span(fullPacket)
}

func (u *uplink) cancelBlocks(now mesh.Time, to mesh.Addr) {
	u.advance(now)
	q := &u.blocks
	for range q.n {
		o := *q.front()
		q.pop()
		if q.bytes -= o.left; o.To != to {
			q.add(&o)
		}
	}
	if q.n > 0 {
		q.last = beforeLast(q.front().left)
	}
}

func (u *uplink) flush(now mesh.Time) {
	u.blocks = queue{}
	u.drain(now+u.span(lastWords), now)
}
