package link

// The connections of the WebRTC wire. They follow package transport: an offer and its
// answer go through a relay, a connection lingers after a goodbye, and a tracker is
// reached by a socket that it keeps for only so many visitors.

import (
	"encoding/binary"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
)

// What a packet carries, if not a frame. A signal to a relay names whom it is for,
// and one from a relay, which has relayed added, whom it is from.
const (
	offer Signal = 16 + iota
	answer
	busy        // from the node that was dialled
	unreachable // from the relay
	bye
	resume
	resumed
	direct         // an offer that needs no relay: see Config.Signalled
	visit          // opens a tracker's socket, and names a ticket
	knockAgain     // in case that was lost
	welcome        // it is open, and here is a ticket
	welcomeBack    // the same, if the old ticket was good
	turnedAway     // the door has refused it, or it waited too long
	knock          // asks the door for a turn
	yourTurn       // and names the wait
	askQuote       // knocks, before a visit by a data channel
	quote          // and names the wait
	reservation    // names the turn that was quoted
	channelVisit   // opens the channel
	channelWelcome // the tracker's part of its handshake
	lastFlight     // of the viewer's part
	channelOpen    // it is
	reset          // there is no such socket. Nothing says that of a channel
	eviction       // it is closed
	ping
	pong
	renewal  // of the ticket that admits a viewer
	overflow // so many packets met a full downlink, and were sent again
	restart  // of SCTP, by an origin that has its old keys
	restartAnswer
	recall
	firstTurn // of a handshake; even turns from here are the dialler's
	lastTurn  = firstTurn + 2*handshakeTrips - 1
	relayed   = 64
)

const (
	// After its signals, a connection takes handshakeTrips, and connectBytes each way.
	signalBytes    = 148
	handshakeTrips = 5
	connectBytes   = 2100
	// Each end sends keepaliveBytes, a question and an answer, every keepaliveEvery.
	keepaliveBytes = 250
	keepaliveEvery = 5 * time.Second
	// Where no path is found, each end has tried fruitlessChecks, each half a keepalive.
	fruitlessChecks = 7
	sweepEvery      = 500 * time.Millisecond

	// The rest are the transport's own limits: see docs/developers/transport.md.
	handshakeTimeout = 10 * time.Second
	fairHandshake    = 3 * time.Second
	resumeTimeout    = 1500 * time.Millisecond
	linger           = 5 * time.Second
	flushWait        = 500 * time.Millisecond
	strangerTimeout  = 20 * time.Second
	signalRate       = 20
	signalBurst      = 80
	answerRate       = 50
	viewerAnswerRate = 10
	answerBurst      = 2 * maxAnswering
	maxAnswering     = 128
	maxAnsweringEach = 16
	relayRate        = 400
	relayBurst       = 2 * relayRate
)

type phase uint8

const (
	unconnected phase = iota
	established
	parting // this end has said goodbye: only signals pass
	parted  // both have, so it can be resumed
)

// connection is one end's view of a peer connection, and of a handshake for a new one.
type connection struct {
	phase phase
	association
	addr      mesh.Addr
	expiry    mesh.Time // of its phase
	partedAt  mesh.Time
	keepalive mesh.Time
	signals   quota
	shown     uint8 // the serial of the ticket that the far end has seen

	began    mesh.Time // the handshake or resumption, if awaits is not Data
	awaits   Signal
	via      mesh.Addr
	dialled  bool // the machine is waiting to hear
	rerouted bool
	recalled bool // this end is the origin, which has taken it up after a restart, and it is yet to be resumed
}

// answering reports whether the far end began the handshake that is under way.
func (c *connection) answering() bool { return c.awaits >= firstTurn && (c.awaits-firstTurn)%2 == 0 }

// hopeless reports whether a new handshake would do better than that.
func (c *connection) hopeless(now mesh.Time) bool {
	return !c.dialled && (now-c.began > fairHandshake || c.awaits == answer && now-c.began > fairHandshake/2)
}

// outranks reports whether that handshake stands against a new offer. One through a tracker goes
// before one through a neighbour. Between equals it stands if both dialled, and this end's address is the lower.
func (c *connection) outranks(via mesh.Addr, lowerDialler bool) bool {
	if c.via.IsTracker() != via.IsTracker() {
		return c.via.IsTracker()
	}
	return lowerDialler
}

