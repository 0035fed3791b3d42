package link

// How the WebRTC wire carries a message: in packets, through one buffer, under a
// congestion window, and again if they are lost. docs/developers/lab.md lists the figures.

import (
	"encoding/binary"
	"slices"
	"time"

	"layermesh/internal/core/knob"
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
)

const (
	// A packet holds chunkPayload bytes of one message, under chunkHeaders: IP, UDP,
	// DTLS, and SCTP's own two.
	chunkPayload = 1156
	chunkHeaders = 77 + 20
	fullChunk    = chunkPayload + chunkHeaders
	// Every second packet is acknowledged at once, and an odd one after ackDelay. An
	// acknowledgement always has a packet to itself, though the native stack can bundle one.
	ackBytes = 77 + 16
	ackDelay = 200 * time.Millisecond
	// A link's buffer holds so much of its rate, and no less than leastBuffer bytes.
	buffer      = 200 * time.Millisecond
	leastBuffer = 3000
	// A lost packet is sent again after two round trips and repairWait. That doubles
	// each time that it is lost again, up to longestRepair.
	repairWait    = 105 * time.Millisecond
	longestRepair = 3 * time.Second
	mostRepairs   = 8 // that are counted
	// A window grows by a packet in each round trip that fills it, and is halved by a
	// loss, down to the native stack's leastWindow.
	leastWindow = 18_000
	// The origin takes a byte of video to cost videoCost, and its gate owes at most mostDebt.
	videoCost = 1.15
	mostDebt  = time.Second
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

// sendingBlocks reports whether some of a block has yet to get through.
func (a *association) sendingBlocks() bool {
	return slices.ContainsFunc(a.backlog, func(o outgoing) bool { return o.use == Blocks })
}

// dropFrames forgets those that have yet to get through, as closing a connection does. The signals of a new handshake stay.
func (a *association) dropFrames() {
	a.backlog = slices.DeleteFunc(a.backlog, func(o outgoing) bool { return o.Signal == Data })
	a.wake = 0
}

// lane is 0 for blocks and 1 for the rest, which are ordered apart.
func (o *outgoing) lane() int { return int(min(o.use^Blocks, 1)) }

// expiresAt returns when a message that sets out now is given up.
func (p *Packet) expiresAt(now mesh.Time) mesh.Time {
	if p.bulk() {
		return now + mesh.BulkLifetime
	}
	return mesh.Never
}

type delayedAck struct {
	at mesh.Time
	of *association
}

// repairTime returns how long a lost packet waits to be sent again, after so many earlier losses.
func repairTime(trip time.Duration, losses uint8) time.Duration {
	return min((2*trip+repairWait)<<losses, longestRepair)
}

func packetsIn(bytes int) int { return max(bytes+chunkPayload-1, chunkPayload) / chunkPayload }

// sctp sends the messages of all of a node's associations through its one uplink.
type sctp struct {
	link *Link
	outlet
	waiting []*association // those with a backlog
	acks    ring[delayedAck]
	gate    bucket // the part of the upload that a tracker's visitors may take
	gated   int    // bytes of that since the door was last told
}

// reset forgets every association, as a crash does.
func (s *sctp) reset() { s.waiting, s.acks = nil, ring[delayedAck]{} }

// room reports whether the uplink's buffer would take a packet.
func (s *sctp) room(now mesh.Time, bytes int32) bool {
	return s.free+s.span(int(bytes)) <= now+max(buffer, s.span(leastBuffer))
}

// post sends a message of o.left bytes, or as much of it as can leave now.
func (s *sctp) post(a *association, o *outgoing) {
	now := s.link.now
	s.advance(now)
	s.Frames++
	s.stamp(&o.Packet)
	o.expiry = o.expiresAt(now)
	if knob.Ack && a.ackAt != 0 && len(a.backlog) == 0 && !o.To.IsTracker() && !o.From.IsTracker() {
		a.ackAt = 0
		s.overhead(now, Acks, 1, 16)
	}
	if len(a.backlog) > 0 {
		if a.full(o.lane()) {
			s.Dropped++
			return
		}
		o.At = now
		a.backlog = append(a.backlog, *o)
		s.pump(now, a)
	} else if o.At, a.wake = now, mesh.Never; s.transmit(now, a, o) {
		s.depart(now, o)
	} else {
		a.backlog, s.waiting = append(a.backlog, *o), append(s.waiting, a)
		a.wake = min(a.wake, o.expiry)
	}
}

// signal sends something that is not a frame. It may name a third node.
func (s *sctp) signal(a *association, from, to mesh.Addr, kind Signal, named mesh.Addr) {
	o := signalling(from, to, kind, named)
	s.post(a, &o)
}

// signalHead is the bytes of a signal's head that name a node.
const signalHead = 8

func signalling(from, to mesh.Addr, kind Signal, named mesh.Addr) outgoing {
	o := outgoing{Packet: Packet{From: from, To: to, Signal: kind, headLen: signalHead}, use: Handshakes}
	o.left = int32(o.payload())
	binary.BigEndian.PutUint64(o.head[:], uint64(named))
	if from.IsTracker() {
		o.use = Introductions
	}
	return o
}

// postAt holds a message back until o.At, unless the association already has one waiting.
func (s *sctp) postAt(a *association, o *outgoing) {
	if s.advance(s.link.now); len(a.backlog) == 0 {
		o.expiry = mesh.Never
		a.backlog, a.wake, s.waiting = append(a.backlog, *o), o.At, append(s.waiting, a)
	}
}

// pump sends what it can of a backlog, and hands on the messages that are whole.
func (s *sctp) pump(now mesh.Time, a *association) {
	var held [2]bool // by lane
	skips := 0       // packets that tell the far end of blocks given up
	a.wake = mesh.Never
	kept := a.backlog[:0]
	for i := range a.backlog {
		o := &a.backlog[i]
		lane := &held[o.lane()]
		if now >= o.expiry {
			skips = 1
			continue
		}
		if s.transmit(now, a, o) && !*lane {
			s.depart(now, o)
		} else {
			*lane, kept = true, append(kept, *o)
			a.wake = min(a.wake, o.expiry)
		}
	}
	clear(a.backlog[len(kept):])
	a.backlog = kept
	s.overhead(now, Resends, skips, ackBytes)
}

// transmit sends a message's packets as far as the window allows, and reports whether
// all have got through. Until then, o.At is when it may next try.
func (s *sctp) transmit(now mesh.Time, a *association, o *outgoing) bool {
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
	delay, _ := s.world.Route(now, o.From, o.To)
	s.refill(now)
	if now >= a.roundEnd {
		a.flight, a.roundEnd = 0, max(now, s.free)+2*delay
	}
	for o.left > 0 && a.flight < leastWindow+a.grown {
		n := min(o.left, chunkPayload)
		o.left, a.flight = o.left-n, a.flight+n
		s.chargeGate(now, use, n, headers)
		switch {
		case !s.room(now, n+headers):
			s.Overflowed++
			o.lost += n
		case s.charge(use, n, headers):
			o.lost += n
		default:
			s.link.down.spend(now, ackBytes/2) // its acknowledgement comes back through the downlink
		}
	}
	switch {
	case o.left > 0:
		o.At, a.grown = a.roundEnd, a.grown+chunkPayload
	case o.lost > 0:
		o.At = max(now, s.free) + repairTime(2*delay, a.repairs)
		a.repairs = min(a.repairs+1, mostRepairs)
		a.shrink()
	default:
		a.repairs = 0
		return true
	}
	a.wake = min(a.wake, o.At)
	return false
}

// depart follows a message's last packet.
func (s *sctp) depart(now mesh.Time, o *outgoing) {
	s.departed = max(s.departed+1, s.free, now)
	if delay, ok := s.world.Route(s.departed, o.From, o.To); ok {
		o.At = s.departed + delay
		s.carrier.Carry(o.Packet)
	}
}

// acknowledge pays for the acknowledgements of a message that has come.
func (s *sctp) acknowledge(a *association, packets int) {
	now := s.link.now
	s.advance(now)
	if a.ackAt != 0 {
		packets++
	}
	s.overhead(now, Acks, packets/2, ackBytes)
	if a.ackAt = 0; packets%2 == 1 {
		a.ackAt = now + ackDelay
		*s.acks.push() = delayedAck{a.ackAt, a}
	}
}

// overhead sends packets that the far end does nothing with, and whose loss does no harm.
func (s *sctp) overhead(now mesh.Time, use Use, packets int, bytes int32) {
	for s.refill(now); packets > 0 && s.room(now, bytes); packets-- {
		s.charge(use, 0, bytes)
		s.chargeGate(now, use, 0, bytes)
	}
}

// chargeGate takes all but video out of the visitors' part of the upload, as the origin does.
func (s *sctp) chargeGate(now mesh.Time, use Use, payload, headers int32) {
	if s.gate.perByte == 0 {
		return
	}
	bytes := int(payload + headers)
	if use == Blocks {
		bytes -= int(videoCost * float64(payload))
	}
	s.gated += bytes
	s.gate.spend(now, bytes)
	s.gate.free = min(s.gate.free, now+mostDebt)
}

// advance does what has fallen due, in order. Acknowledgements need no wake-up of
// their own, since nothing depends on them until something else is sent.
func (s *sctp) advance(now mesh.Time) {
	for ; s.acks.n > 0 && s.acks.front().at <= now; s.acks.pop() {
		if ack := s.acks.front(); ack.of.ackAt == ack.at {
			ack.of.ackAt = 0
			s.overhead(ack.at, Acks, 1, ackBytes)
		}
	}
	if len(s.waiting) > 0 {
		s.waiting = slices.DeleteFunc(s.waiting, func(a *association) bool {
			if a.wake <= now {
				s.pump(now, a)
			}
			return len(a.backlog) == 0
		})
	}
}

func (s *sctp) buffered(now mesh.Time) int64 { return int64(float64(max(s.free-now, 0)) / s.perByte) }

// setRate applies to what is in the buffer too.
func (s *sctp) setRate(now mesh.Time, rate float64) {
	was := s.perByte
	if s.perByte = float64(time.Second) / rate; s.free > now && was != s.perByte {
		s.free = now + time.Duration(float64(s.free-now)*s.perByte/was)
		s.meter.rewind(s.free)
		s.hasten()
	}
}

// hasten brings forward the repairs that were waiting for a buffer which will now be empty sooner.
func (s *sctp) hasten() {
	latest := s.free + longestRepair
	for _, a := range s.waiting {
		a.wake = min(a.wake, latest)
		for i := range a.backlog {
			if o := &a.backlog[i]; o.lost > 0 {
				o.At = min(o.At, latest)
			}
		}
	}
}

func (s *sctp) nextWake() mesh.Time {
	next := mesh.Never
	for _, a := range s.waiting {
		next = min(next, a.wake)
	}
	return next
}
