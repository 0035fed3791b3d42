package link

// On the WebRTC wire, a tracker is at the far end of a socket. The sizes are the
// origin's packets as the kernel counted them: see docs/developers/lab.md.

import (
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
	"layermesh/internal/network/transport"
)

const (
	// TCP, TLS and WebSocket take socketTrips, and socketBytes each way with a real
	// certificate chain, closing included. Resuming TLS costs the tracker resumedBytes.
	socketTrips  = 3
	socketBytes  = 3190
	resumedBytes = 930
	// A call that is refused costs it refusalBytes. A knock and its answer are each charged as the shortest message.
	refusalBytes = 112
	// A message on a socket travels under socketHeaders. An offer or answer that the
	// tracker passes on costs it relayedBytes, with its acknowledgements.
	socketHeaders = 76
	relayedBytes  = 200
	// An unanswered socket knocks again every socketRetry, as TCP would.
	socketRetry = time.Second

	// The rest are the limits of packages transport and httpd.
	turnTimeout     = 8 * time.Second
	lineTimeout     = 4 * time.Second
	viewerPing      = 25 * time.Second
	answerTime      = 500 * time.Millisecond
	visitorSilence  = 2*viewerPing + lineTimeout
	backlogTimeout  = 3 * time.Second
	handshakeCost   = 3500
	entryTime       = 100 * time.Millisecond
	maxEntries      = 32
	turnsPerEntry   = 32
	socketQueue     = 256
	maxHeld         = 64
	pool            = transport.UsualPool
	visitorRate     = 10
	visitorBurst    = 100
	inboxRate       = 40
	viewerInboxRate = 8
	inboxBurst      = 256
)

type socketState uint8

const (
	socketClosed socketState = iota
	socketOpening
	socketOpen
	socketPinged // open, and a pong is awaited
	socketKept   // a member's, which is always open
)

// handshaker is told what a tracker's socket means for a node's handshakes.
type handshaker interface {
	negotiate(via, from mesh.Addr, s Signal)
	trackerLost(tracker mesh.Addr)
}

// trackerClient is a viewer's socket to one tracker, or a member's to a lone one.
type trackerClient struct {
	link   *Link
	sctp   *sctp
	peers  handshaker
	holder *ticketHolder
	association
	addr           mesh.Addr
	state          socketState
	member         uint8     // that sent the latest signal through it
	asked, retryAt mesh.Time // when it was opened or last pinged; when to knock again
	heard          mesh.Time
	unpinged       bool // what is awaited is the answer to another message
	channel        bool // it is a data channel
	turn           appointment
	ticket         mesh.Addr  // with which to resume TLS
	held           []outgoing // while it opens
}

func (c *trackerClient) open() bool { return c.state >= socketOpen }

func (c *trackerClient) send(o *outgoing) {
	if c.open() {
		c.sctp.post(&c.association, o)
		c.expect()
		return
	}
	if c.state == socketClosed {
		c.state, c.asked, c.channel = socketOpening, c.link.now, c.channelWins()
		c.knock(visit)
	}
	if o.Signal == Data { // each frame says all that the one before did
		c.held = slices.DeleteFunc(c.held, func(o outgoing) bool { return o.Signal == Data })
	}
	if len(c.held) < maxHeld {
		c.held = append(c.held, *o)
	}
}

// knock sends all of the opening of a socket as one message, which is held back for
// the round trips that come before the last.
func (c *trackerClient) knock(s Signal) {
	if c.channel {
		c.callChannel()
		return
	}
	now := c.link.now
	delay, _ := c.sctp.world.Route(now, c.link.self, c.addr)
	o := signalling(c.link.self, c.addr, s, c.ticket)
	if s == visit {
		o = *c.holder.attach(o)
	}
	o.At = now + (socketTrips-1)*2*delay
	c.sctp.postAt(&c.association, &o)
	c.retryAt = o.At + 2*delay + socketRetry
}

// askTurn knocks at the tracker's door, which takes UDP.
func (c *trackerClient) askTurn() {
	if c.channel {
		c.reserve()
	} else if !c.link.noUDP {
		c.sctp.signal(new(association), c.link.self, c.addr, knock, 0)
	}
}