// doom has the next sweep end it, since the machine may be the caller.
func (c *connection) doom(now mesh.Time) { c.began = now - handshakeTimeout }

// quota is a token bucket, kept as the time at which it is full again.
type quota struct{ full mesh.Time }

func (q *quota) take(now mesh.Time, perSecond, depth int) bool {
	each := time.Second / time.Duration(perSecond)
	if q.full > now+each*time.Duration(depth-1) {
		return false
	}
	q.full = max(q.full, now) + each
	return true
}

// webrtc is the wire that viewers really use. It keeps the peer connections, and has
// a part for each thing beneath or beside them.
type webrtc struct {
	link      *Link
	signalled bool // see Config.Signalled
	sctp      *sctp
	intake    intake
	clients   []*trackerClient // in order of first use
	server    trackerServer
	holder    ticketHolder

	conns                             table[*connection]
	order                             []*connection // the same, oldest first
	sweepAt                           mesh.Time
	answers, hearsay, relays, resumes quota

	kept      keepsakes // if this is the origin
	metOrigin mesh.Time // when a connection to it was last made
}

// reset also readies a new wire.
func (w *webrtc) reset() {
	if w.link.self == mesh.Origin && w.link.machine != nil {
		w.keep(w.link.now)
	}
	w.sctp.reset()
	w.intake.partials = nil
	w.server = trackerServer{link: w.link, sctp: w.sctp, origin: w}
	w.clients, w.conns, w.order = nil, table[*connection]{}, nil
	w.answers, w.hearsay, w.relays, w.resumes = quota{}, quota{}, quota{}, quota{}
}

func (w *webrtc) advance(now mesh.Time)               { w.sctp.advance(now) }
func (w *webrtc) buffered(now mesh.Time) int64        { return w.sctp.buffered(now) }
func (w *webrtc) setRate(now mesh.Time, rate float64) { w.sctp.setRate(now, rate) }
func (w *webrtc) reply(to mesh.Addr, f mesh.Frame)    { w.server.reply(to, f) }

func (w *webrtc) toMember(a *association, o *outgoing) {
	o.left = int32(o.payload())
	w.sctp.post(a, o)
}

// flush closes the trackers' sockets. What the buffer took has been given to the carrier.
func (w *webrtc) flush(mesh.Time) {
	for _, c := range w.clients {
		c.quit()
	}
}

// client returns the socket to a tracker, which may be closed.
func (w *webrtc) client(tracker mesh.Addr) *trackerClient {
	for _, c := range w.clients {
		if c.addr == tracker {
			return c
		}
	}
	c := &trackerClient{link: w.link, sctp: w.sctp, peers: w, holder: &w.holder, addr: tracker}
	if w.link.self == mesh.Origin {
		c.state = socketKept
	}
	w.clients = append(w.clients, c)
	return c
}

func (w *webrtc) nextWake() mesh.Time {
	return min(w.sweepAt, w.server.nextWake(), w.sctp.nextWake(), w.intake.nextWake())
}

func (w *webrtc) connected(to mesh.Addr) bool {
	c := w.conns.get(to)
	return c != nil && c.phase == established
}

func (w *webrtc) connection(addr mesh.Addr) *connection {
	c := w.conns.get(addr)
	if c == nil {
		c = &connection{addr: addr}
		w.conns.set(addr, c)
		w.order = append(w.order, c)
	}
	return c
}

// Dial implements [mesh.Network].
func (w *webrtc) Dial(to, via mesh.Addr) {
	c, now := w.connection(to), w.link.now
	underWay := c.awaits != Data && !c.hopeless(now) && (w.signalled || !c.answering() || c.via.IsTracker() || !via.IsTracker())
	switch c.dialled = true; {
	case underWay && !(to == mesh.Origin && via != c.via && c.awaits == answer): // that tracker may have died with its member
	case c.phase == parted && to != mesh.Origin: // the member that hung up may no longer be serving
		c.began, c.awaits, c.via = now, resumed, via
		w.sctp.signal(&c.association, w.link.self, to, resume, 0)
	default:
		c.phase = unconnected // one that has not returned a goodbye may be dead
		w.offer(c, via)
	}
}

