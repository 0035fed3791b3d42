package link

// On the WebRTC wire, a tracker is at the far end of a socket. The sizes are the
// origin's packets as the kernel counted them: see docs/lab.md.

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
	// A data channel to the tracker takes channelTrips and channelBytes. A message on it has datagramHeaders, and sackBytes more if it
	// acknowledges one. An acknowledgement that has waited ackDelay in vain goes by itself. The channel costs consentBytes every consentEvery.
	channelTrips    = 4
	channelBytes    = 970
	datagramHeaders = 69 + 16
	sackBytes       = 16
	consentBytes    = 92
	consentEvery    = 8 * time.Second
	// A signal that the tracker passes on, with only the candidates that a stranger may use, is passedBytes long.
	passedBytes = 84
	// byChannel is named, in place of a ticket, by a visit that comes that way.
	byChannel = ^mesh.Addr(0)
	// An unanswered socket knocks again every socketRetry, as TCP would.
	socketRetry = time.Second

	// The rest are the limits of packages transport and httpd.
	turnTimeout     = 8 * time.Second
	lineTimeout     = 4 * time.Second
	viewerPing      = 25 * time.Second
	answerTime      = time.Second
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
	unpinged       bool       // what is awaited is the answer to another message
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
		c.state, c.asked = socketOpening, c.link.now
		c.knock(c.way())
	}
	if o.Signal == Data { // each frame says all that the one before did
		c.held = slices.DeleteFunc(c.held, func(o outgoing) bool { return o.Signal == Data })
	}
	if len(c.held) < maxHeld {
		c.held = append(c.held, *o)
	}
}

// way returns how the viewer calls.
func (c *trackerClient) way() Signal {
	if c.link.channels {
		return directVisit
	}
	return visit
}

// knock sends all of the opening of a socket as one message, which is held back for
// the round trips that come before the last.
func (c *trackerClient) knock(s Signal) {
	now := c.link.now
	delay, _ := c.sctp.world.Route(now, c.link.self, c.addr)
	o := signalling(c.link.self, c.addr, s, c.ticket)
	if c.way() == directVisit {
		o = signalling(c.link.self, c.addr, s, byChannel)
	}
	if s != knockAgain {
		o = *c.holder.attach(o)
	}
	o.At = now + (socketTrips-1)*2*delay
	if c.way() == directVisit {
		o.At = now + (channelTrips-1)*2*delay
	}
	c.sctp.postAt(&c.association, &o)
	c.retryAt = o.At + 2*delay + socketRetry
}

// askTurn knocks at the tracker's door, which takes UDP.
func (c *trackerClient) askTurn() {
	if !c.link.noUDP {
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

func (c *trackerClient) sweep(now mesh.Time) {
	switch {
	case c.state == socketOpening && now >= c.asked+turnTimeout, c.state == socketPinged && now >= c.asked+lineTimeout:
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
	if c.state != socketOpening {
		return
	}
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
	case s == welcome, s == welcomeBack, s == directWelcome:
		c.opened(p.named())
	case s == turnedAway && c.state == socketOpening, s == eviction && c.open():
		c.close()
	case s == yourTurn:
		turn := wire.Turn{Wait: time.Duration(p.named())}
		c.link.machine.Receive(c.link.Clock(c.link.now), p.From, mesh.Frame{Head: turn.Append(nil)})
	case c.open():
		c.hear(p)
	}
}
