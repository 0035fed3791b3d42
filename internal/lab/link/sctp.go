package link

// How the WebRTC wire carries a message: in packets, through one buffer, under a
// congestion window, and again if they are lost. docs/lab.md lists the figures.

import (
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
)

const (
	// A packet holds chunkPayload bytes of one message, under chunkHeaders: IP, UDP,
	// DTLS, and SCTP's own two.
	chunkPayload = 1156
	chunkHeaders = 77 + 20
	// Every second packet is acknowledged at once, and an odd one after ackDelay. An
	// acknowledgement always has a packet to itself: the native stack never bundles one.
	ackBytes = 77 + 16
	ackDelay = 200 * time.Millisecond
	// A link's buffer holds so much of its rate, and no less than leastBuffer bytes.
	buffer      = 200 * time.Millisecond
	leastBuffer = 3000
	// A lost packet is sent again after two round trips and repairWait. That doubles
	// each time that it is lost again, up to longestRepair.
	repairWait    = 105 * time.Millisecond
	longestRepair = 3 * time.Second
	// A window grows by a packet in each round trip that fills it, and is halved by a
	// loss, down to the native stack's leastWindow.
	leastWindow = 18_000
)

// maxBacklog is the bytes that may wait in each lane, as in package transport. More are dropped.
var maxBacklog = [2]int{2 * wire.MaxFrame, 256 << 10}

// association is one end's share of a reliable, ordered exchange of messages.
type association struct {
	backlog  []outgoing // waiting for the window, for a repair, or for an earlier one of their lane
	wake     mesh.Time  // when the backlog can next move
	roundEnd mesh.Time  // when acknowledgements of the packets in flight begin to return
	ackAt    mesh.Time  // when an odd packet is to be acknowledged, or 0
	flight   int32
	grown    int32 // the window, less leastWindow
	repairs  uint8 // in a row
}

// shrink halves the window.
func (a *association) shrink() { a.grown = max(a.grown-leastWindow, 0) / 2 }

// full reports whether a lane can take no more.
func (a *association) full(lane int) bool {
	bytes := 0
	for i := range a.backlog {
		if o := &a.backlog[i]; o.lane() == lane {
			bytes += o.payload() + chunkHeaders
		}
	}
	return bytes >= maxBacklog[lane]
}

// lane is 0 for blocks and 1 for the rest, which are ordered apart.
func (o *outgoing) lane() int { return int(min(o.use^Blocks, 1)) }

type delayedAck struct {
	at mesh.Time
	of *association
}

func packetsIn(bytes int) int { return max(bytes+chunkPayload-1, chunkPayload) / chunkPayload }

// room reports whether the uplink's buffer would take a packet.
func (w *webrtc) room(now mesh.Time, bytes int32) bool {
	return w.free+w.span(int(bytes)) <= now+max(buffer, w.span(leastBuffer))
}

// post sends a message of o.left bytes, or as much of it as can leave now.
func (w *webrtc) post(a *association, o *outgoing) {
	now := w.link.now
	w.advance(now)
	w.Frames++
	if len(a.backlog) > 0 {
		if a.full(o.lane()) {
			w.Dropped++
			return
		}
		o.At = now
		a.backlog = append(a.backlog, *o)
		w.pump(now, a)
	} else if o.At, a.wake = now, mesh.Never; w.transmit(now, a, o) {
		w.depart(now, o)
	} else {
		a.backlog, w.waiting = append(a.backlog, *o), append(w.waiting, a)
	}
}

// pump sends what it can of a backlog, and hands on the messages that are whole.
func (w *webrtc) pump(now mesh.Time, a *association) {
	var held [2]bool // by lane
	a.wake = mesh.Never
	kept := a.backlog[:0]
	for i := range a.backlog {
		o := &a.backlog[i]
		lane := &held[o.lane()]
		if w.transmit(now, a, o) && !*lane {
			w.depart(now, o)
		} else {
			*lane, kept = true, append(kept, *o)
		}
	}
	clear(a.backlog[len(kept):])
	a.backlog = kept
}