func (w *webrtc) offer(c *connection, via mesh.Addr) {
	c.began, c.awaits, c.via, c.rerouted = w.link.now, answer, via, false
	if w.signalled {
		c.awaits = firstTurn + 1
		w.sctp.signal(&c.association, w.link.self, c.addr, direct, 0)
	} else if !w.through(via, c.addr, offer) && !w.reroute(c) {
		c.doom(w.link.now)
	}
}

// reroute gives an offer that its relay could not deliver one more chance, if another tracker's socket is open.
func (w *webrtc) reroute(c *connection) bool {
	i := slices.IndexFunc(w.clients, func(t *trackerClient) bool { return t.open() && t.addr != c.via })
	if !c.dialled || c.rerouted || i < 0 {
		return false
	}
	c.via, c.rerouted = w.clients[i].addr, true
	return w.through(c.via, c.addr, offer)
}

// trackerLost reroutes the offers that went down its socket unanswered, or gives up on them at once, as the transport does.
func (w *webrtc) trackerLost(tracker mesh.Addr) {
	for _, c := range w.order {
		if c.awaits == answer && c.via == tracker && !w.reroute(c) {
			w.fail(c)
		}
	}
}

// Send implements [mesh.Network].
func (w *webrtc) Send(to mesh.Addr, f mesh.Frame) {
	o := outgoingFrame(w.link.self, to, f)
	o.left = int32(f.Len())
	if to.IsTracker() && wire.KindOf(f) == wire.KindKnock {
		w.client(to).askTurn()
	} else if to.IsTracker() {
		w.client(to).send(&o)
	} else if c := w.conns.get(to); c != nil && c.phase == established {
		c.expiry = mesh.Never
		w.sctp.post(&c.association, &o)
	}
}

// Hangup implements [mesh.Network].
func (w *webrtc) Hangup(to mesh.Addr) {
	if to.IsTracker() {
		w.client(to).hangUp()
	}
	if c := w.conns.get(to); c != nil {
		if c.dialled = false; c.phase == established {
			w.part(c)
		}
	}
}

func (w *webrtc) part(c *connection) {
	c.phase, c.partedAt, c.expiry = parting, w.link.now, w.link.now+linger
	w.sctp.signal(&c.association, w.link.self, c.addr, bye, 0)
}

func (p *Packet) named() mesh.Addr { return mesh.Addr(binary.BigEndian.Uint64(p.head[:])) }

// headers returns what each of a message's packets costs besides its payload.
func (p *Packet) headers() int {
	if p.From.IsTracker() || p.To.IsTracker() {
		return socketHeaders
	}
	return chunkHeaders
}

// payload returns the length of a frame, or of what a signal stands for.
func (p *Packet) payload() int {
	costing := func(bytes int) int { return bytes - packetsIn(bytes)*p.headers() }
	switch s := p.Signal &^ relayed; {
	case s == Data:
		return p.len()
	case (s == offer || s == answer) && p.From.IsTracker():
		return costing(relayedBytes)
	case s == offer, s == answer:
		return signalBytes
	case s == visit, s == welcome:
		return costing(socketBytes) + p.ticketBytes()
	case s == channelVisit, s == channelWelcome:
		return costing(channelBytes) + p.ticketBytes()
	case s == turnedAway:
		return costing(refusalBytes)
	case s.recalls():
		return restartBytes
	case s == renewal:
		return 1 + p.ticketBytes()
	case s == welcomeBack:
		return costing(resumedBytes)
	case s >= firstTurn, s == direct:
		return costing(connectBytes/handshakeTrips) + p.ticketBytes()
	}
	return 1
}

// through sends a signal by way of a relay, if there is a way to the relay.
func (w *webrtc) through(via, to mesh.Addr, s Signal) bool {
	switch c := w.conns.get(via); {
	case w.link.tracker != nil && via == w.link.trackerAddr():
		w.server.relay(w.link.self, to, s)
	case via.IsTracker():
		o := signalling(w.link.self, via, s, to)
		w.client(via).send(&o)
	case c != nil && c.phase != unconnected:
		w.carrySignal(c, s, to)
	default:
		return false
	}
	return true
}

