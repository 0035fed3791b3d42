package link

import (
	"cmp"
	"slices"
	"time"

	"layermesh/internal/core/door"
	"layermesh/internal/core/mesh"
	"layermesh/internal/network/transport"
)

// trackerServer is a tracker's sockets, and the gate in front of them.
type trackerServer struct {
	link           *Link
	sctp           *sctp
	origin         handshaker
	sockets        map[mesh.Addr]*socket
	pool, channels transport.Pool[*socket] // those that have been let in
	sacks          ring[delayedAck]
	door           *door.Door // nil if visitors have no limit
	ticket         mesh.Addr  // a restart loses the key to earlier ones
	inbox          quota      // the origin's own
	resending      []*socket  // channels that have messages to send again
	talking        mesh.Time  // until when the channels' share is spoken for

	arrivals                 ring[*socket] // the gate's backlog
	writers                  ring[*socket] // those with messages that wait for a turn
	writersLeft, entriesLeft int32         // of this round
}

type socket struct {
	association
	addr, ticket    mesh.Addr
	channel         bool // it is a data channel
	opened          mesh.Time
	consent         time.Duration // at what age it is next answered a check
	told            bool          // it is let in only to be given its turn
	admitted        bool          // it is no longer among the arrivals
	unsent          []outgoing
	dropped         []outgoing // by a channel, and to be sent again
	rto             time.Duration
	resendAt        mesh.Time
	sent            int32 // bytes of messages, if it is a channel
	heard           mesh.Time
	used            bool // so its visitor knew it to be open, and any knock is for a new one
	messages, inbox quota
}

// socket returns a visitor's socket, or nil if it has none that is open.
func (t *trackerServer) socket(visitor mesh.Addr) *socket {
	if s := t.sockets[visitor]; s != nil && s.admitted {
		return s
	}
	return nil
}

func (t *trackerServer) receive(p *Packet) {
	l := t.link
	t.acknowledge(l.now)
	switch {
	case l.tracker == nil:
	case p.From == mesh.Origin && p.Signal == Data:
		l.members.receive(p)
	case p.From == mesh.Origin:
		if far := t.socket(p.named()); far != nil {
			o := signalling(p.To, far.addr, p.Signal|relayed, mesh.Origin)
			o.Member = p.Member
			t.send(far, o)
		}
	case !t.receiveOpening(p):
		t.receiveVisitor(p)
	}
}

func (t *trackerServer) receiveVisitor(p *Packet) {
	switch s := t.sockets[p.From]; {
	case p.Signal == visit, p.Signal == knockAgain && (s == nil || s.used):
		t.drop(s)
		t.call(p.From, p.named())
	case p.Signal == knock:
		t.answerKnock(p.From)
	case p.Signal == eviction:
		t.drop(s)
	case s == nil:
		t.sctp.signal(new(association), p.To, p.From, reset, 0)
	case s.admitted && p.Signal != knockAgain && s.messages.take(t.link.now, visitorRate, visitorBurst):
		t.hear(s, p)
	}
}

// hear takes a message on an open socket.
func (t *trackerServer) hear(s *socket, p *Packet) {
	l := t.link
	if s.channel {
		t.owe(s)
	} else if p.Signal == renewal {
		t.sctp.overhead(l.now, Introductions, 1, socketHeaders) // its acknowledgement
	}
	switch p.Signal {
	case Data:
		s.heard, s.used = l.now, true
		t.enter(s)
		l.tracker.Receive(l.Clock(l.now), p.From, p.Frame())
	case renewal:
	case ping:
		s.heard = l.now
		t.send(s, signalling(p.To, p.From, pong, 0))
	default:
		t.relay(p.From, p.named(), p.Signal)
	}
}

// call has a new socket wait at the gate, unless the door refuses it.
func (t *trackerServer) call(from, ticket mesh.Addr) {
	now, verdict := t.link.now, door.Enter
	if t.tendDoor(); t.door != nil {
		verdict = t.door.Call(now, mesh.Source(from))
	}
	if verdict == door.Refuse {
		t.sctp.signal(new(association), t.link.trackerAddr(), from, turnedAway, 0)
		return
	}
	t.arrive(&socket{addr: from, ticket: ticket, told: verdict == door.Tell})
}

// arrive has a socket wait at the gate.
func (t *trackerServer) arrive(s *socket) {
	if t.sockets == nil {
		t.sockets, t.ticket = map[mesh.Addr]*socket{}, mesh.Addr(t.link.now)+1
	}
	s.heard = t.link.now
	t.sockets[s.addr], *t.arrivals.push() = s, s
	t.dispatch()
}

// tendDoor tells the door what the gate may send, and has sent.
func (t *trackerServer) tendDoor() {
	if t.sctp.gate.perByte == 0 {
		return
	}
	now, upload := t.link.now, float64(time.Second)/t.sctp.gate.perByte
	if t.door == nil {
		cfg := door.Config{Upload: upload, Patience: door.UsualPatience}
		if t.link.members != nil {
			cfg.Patience = door.BriskPatience
		}
		t.door, t.sctp.gated = door.New(now, cfg), 0
	}
	t.door.Spent(t.sctp.gated)
	t.door.SetUpload(now, upload)
	t.sctp.gated = 0
}

// answerKnock tells a viewer its turn, if the door has one for it.
func (t *trackerServer) answerKnock(from mesh.Addr) {
	if t.door == nil {
		return
	}
	if wait, ok := t.door.Ask(t.link.now, mesh.Source(from)); ok {
		t.sctp.signal(new(association), t.link.trackerAddr(), from, yourTurn, mesh.Addr(wait))
	}
}

