package link

// A viewer with UDP visits a tracker by a data channel, as package rtc does. The sizes are
// the tracker's packets to real browsers, as the kernel counted them: see docs/developers/lab.md.

import (
	"slices"
	"time"

	"layermesh/internal/core/door"
	"layermesh/internal/core/mesh"
)

const (
	// The answer to a knock takes quoteBytes. The handshake then takes channelTrips, and channelBytes each way.
	quoteBytes   = 60
	channelTrips = 3
	channelBytes = 876
	// A message travels under datagramHeaders, with sackBytes more if it acknowledges one. An acknowledgement
	// that has found no message to ride with in sackDelay takes bareSackBytes.
	datagramHeaders = 85
	sackBytes       = 16
	sackDelay       = 300 * time.Millisecond
	bareSackBytes   = 85
	// An offer or answer that the tracker passes on, with only the candidates that a stranger may use, is passedBytes long.
	passedBytes = 83
	// From consentAfter on, a channel costs its tracker consentBytes every consentEarly, and from consentSettles on, every consentEvery.
	consentBytes                 = 92
	consentAfter, consentEarly   = 5 * time.Second, 900 * time.Millisecond
	consentSettles, consentEvery = 9 * time.Second, 2500 * time.Millisecond
	// To end it takes the tracker alertBytes.
	alertBytes = 59

	// The rest are the limits of packages rtc and transport.
	knockHedge     = 300 * time.Millisecond
	quoteFresh     = 2 * time.Second
	turnEarly      = 250 * time.Millisecond
	turnLate       = 5 * time.Second
	openTimeout    = 2500 * time.Millisecond
	channelTimeout = 1500 * time.Millisecond
	usualVisit     = 3000
	talkShare      = 0.5
	talkBurst      = time.Second
	firstRTO       = 300 * time.Millisecond
	mostRTO        = 3 * time.Second
)

// appointment is a door's answer to a knock.
type appointment struct {
	told, at mesh.Time
	reserved bool
}

// channelWins reports whether a call would be a data channel. A viewer that is far away tries a socket too, which has fewer round trips.
func (c *trackerClient) channelWins() bool {
	delay, _ := c.sctp.world.Route(c.link.now, c.link.self, c.addr)
	return c.link.channels && 2*delay < knockHedge
}

// callChannel knocks, unless the viewer's turn has come.
func (c *trackerClient) callChannel() {
	now, t := c.link.now, c.turn
	c.turn = appointment{}
	if t.reserved && now >= t.at-turnEarly && now < t.at+turnLate {
		c.come()
		return
	}
	c.sctp.signal(new(association), c.link.self, c.addr, askQuote, 0)
	c.retryAt = now + socketRetry
}

// come begins the handshake.
func (c *trackerClient) come() {
	c.sctp.post(&c.association, c.holder.attach(signalling(c.link.self, c.addr, channelVisit, 0)))
	c.retryAt = c.link.now + openTimeout
}

// quoted takes the answer to a knock. A wait looks to the machine like a refusal.
func (c *trackerClient) quoted(wait time.Duration) {
	if wait <= turnEarly {
		c.come()
		return
	}
	c.turn = appointment{told: c.link.now, at: c.link.now + wait}
	c.close()
}

// reserve books the turn that was quoted. If that is stale, the door is asked for another.
func (c *trackerClient) reserve() {
	turn := c.turn.at
	if c.link.now > c.turn.told+quoteFresh {
		turn = 0
	}
	c.sctp.signal(new(association), c.link.self, c.addr, reservation, mesh.Addr(turn))
}

// shakeHands takes the tracker's part of the handshake, which comes as one message, and spends the rest of its round trips.
func (c *trackerClient) shakeHands() {
	delay, _ := c.sctp.world.Route(c.link.now, c.link.self, c.addr)
	o := signalling(c.link.self, c.addr, lastFlight, 0)
	o.At = c.link.now + (channelTrips-2)*2*delay
	c.sctp.postAt(new(association), &o)
	c.retryAt = o.At + 2*delay + socketRetry
}

// receiveOpening takes a packet that makes a channel or a turn, and reports whether it was one.
func (t *trackerServer) receiveOpening(p *Packet) bool {
	switch p.Signal {
	case askQuote:
		t.tell(p.From, quote, t.quote(p.From))
	case reservation:
		t.reserve(p.From, mesh.Time(p.named()))
	case channelVisit:
		t.come(p.From)
	case lastFlight:
		if s := t.socket(p.From); s != nil {
			t.tell(p.From, channelOpen, 0)
		}
	default:
		return false
	}
	return true
}

// tell sends a signal whose bytes are charged elsewhere, or that stands for none.
func (t *trackerServer) tell(to mesh.Addr, s Signal, wait time.Duration) {
	o := signalling(t.link.trackerAddr(), to, s, mesh.Addr(wait))
	t.sctp.depart(t.link.now, &o)
}