// expect awaits an answer to a message, unless the tracker has been heard lately.
func (c *trackerClient) expect() {
	if c.state == socketOpen && c.link.now >= c.heard+lineTimeout {
		c.state, c.asked, c.unpinged = socketPinged, c.link.now, true
	}
}

func (c *trackerClient) pingIfQuiet(quiet time.Duration) {
	if c.state == socketOpen && c.link.now >= c.asked+quiet {
		c.state, c.asked, c.unpinged = socketPinged, c.link.now, false
		c.sctp.signal(&c.association, c.link.self, c.addr, ping, 0)
	}
}

// timeout returns how long the tracker has to respond.
func (c *trackerClient) timeout() time.Duration {
	if c.channel {
		return channelTimeout
	}
	return lineTimeout
}

func (c *trackerClient) sweep(now mesh.Time) {
	switch {
	case c.state == socketOpening && now >= c.asked+turnTimeout, c.state == socketPinged && now >= c.asked+c.timeout():
		c.close()
	case c.state == socketOpening && now >= c.retryAt:
		c.knock(knockAgain)
	case c.state == socketPinged && c.unpinged && now >= c.asked+answerTime:
		c.unpinged = false
		c.sctp.signal(&c.association, c.link.self, c.addr, ping, 0)
	default:
		c.pingIfQuiet(viewerPing)
	}
}

func (c *trackerClient) close() {
	awaited := c.state == socketOpening || c.state == socketPinged
	c.state, c.held, c.backlog = socketClosed, nil, nil
	if c.peers.trackerLost(c.addr); awaited { // a tracker may close an idle socket at any time
		c.link.machine.Closed(c.link.Clock(c.link.now), c.addr)
	}
}

// quit tells the tracker that the socket is closed.
func (c *trackerClient) quit() {
	if c.open() {
		c.sctp.signal(&c.association, c.link.self, c.addr, eviction, 0)
	}
}

// hangUp closes the socket at the machine's wish.
func (c *trackerClient) hangUp() {
	c.quit()
	c.state, c.held = socketClosed, nil
}

// opened sends what was waiting, and keeps a ticket for the next socket.
func (c *trackerClient) opened(ticket mesh.Addr) {
	held := c.held
	c.state, c.ticket, c.held, c.heard = socketOpen, ticket, nil, c.link.now
	for i := range held {
		c.sctp.post(&c.association, &held[i])
	}
	mesh.Opened(c.link.machine, c.link.Clock(c.link.now), c.addr)
}

// hear takes a message on an open socket. Any will do for a pong.
func (c *trackerClient) hear(p *Packet) {
	if c.heard = c.link.now; c.state == socketPinged {
		c.state = socketOpen
	}
	switch s := p.Signal; {
	case s == Data:
		c.sctp.acknowledge(&c.association, 1)
		c.link.machine.Receive(c.link.Clock(c.link.now), p.From, p.Frame())
	case s&relayed != 0:
		c.sctp.acknowledge(&c.association, 1)
		c.member = p.Member
		c.peers.negotiate(p.From, p.named(), s&^relayed)
	}
}

func (c *trackerClient) receive(p *Packet) {
	switch s := p.Signal; {
	case s == yourTurn:
		turn := wire.Turn{Wait: time.Duration(p.named())}
		c.turn = appointment{at: c.link.now + turn.Wait, reserved: true}
		c.link.machine.Receive(c.link.Clock(c.link.now), p.From, mesh.Frame{Head: turn.Append(nil)})
	case c.state == socketOpening:
		c.receiveOpening(p)
	case s == eviction && c.open(), s == reset && c.open() && !c.channel:
		c.close()
	case s == reset:
	case c.open():
		c.hear(p)
	}
}

func (c *trackerClient) receiveOpening(p *Packet) {
	switch p.Signal {
	case welcome, welcomeBack, channelOpen:
		c.opened(p.named())
	case turnedAway:
		c.close()
	case quote:
		c.quoted(time.Duration(p.named()))
	case channelWelcome:
		c.shakeHands()
	}
}