// dispatch spends the visitors' part of the upload as the gate does. In each round, every
// socket that is waiting sends one message, and then some of the arrivals come in.
func (t *trackerServer) dispatch() {
	for t.nextWake() <= t.link.now {
		if t.writersLeft == 0 && (t.entriesLeft == 0 || t.arrivals.n == 0) {
			t.writersLeft, t.entriesLeft = t.writers.n, t.entriesPerRound()
		}
		if t.writersLeft > 0 {
			t.writersLeft--
			t.writeNext()
		} else {
			t.admitNext()
		}
	}
}

func (t *trackerServer) entriesPerRound() int32 {
	return min(int32(max(entryTime/t.sctp.gate.span(handshakeCost), 1))+t.writers.n/turnsPerEntry, maxEntries)
}

// send has a message wait for its socket's turn.
func (t *trackerServer) send(s *socket, o outgoing) {
	if s.channel {
		t.resend()
		t.talk(s, o)
		return
	}
	if len(s.unsent) == 0 {
		*t.writers.push() = s
	}
	if len(s.unsent) < socketQueue {
		s.unsent = append(s.unsent, o)
	}
	t.dispatch()
}

func (t *trackerServer) writeNext() {
	s := *t.writers.front()
	if t.writers.pop(); len(s.unsent) == 0 {
		return
	}
	t.sctp.post(&s.association, &s.unsent[0])
	if s.unsent = slices.Delete(s.unsent, 0, 1); len(s.unsent) > 0 {
		*t.writers.push() = s
	}
}

func (t *trackerServer) admitNext() {
	now, s := t.link.now, *t.arrivals.front()
	switch t.arrivals.pop(); {
	case t.sockets[s.addr] != s:
	case now-s.heard > backlogTimeout:
		t.drop(s)
		t.sctp.signal(&s.association, t.link.trackerAddr(), s.addr, turnedAway, 0)
	default:
		t.entriesLeft--
		t.admit(s)
	}
}

func (t *trackerServer) admit(s *socket) {
	now, greeting, way := t.link.now, welcome, door.Socket
	if s.channel {
		greeting, way = channelWelcome, door.Direct
		s.opened, s.consent = now, consentAfter
	} else if s.ticket == t.ticket {
		greeting = welcomeBack
	}
	if t.door != nil && !s.told {
		t.door.Began(now, now-s.heard, way)
	}
	t.enter(s)
	s.admitted, s.heard = true, now
	t.sctp.signal(&s.association, t.link.trackerAddr(), s.addr, greeting, t.ticket)
	if s.told {
		t.answerKnock(s.addr)
		t.evict(s)
	}
}

func (t *trackerServer) enter(s *socket) {
	t.poolOf(s).Enter(t.link.now, mesh.Source(s.addr), s, transport.Places(pool, s.channel), t.evict)
}

func (t *trackerServer) poolOf(s *socket) *transport.Pool[*socket] {
	if s.channel {
		return &t.channels
	}
	return &t.pool
}

func (t *trackerServer) sweep(now mesh.Time) {
	t.tendDoor()
	t.acknowledge(now)
	t.consent(now)
	t.resend()
	var silent []*socket
	for _, s := range t.sockets {
		if s.admitted && now >= s.heard+visitorSilence {
			silent = append(silent, s)
		}
	}
	slices.SortFunc(silent, func(a, b *socket) int { return cmp.Compare(a.addr, b.addr) }) // a map's order would differ between runs
	for _, s := range silent {
		t.evict(s)
	}
}

// evict closes a socket. If that is no channel, it was paid for when it was opened.
func (t *trackerServer) evict(s *socket) {
	t.drop(s)
	if s.channel {
		t.sctp.overhead(t.link.now, Introductions, 1, alertBytes)
	}
	t.tell(s.addr, eviction, 0)
}

func (t *trackerServer) drop(s *socket) {
	if s == nil {
		return
	}
	s.backlog, s.unsent, s.ackAt = nil, nil, 0
	if delete(t.sockets, s.addr); s.admitted {
		t.poolOf(s).Remove(s)
		t.link.tracker.Closed(t.link.Clock(t.link.now), s.addr)
	}
}

// relay relays a signal between two visitors, or one of them and the origin.
func (t *trackerServer) relay(from, to mesh.Addr, s Signal) {
	tracker, now := t.link.trackerAddr(), t.link.now
	switch far, near := t.socket(to), t.socket(from); {
	case to == mesh.Origin && t.link.members == nil && !t.link.withdrawn:
		if t.inbox.take(now, inboxRate, inboxBurst) {
			t.origin.negotiate(tracker, from, s)
		}
	case to == mesh.Origin && t.link.members != nil && t.link.members.AnyFit():
		if m := t.link.members; t.inbox.take(now, inboxRate, inboxBurst) {
			m.send(m.Choose(now), signalling(tracker, to, s|relayed, from))
		}
	case far != nil:
		if far.inbox.take(now, viewerInboxRate, inboxBurst) {
			t.send(far, signalling(tracker, to, s|relayed, from))
		}
	case s == offer && near != nil:
		t.send(near, signalling(tracker, from, unreachable|relayed, to))
	}
}

func (t *trackerServer) reply(to mesh.Addr, f mesh.Frame) {
	if s := t.socket(to); s != nil {
		t.poolOf(s).Overhear(s, f)
		o := outgoingFrame(t.link.trackerAddr(), to, f)
		o.left = int32(f.Len())
		t.send(s, o)
	}
}

func (t *trackerServer) nextWake() mesh.Time {
	if t.arrivals.n+t.writers.n == 0 {
		return mesh.Never
	}
	return t.sctp.gate.free
}