// carrySignal also keeps a lingering connection for the reply.
func (w *webrtc) carrySignal(c *connection, s Signal, named mesh.Addr) {
	if c.phase >= parting {
		c.expiry = w.link.now + linger
	}
	w.sctp.signal(&c.association, w.link.self, c.addr, s, named)
}

func (w *webrtc) arrive(p *Packet) bool { return w.intake.arrive(p) }

func (w *webrtc) receive(p *Packet) {
	l, c := w.link, w.conns.get(p.From)
	switch {
	case p.To.IsTracker():
		w.server.receive(p)
	case p.From.IsTracker():
		w.client(p.From).receive(p)
	case p.Signal == direct && !mesh.Bars(l.machine, l.Clock(l.now), p.From):
		c = w.connection(p.From)
		c.began, c.awaits = l.now, firstTurn
		w.turn(c, firstTurn)
	case p.Signal.recalls():
		w.restarting(p)
	case c == nil:
	case p.Signal == overflow:
		c.shrink()
		w.sctp.overhead(l.now, Resends, int(p.named()), chunkPayload+chunkHeaders)
	case p.Signal >= firstTurn && p.Signal <= lastTurn:
		w.turn(c, p.Signal)
	case c.phase == unconnected && c.awaits != lastTurn:
	case p.Signal == Data:
		if c.awaits == lastTurn { // the frame overtook the last turn, and proves as much
			w.establish(c)
		}
		if w.sctp.acknowledge(&c.association, packetsIn(p.len())); c.phase == established {
			l.deliver(p.From, p.Frame())
		}
	default:
		w.sctp.acknowledge(&c.association, 1)
		w.hear(c, p.Signal, p.named())
	}
}

// hear takes what a neighbour says that is not a frame.
func (w *webrtc) hear(c *connection, s Signal, named mesh.Addr) {
	switch l := w.link; {
	case s == bye && c.phase == established:
		w.part(c)
		c.phase = parted
		l.machine.Closed(l.Clock(l.now), c.addr)
	case s == bye && c.phase == parting:
		c.phase = parted
	case s == resume && c.phase == parted && w.resumes.take(l.now, answerRate, answerBurst):
		w.sctp.signal(&c.association, l.self, c.addr, resumed, 0)
		w.establish(c)
	case s == resumed && c.awaitsResumed():
		w.establish(c)
	case s&^relayed > unreachable || !c.signals.take(l.now, signalRate, signalBurst):
	case (s&relayed == 0 || s == offer|relayed) && !w.relays.take(l.now, relayRate, relayBurst):
	case s&relayed != 0:
		w.negotiate(c.addr, named, s&^relayed)
	default:
		if to := w.conns.get(named); to != nil && to.phase != unconnected {
			w.carrySignal(to, s|relayed, c.addr)
		} else if s == offer {
			w.carrySignal(c, unreachable|relayed, named)
		}
	}
}

// negotiate takes an offer, or the reply to one.
func (w *webrtc) negotiate(via, from mesh.Addr, s Signal) {
	l, c := w.link, w.conns.get(from)
	offering := c != nil && c.awaits == answer
	switch {
	case s == answer && offering:
		if from == mesh.Origin && via.IsTracker() {
			w.sctp.member = w.client(via).member
		}
		c.awaits = firstTurn + 1
		w.sctp.signal(&c.association, l.self, from, firstTurn, 0)
	case offering && (s == busy || s == unreachable && via == c.via && !w.reroute(c)):
		w.fail(c)
	case s != offer:
	case mesh.Bars(l.machine, l.Clock(l.now), from):
		w.decline(via, from)
	case (offering || c != nil && c.answering()) && !c.hopeless(l.now) && c.outranks(via, offering && l.self < from):
	case !w.roomToAnswer(via):
		w.through(via, from, busy)
	default:
		c = w.connection(from)
		c.began, c.awaits, c.via = l.now, firstTurn, via
		w.through(via, from, answer)
	}
}

// decline answers an offer that is barred, if the machine would.
func (w *webrtc) decline(via, from mesh.Addr) {
	if l := w.link; mesh.Declines(l.machine, l.Clock(l.now), via, from) {
		w.through(via, from, busy)
	}
}