func (t *trackerServer) quote(from mesh.Addr) time.Duration {
	t.sctp.overhead(t.link.now, Introductions, 1, quoteBytes)
	if t.tendDoor(); t.door == nil {
		return 0
	}
	return t.door.Quote(t.link.now, mesh.Source(from))
}

// reserve books a turn, or if that is 0, quotes one first. A real viewer knows its turn without being told again.
func (t *trackerServer) reserve(from mesh.Addr, turn mesh.Time) {
	now := t.link.now
	if turn == 0 && t.door != nil {
		if wait, putOff := t.door.Ask(now, mesh.Source(from)); putOff {
			t.sctp.overhead(now, Introductions, 1, quoteBytes)
			t.tell(from, yourTurn, wait)
			return
		}
	}
	if turn == 0 {
		turn = now + t.quote(from)
	}
	if t.door != nil && turn > now {
		t.door.Reserve(now, mesh.Source(from), turn)
	}
	t.tell(from, yourTurn, max(turn-now, 0))
}

// come has a channel wait at the gate, unless the door refuses it.
func (t *trackerServer) come(from mesh.Addr) {
	t.drop(t.sockets[from])
	if t.tendDoor(); t.door != nil && !t.lets(from) {
		t.tell(from, turnedAway, 0)
		return
	}
	t.arrive(&socket{addr: from, channel: true})
}

// lets puts a channel to the door, which is first told how far behind the gate is.
func (t *trackerServer) lets(from mesh.Addr) bool {
	now := t.link.now
	t.door.Behind(now, int(t.arrivals.n), max(t.sctp.gate.free-now, 0))
	return t.door.Come(now, mesh.Source(from), door.Pass{})
}

// talk sends a message on a channel, or holds it until it would be sent again.
func (t *trackerServer) talk(s *socket, o outgoing) {
	if len(s.dropped) == 0 {
		if t.mayTalk(s, &o) {
			t.post(s, o)
			return
		}
		s.rto, s.resendAt = firstRTO, t.link.now+firstRTO
		t.resending = append(t.resending, s)
	}
	if len(s.dropped) < socketQueue {
		s.dropped = append(s.dropped, o)
	}
}

// resend sends what was dropped, if it is time to, as package sctp would.
func (t *trackerServer) resend() {
	now := t.link.now
	t.resending = slices.DeleteFunc(t.resending, func(s *socket) bool {
		if t.sockets[s.addr] != s {
			return true
		}
		if now < s.resendAt {
			return false
		}
		for len(s.dropped) > 0 && t.mayTalk(s, &s.dropped[0]) {
			t.post(s, s.dropped[0])
			s.dropped, s.rto = s.dropped[1:], firstRTO/2
		}
		s.rto = min(2*s.rto, mostRTO)
		s.resendAt = now + s.rto
		return len(s.dropped) == 0
	})
}

// mayTalk reports whether a message on a channel can leave. A tracker drops what is beyond
// their share. So those who are in cannot take the whole upload from those who are coming.
func (t *trackerServer) mayTalk(s *socket, o *outgoing) bool {
	cost := o.left + datagramHeaders
	if s.sent += cost; t.door == nil || s.sent <= usualVisit-channelBytes {
		return true
	}
	now := t.link.now
	if t.talking > now {
		return false
	}
	t.talking = max(t.talking, now-talkBurst) + time.Duration(float64(t.sctp.gate.span(int(cost)))/talkShare)
	return true
}

// post sends a message on a channel at once, with any acknowledgement that is owed.
func (t *trackerServer) post(s *socket, o outgoing) {
	if kind := o.Signal &^ relayed; kind == offer || kind == answer {
		o.left = passedBytes
	}
	o.left = (o.left+3)&^3 + datagramHeaders - socketHeaders
	if s.ackAt != 0 {
		o.left, s.ackAt = o.left+sackBytes, 0
	}
	t.sctp.post(&s.association, &o)
}

// owe notes that a message has come on a channel.
func (t *trackerServer) owe(s *socket) {
	if s.ackAt == 0 {
		s.ackAt = t.link.now + sackDelay
		*t.sacks.push() = delayedAck{s.ackAt, &s.association}
	}
}

// acknowledge pays for the acknowledgements that could wait no longer.
func (t *trackerServer) acknowledge(now mesh.Time) {
	for ; t.sacks.n > 0 && t.sacks.front().at <= now; t.sacks.pop() {
		if ack := t.sacks.front(); ack.of.ackAt == ack.at {
			ack.of.ackAt = 0
			t.sctp.overhead(now, Introductions, 1, bareSackBytes)
		}
	}
}

// consent pays for keeping channels open.
func (t *trackerServer) consent(now mesh.Time) {
	due := 0
	for s := range t.channels.All {
		if now < s.opened+s.consent {
			continue
		}
		if due++; s.consent < consentSettles {
			s.consent += consentEarly
		} else {
			s.consent += consentEvery
		}
	}
	t.sctp.overhead(now, Introductions, due, consentBytes)
}
