package supply

import (
	"cmp"
	"time"

	"layermesh/internal/mesh"
	"layermesh/internal/wire"
)

const (
	// HandshakeBytes is roughly what opening a connection costs each side.
	HandshakeBytes = 2000
	// burst is how much idle time the uplink may make up for afterwards.
	burst = 40 * time.Millisecond
	// lead is how far ahead of the uplink blocks are committed. Beyond that
	// they wait in the Server, where a more urgent one can still pass them.
	lead = 15 * time.Millisecond
)

// Feeble reports whether an upload is at or near the least that is ever estimated. Such
// a node is not named to others: each handshake would cost it a second of requests.
func Feeble(upload float64) bool { return upload > 0 && upload < 1.5*leastRate }

// Uplink is the way out of a node. Everything sent passes through it, so that
// it can tell when there is room for another block.
type Uplink struct {
	net  mesh.Network
	head []byte
	free mesh.Time // when all that was sent will have left
	sent int64
	run  int32 // bytes sent since it was last idle
	gauge
}

// NewUplink returns an uplink that keeps within limit, if that is not 0.
func NewUplink(now mesh.Time, net mesh.Network, limit float64) *Uplink {
	return &Uplink{net: net, free: now, gauge: gauge{limit: limit, rate: cmp.Or(limit, firstGuess), step: firstStep, began: now, heard: now}}
}

// SetLimit changes the most that the uplink may use.
func (u *Uplink) SetLimit(limit float64) {
	u.limit, u.step = limit, firstStep
	if limit > 0 {
		u.rate = min(u.rate, limit)
	}
}

// SetFloor sets a rate below which no child's word can bring the estimate.
func (u *Uplink) SetFloor(floor float64) { u.floor = floor }

// Choked says that even the smallest messages are queueing in the uplink. No
// block gets through such a link, so no receipt would ever say so. It reports
// whether that is believed.
func (u *Uplink) Choked(now mesh.Time) bool {
	if now-u.receipted < longEpoch {
		return false // blocks are getting through, and their receipts will tell
	}
	if now-u.cut > longEpoch { // any sooner, it is the same queue again
		u.rate = max(u.rate*deepestCut*deepestCut, leastRate)
		u.step, u.ceiling, u.cut = leastStep, u.rate, now
	}
	return true
}

// Review should be called about twice a second on an uplink that is measured.
func (u *Uplink) Review(now mesh.Time) { u.review(now) }

// Rate returns the uplink's estimated capacity in bytes a second.
func (u *Uplink) Rate() float64 { return u.rate }

// Measured reports whether Rate is more than a guess.
func (u *Uplink) Measured() bool { return u.limit > 0 || u.ceiling > 0 || u.rate > firstGuess }

// Sent returns the bytes spent so far, packet headers included.
func (u *Uplink) Sent() int64 { return u.sent }

// Spend accounts for bytes that leave by the uplink.
func (u *Uplink) Spend(now mesh.Time, bytes int) {
	if u.free < now-burst {
		u.run = 0
	}
	u.run = min(u.run, 1<<30) + int32(bytes)
	u.free = max(u.free, now-burst) + u.time(bytes)
	u.sent += int64(bytes)
}

// Buffer returns an empty buffer in which to encode a message for Send.
func (u *Uplink) Buffer() []byte { return u.head[:0] }

// Send sends a message that has no body.
func (u *Uplink) Send(now mesh.Time, to mesh.Addr, head []byte) {
	u.head = head
	u.Spend(now, mesh.Cost(len(head)))
	u.net.Send(to, mesh.Frame{Head: head})
}

// SendPiece sends a manifest or a block.
func (u *Uplink) SendPiece(now mesh.Time, to mesh.Addr, m wire.Piece, data []byte) {
	m.Sent = wire.StampAt(now)
	u.head = m.Append(u.Buffer())
	f := mesh.Frame{Head: u.head, Body: data}
	cost := mesh.Cost(f.Len())
	u.Spend(now, cost)
	if wire.Bulk(f) {
		u.note(departure{to: to, at: now, total: u.sent, size: int32(cost), run: u.run})
	}
	u.net.Send(to, f)
}

// Dial opens a connection.
func (u *Uplink) Dial(now mesh.Time, to, via mesh.Addr) {
	u.Answered(now)
	u.net.Dial(to, via)
}

// Answered accounts for a connection that another node opened.
func (u *Uplink) Answered(now mesh.Time) { u.Spend(now, HandshakeBytes) }

// Hangup closes a connection.
func (u *Uplink) Hangup(to mesh.Addr) { u.net.Hangup(to) }

// receipt learns from a child's word on how long a block took. If the uplink is
// overfull, nothing more is sent until the queue should have drained. That is a
// guess by a rate that has just been cut, so each block from the queue revises it.
func (u *Uplink) receipt(now mesh.Time, r wire.Receipt) {
	switch block, overfull := u.gauge.receipt(now, r); {
	case overfull:
		drained := u.drained(u.mark) - clearDelay
		if u.floor > 0 {
			drained = min(drained, now+fullDelay)
		}
		u.free = max(u.free, drained)
	case block.receipted() && block.at <= u.cut:
		block.delay = max(block.delay, u.time(int(block.size))) // or a liar could hurry it past its limit
		u.free = min(u.free, u.drained(block))
	}
}

// drained returns when all that has been sent since a block will have left.
func (u *Uplink) drained(d departure) mesh.Time { return d.left() + u.time(int(u.sent-d.total)) }
