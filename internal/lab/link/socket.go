package link

// On the WebRTC wire, a tracker is at the far end of a socket. The sizes are the
// origin's packets as the kernel counted them: see docs/lab.md.

import (
	"container/list"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
)

const (
	// TCP, TLS and WebSocket take socketTrips, and socketBytes each way with a real
	// certificate chain, closing included. Resuming TLS costs the tracker resumedBytes.
	socketTrips  = 3
	socketBytes  = 3190
	resumedBytes = 930
	// A message on a socket travels under socketHeaders. An offer or answer that the
	// tracker passes on costs it switchedBytes, with its acknowledgements.
	socketHeaders = 76
	switchedBytes = 200
	// An unanswered socket knocks again every socketRetry, as TCP would.
	socketRetry = time.Second

	// The rest are the limits of packages transport and httpd.
	turnTimeout    = 8 * time.Second
	lineTimeout    = 4 * time.Second
	viewerPing     = 25 * time.Second
	visitorSilence = 2*viewerPing + lineTimeout
	lobbyPatience  = 3 * time.Second
	maxHeld        = 64
	pool           = 4096
	visitorRate    = 10
	visitorBurst   = 100
	inboxRate      = 40
	inboxBurst     = 256
)

type lineState uint8

const (
	lineClosed lineState = iota
	lineOpening
	lineOpen
	linePinged // open, and a pong is awaited
)

// line is a viewer's socket.
type line struct {
	association
	state          lineState
	asked, retryAt mesh.Time  // when it was opened or last pinged; when to knock again
	ticket         mesh.Addr  // with which to resume TLS
	held           []outgoing // while it opens
}

func (l *line) open() bool { return l.state >= lineOpen }

func (w *webrtc) toTracker(o *outgoing) {
	l := &w.line
	if l.open() {
		w.post(&l.association, o)
		w.pingIfQuiet(lineTimeout)
		return
	}
	if l.state == lineClosed {
		l.state, l.asked = lineOpening, w.link.now
		w.knock(visit)
	}
	if o.Signal == Data { // each frame says all that the one before did
		l.held = slices.DeleteFunc(l.held, func(o outgoing) bool { return o.Signal == Data })
	}
	if len(l.held) < maxHeld {
		l.held = append(l.held, *o)
	}
}

// knock sends all of the opening of a socket as one message, which is held back for
// the round trips that come before the last.
func (w *webrtc) knock(s Signal) {
	now, l := w.link.now, &w.line
	delay, _ := w.world.Route(now, w.link.self, mesh.Tracker(0))
	o := signalling(w.link.self, mesh.Tracker(0), s, l.ticket)
	o.At = now + (socketTrips-1)*2*delay
	if w.advance(now); len(l.backlog) == 0 {
		l.backlog, l.wake, w.waiting = append(l.backlog, o), o.At, append(w.waiting, &l.association)
	}
	l.retryAt = o.At + 2*delay + socketRetry
}

func (w *webrtc) pingIfQuiet(quiet time.Duration) {
	if l := &w.line; l.state == lineOpen && w.link.now >= l.asked+quiet {
		l.state, l.asked = linePinged, w.link.now
		w.signal(&l.association, w.link.self, mesh.Tracker(0), ping, 0)
	}
}

func (w *webrtc) sweepLine(now mesh.Time) {
	switch l := &w.line; {
	case l.state == lineOpening && now >= l.asked+turnTimeout, l.state == linePinged && now >= l.asked+lineTimeout:
		w.closeLine()
	case l.state == lineOpening && now >= l.retryAt:
		w.knock(knockAgain)
	default:
		w.pingIfQuiet(viewerPing)
	}
}

// closeLine also gives up on the offers that went down it unanswered.
func (w *webrtc) closeLine() {
	w.line.state, w.line.held, w.line.backlog = lineClosed, nil, nil
	for _, c := range w.order {
		if c.awaits == answer && c.via.IsTracker() {
			c.doom(w.link.now)
		}
	}
}

func (w *webrtc) fromTracker(p *Packet) {
	switch l, s := &w.line, p.Signal; {
	case s == welcome || s == welcomeBack:
		if held := l.held; l.state == lineOpening {
			l.state, l.ticket, l.held = lineOpen, p.named(), nil
			for i := range held {
				w.post(&l.association, &held[i])
			}
		}
	case s == turnedAway && l.state == lineOpening, s == eviction && l.open():
		w.closeLine()
	case !l.open():
	case s == pong:
		l.state = lineOpen
	case s == Data:
		w.acknowledge(&l.association, 1)
		w.link.machine.Receive(w.link.Clock(w.link.now), p.From, p.Frame())
	case s&relayed != 0:
		w.acknowledge(&l.association, 1)
		w.negotiate(p.From, p.named(), s&^relayed)
	}
}