// transmit sends a message's packets as far as the window allows, and reports whether
// all have got through. Until then, o.At is when it may next try.
func (w *webrtc) transmit(now mesh.Time, a *association, o *outgoing) bool {
	if o.left == 0 && o.lost == 0 {
		return true
	}
	if o.At > now {
		a.wake = min(a.wake, o.At)
		return false
	}
	use, headers := o.use, int32(o.headers())
	if o.left == 0 {
		o.left, o.lost, use = o.lost, 0, Resends
	}
	delay, _ := w.world.Route(now, o.From, o.To)
	w.refill(now)
	if now >= a.roundEnd {
		a.flight, a.roundEnd = 0, max(now, w.free)+2*delay
	}
	for o.left > 0 && a.flight < leastWindow+a.grown {
		n := min(o.left, chunkPayload)
		o.left, a.flight = o.left-n, a.flight+n
		if o.From.IsTracker() {
			w.gate.spend(now, int(n+headers))
		}
		switch {
		case !w.room(now, n+headers):
			w.Overflowed++
			o.lost += n
		case w.charge(use, n, headers):
			o.lost += n
		default:
			w.link.down.spend(now, ackBytes/2) // its acknowledgement comes back through the downlink
		}
	}
	switch {
	case o.left > 0:
		o.At, a.grown = a.roundEnd, a.grown+chunkPayload
	case o.lost > 0:
		o.At = max(now, w.free) + min((4*delay+repairWait)<<a.repairs, longestRepair)
		a.repairs = min(a.repairs+1, 8)
		a.shrink()
	default:
		a.repairs = 0
		return true
	}
	a.wake = min(a.wake, o.At)
	return false
}

// depart follows a message's last packet.
func (w *webrtc) depart(now mesh.Time, o *outgoing) {
	w.departed = max(w.departed+1, w.free, now)
	if delay, ok := w.world.Route(w.departed, o.From, o.To); ok {
		o.At = w.departed + delay
		w.carrier.Carry(o.Packet)
	}
}

// acknowledge pays for the acknowledgements of a message that has come.
func (w *webrtc) acknowledge(a *association, packets int) {
	now := w.link.now
	w.advance(now)
	if a.ackAt != 0 {
		packets++
	}
	w.overhead(now, Acks, packets/2, ackBytes)
	if a.ackAt = 0; packets%2 == 1 {
		a.ackAt = now + ackDelay
		*w.acks.push() = delayedAck{a.ackAt, a}
	}
}

// overhead sends packets that the far end does nothing with, and whose loss does no harm.
func (w *webrtc) overhead(now mesh.Time, use Use, packets int, bytes int32) {
	for w.refill(now); packets > 0 && w.room(now, bytes); packets-- {
		w.charge(use, 0, bytes)
	}
}

// advance does what has fallen due, in order. Acknowledgements need no wake-up of
// their own, since nothing depends on them until something else is sent.
func (w *webrtc) advance(now mesh.Time) {
	for ; w.acks.n > 0 && w.acks.front().at <= now; w.acks.pop() {
		if ack := w.acks.front(); ack.of.ackAt == ack.at {
			ack.of.ackAt = 0
			w.overhead(ack.at, Acks, 1, ackBytes)
		}
	}
	if len(w.waiting) > 0 {
		w.waiting = slices.DeleteFunc(w.waiting, func(a *association) bool {
			if a.wake <= now {
				w.pump(now, a)
			}
			return len(a.backlog) == 0
		})
	}
}

func (w *webrtc) nextWake() mesh.Time {
	next := w.sweepAt
	if w.board.lobby.n > 0 {
		next = min(next, w.gate.free)
	}
	for _, a := range w.waiting {
		next = min(next, a.wake)
	}
	return next
}

func (w *webrtc) buffered(now mesh.Time) int64 { return int64(float64(max(w.free-now, 0)) / w.perByte) }

// setRate applies to what is in the buffer too.
func (w *webrtc) setRate(now mesh.Time, rate float64) {
	was := w.perByte
	if w.perByte = float64(time.Second) / rate; w.free > now && was != w.perByte {
		w.free = now + time.Duration(float64(w.free-now)*w.perByte/was)
		w.meter.rewind(w.free)
	}
}

// flush closes the tracker's socket. What the buffer took has been given to the carrier.
func (w *webrtc) flush(mesh.Time) {
	if w.line.open() {
		w.signal(&w.line.association, w.link.self, mesh.Tracker(0), eviction, 0)
	}
}