// roomToAnswer lets a neighbour bring only a few of the handshakes being answered. One that has had a fair
// time would give way, so it does not count towards them all. A tracker's offer always finds a place.
func (w *webrtc) roomToAnswer(via mesh.Addr) bool {
	now, rate := w.link.now, viewerAnswerRate
	if w.link.self == mesh.Origin {
		rate = answerRate
	}
	if via.IsTracker() {
		return w.answers.take(now, rate, answerBurst)
	}
	all, same := 0, 0
	for _, c := range w.order {
		if c.answering() && !c.via.IsTracker() && now-c.began < fairHandshake {
			all++
		}
		if c.answering() && c.via == via {
			same++
		}
	}
	return all < maxAnswering && same < maxAnsweringEach && w.hearsay.take(now, rate, answerBurst)
}

// turn takes the next step of a handshake.
func (w *webrtc) turn(c *connection, s Signal) {
	if s != c.awaits {
		return
	}
	if c.awaits = s + 2; s == lastTurn-2 || s == lastTurn-1 { // each side's last is its proof
		c.shown = w.holder.serial
		w.sctp.post(&c.association, w.holder.attach(signalling(w.link.self, c.addr, s+1, 0)))
	} else if s < lastTurn {
		w.sctp.signal(&c.association, w.link.self, c.addr, s+1, 0)
	}
	if s+1 >= lastTurn {
		w.establish(c)
	}
}

func (w *webrtc) establish(c *connection) {
	l, was, abandoned := w.link, c.phase, (c.awaits == lastTurn+2 || c.awaits == resumed) && !c.dialled
	if c.awaits >= lastTurn { // a new connection takes the old one's place
		c.dropFrames()
	}
	c.phase, c.awaits, c.expiry, c.keepalive = established, Data, l.now+strangerTimeout, l.now+keepaliveEvery
	c.recalled = false
	if c.addr == mesh.Origin {
		w.metOrigin = l.now
	}
	if was == established { // the far end had given up on the old one
		l.machine.Closed(l.Clock(l.now), c.addr)
	}
	if c.dialled {
		c.dialled = false
		l.machine.Connected(l.Clock(l.now), c.addr)
	} else if abandoned {
		w.part(c)
	}
}

// fail ends a handshake, or falls back on one from a resumption.
func (w *webrtc) fail(c *connection) {
	l, awaited := w.link, c.awaits
	if awaited >= firstTurn {
		w.sctp.overhead(l.now, Handshakes, fruitlessChecks, keepaliveBytes/2)
	}
	switch c.awaits = Data; {
	case !c.dialled:
	case awaited == resumed:
		c.phase = unconnected
		w.offer(c, c.via)
	default:
		c.dialled = false
		l.machine.Closed(l.Clock(l.now), c.addr)
	}
}

func (w *webrtc) wake(now mesh.Time) {
	w.sctp.advance(now)
	w.intake.wake(now)
	if w.server.dispatch(); now >= w.sweepAt {
		w.sweep(now)
	}
}

// sweep sends keepalives, and ends what has outstayed its time.
func (w *webrtc) sweep(now mesh.Time) {
	l := w.link
	w.sweepAt = now + sweepEvery
	for i := 0; i < len(w.clients); i++ { // the machine may call another
		w.clients[i].sweep(now)
	}
	w.server.sweep(now)
	w.renew(now)
	for i := 0; i < len(w.order); i++ { // the machine may dial
		c := w.order[i]
		if age := now - c.began; c.awaits != Data && (age >= handshakeTimeout || c.awaits == resumed && age >= resumeTimeout) {
			w.fail(c)
		}
		if c.phase > established && now >= c.partedAt+flushWait && c.sendingBlocks() {
			c.expiry = now
		}
		switch was := c.phase; {
		case was != unconnected && now >= c.expiry:
			c.dropFrames()
			if c.phase = unconnected; was == established {
				l.machine.Closed(l.Clock(now), c.addr)
			}
		case was != unconnected && now >= c.keepalive:
			c.keepalive += keepaliveEvery
			w.sctp.overhead(now, Acks, 1, keepaliveBytes)
			l.down.spend(now, keepaliveBytes)
		}
	}
	w.order = slices.DeleteFunc(w.order, func(c *connection) bool {
		gone := c.phase == unconnected && c.awaits == Data
		if gone {
			c.backlog = nil
			w.intake.forget(c.addr)
			w.conns.remove(c.addr)
		}
		return gone
	})
}