// switchboard is a tracker's sockets, and the gate in front of them.
type switchboard struct {
	sockets map[mesh.Addr]*socket
	recent  list.List // of those that have been let in, the last to say Hello in front
	lobby   ring[*socket]
	ticket  mesh.Addr // a restart loses the key to earlier ones
	inbox   quota     // the origin's own
}

type socket struct {
	association
	addr, ticket    mesh.Addr
	place           *list.Element // nil while it is in the lobby
	heard           mesh.Time
	used            bool // so its visitor knew it to be open, and any knock is for a new one
	messages, inbox quota
}

// socket returns a visitor's socket, or nil if it has none that is open.
func (b *switchboard) socket(visitor mesh.Addr) *socket {
	if s := b.sockets[visitor]; s != nil && s.place != nil {
		return s
	}
	return nil
}

func (w *webrtc) atTracker(p *Packet) {
	l, b := w.link, &w.board
	switch s := b.sockets[p.From]; {
	case l.tracker == nil:
	case p.Signal == visit, p.Signal == knockAgain && (s == nil || s.used):
		w.drop(s)
		if b.sockets == nil {
			b.sockets, b.ticket = map[mesh.Addr]*socket{}, mesh.Addr(l.now)+1
		}
		s = &socket{addr: p.From, ticket: p.named(), heard: l.now}
		b.sockets[p.From], *b.lobby.push() = s, s
		w.admit()
	case p.Signal == eviction:
		w.drop(s)
	case s == nil:
		w.signal(new(association), p.To, p.From, eviction, 0)
	case s.place == nil, p.Signal == knockAgain, !s.messages.take(l.now, visitorRate, visitorBurst):
	case p.Signal == Data:
		s.heard, s.used = l.now, true
		b.recent.MoveToFront(s.place)
		l.tracker.Receive(l.Clock(l.now), p.From, p.Frame())
	case p.Signal == ping:
		s.heard = l.now
		w.signal(&s.association, p.To, p.From, pong, 0)
	default:
		w.switchSignal(p.From, p.named(), p.Signal)
	}
}

// admit lets in as many from the lobby as the visitors' part of the upload can answer.
func (w *webrtc) admit() {
	now, b := w.link.now, &w.board
	for b.lobby.n > 0 && w.gate.free <= now {
		s := *b.lobby.front()
		switch b.lobby.pop(); {
		case b.sockets[s.addr] != s:
		case now-s.heard > lobbyPatience:
			w.drop(s)
			w.signal(&s.association, mesh.Tracker(0), s.addr, turnedAway, 0)
		default:
			if b.recent.Len() == pool {
				w.evict(b.recent.Back().Value.(*socket))
			}
			greeting := welcome
			if s.place, s.heard = b.recent.PushFront(s), now; s.ticket == b.ticket {
				greeting = welcomeBack
			}
			w.signal(&s.association, mesh.Tracker(0), s.addr, greeting, b.ticket)
		}
	}
}

func (w *webrtc) sweepSockets(now mesh.Time) {
	for e := w.board.recent.Front(); e != nil; {
		s := e.Value.(*socket)
		if e = e.Next(); now >= s.heard+visitorSilence {
			w.evict(s)
		}
	}
}

// evict closes a socket, which was paid for when it was opened.
func (w *webrtc) evict(s *socket) {
	w.drop(s)
	o := signalling(mesh.Tracker(0), s.addr, eviction, 0)
	w.depart(w.link.now, &o)
}

func (w *webrtc) drop(s *socket) {
	if s == nil {
		return
	}
	s.backlog = nil
	if delete(w.board.sockets, s.addr); s.place != nil {
		w.board.recent.Remove(s.place)
		w.link.tracker.Closed(w.link.Clock(w.link.now), s.addr)
	}
}

// switchSignal relays a signal between two visitors, or one of them and the origin.
func (w *webrtc) switchSignal(from, to mesh.Addr, s Signal) {
	b, tracker, now := &w.board, mesh.Tracker(0), w.link.now
	switch far, near := b.socket(to), b.socket(from); {
	case to == w.link.self:
		if b.inbox.take(now, inboxRate, inboxBurst) {
			w.negotiate(tracker, from, s)
		}
	case far != nil:
		if far.inbox.take(now, inboxRate, inboxBurst) {
			w.signal(&far.association, tracker, to, s|relayed, from)
		}
	case s == offer && near != nil:
		w.signal(&near.association, tracker, from, unreachable|relayed, to)
	}
}

func (w *webrtc) reply(to mesh.Addr, f mesh.Frame) {
	if s := w.board.socket(to); s != nil {
		o := outgoingFrame(mesh.Tracker(0), to, f)
		o.left = int32(f.Len())
		w.post(&s.association, &o)
	}
}
