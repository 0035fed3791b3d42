package link

// On the WebRTC wire, a tracker is at the far end of a socket.

import (
	"container/list"
	"time"

	"layermesh/internal/mesh"
	"layermesh/internal/wire"
)

const (
	// TCP, TLS and WebSocket take socketTrips, and socketBytes each way with a real
	// certificate chain. Signals and frames are charged as they pass.
	socketTrips = 3
	socketBytes = 3000
	// An opening socket tries again after socketRetry, and gives up after socketTimeout.
	socketRetry   = time.Second
	socketTimeout = 4 * time.Second
	// A tracker keeps the pool of sockets that most recently said Hello, and relays
	// switchRate signals a second among them.
	pool       = 4096
	switchRate = 500_000 / (signalBytes + chunkHeaders)
)

// line is a viewer's socket.
type line struct {
	association
	open           bool
	began, retryAt mesh.Time
	held           []outgoing // while it opens
}

func (w *webrtc) toTracker(o *outgoing) {
	l := &w.line
	if l.open {
		w.post(&l.association, o)
		return
	}
	if l.held = append(l.held, *o); len(l.held) == 1 {
		l.began = w.link.now
		w.knock()
	}
}

// knock sends all of the opening of a socket as one packet, which is held back for
// the round trips that come before the last.
func (w *webrtc) knock() {
	now, l := w.link.now, &w.line
	delay, _ := w.world.Route(now, w.link.self, mesh.Tracker(0))
	o := signalling(w.link.self, mesh.Tracker(0), visit, 0)
	o.At = now + (socketTrips-1)*2*delay
	if l.retryAt = o.At + 2*delay + socketRetry; len(l.backlog) == 0 {
		l.backlog, l.wake, w.waiting = append(l.backlog, o), o.At, append(w.waiting, &l.association)
	}
}

func (w *webrtc) sweepLine(now mesh.Time) {
	switch l := &w.line; {
	case len(l.held) == 0:
	case now-l.began >= socketTimeout:
		l.held = nil
	case now >= l.retryAt:
		w.knock()
	}
}

func (w *webrtc) fromTracker(p *Packet) {
	switch l := &w.line; p.Signal {
	case welcome:
		held := l.held
		l.open, l.held = true, nil
		for i := range held {
			w.post(&l.association, &held[i])
		}
	case eviction:
		l.open = false
	case Data:
		w.acknowledge(&l.association, 1)
		w.link.machine.Receive(w.link.Clock(w.link.now), p.From, p.Frame())
	default:
		w.acknowledge(&l.association, 1)
		w.negotiate(p.From, p.named(), p.Signal&^relayed)
	}
}

// switchboard is a tracker's sockets.
type switchboard struct {
	sockets map[mesh.Addr]*socket
	recent  list.List // of addresses, the last to say Hello in front
	relayed quota
}

type socket struct {
	association
	place *list.Element
}

func (w *webrtc) atTracker(p *Packet) {
	l, b := w.link, &w.board
	switch s := b.sockets[p.From]; {
	case l.tracker == nil:
	case p.Signal == visit:
		if s == nil {
			s = w.accept(p.From)
		}
		w.signal(&s.association, p.To, p.From, welcome, 0)
	case s == nil:
		w.signal(new(association), p.To, p.From, eviction, 0)
	case p.Signal != Data:
		w.switchSignal(p.From, p.named(), p.Signal)
	default:
		if wire.KindOf(p.Frame()) == wire.KindHello {
			b.recent.MoveToFront(s.place)
		}
		l.tracker.Receive(l.Clock(l.now), p.From, p.Frame())
	}
}

func (w *webrtc) accept(visitor mesh.Addr) *socket {
	l, b := w.link, &w.board
	if b.sockets == nil {
		b.sockets = map[mesh.Addr]*socket{}
	}
	if len(b.sockets) == pool {
		oldest := b.recent.Remove(b.recent.Back()).(mesh.Addr)
		w.signal(&b.sockets[oldest].association, mesh.Tracker(0), oldest, eviction, 0)
		delete(b.sockets, oldest)
		l.tracker.Closed(l.Clock(l.now), oldest)
	}
	b.sockets[visitor] = &socket{place: b.recent.PushFront(visitor)}
	return b.sockets[visitor]
}

// switchSignal relays a signal between two visitors, or one of them and the origin.
func (w *webrtc) switchSignal(from, to mesh.Addr, s Signal) {
	b, tracker := &w.board, mesh.Tracker(0)
	switch {
	case to == w.link.self:
		w.negotiate(tracker, from, s)
	case from != w.link.self && !b.relayed.take(w.link.now, switchRate, switchRate):
	case b.sockets[to] != nil:
		w.signal(&b.sockets[to].association, tracker, to, s|relayed, from)
	case s == offer && b.sockets[from] != nil:
		w.signal(&b.sockets[from].association, tracker, from, refusal|relayed, to)
	}
}

func (w *webrtc) reply(to mesh.Addr, f mesh.Frame) {
	if s := w.board.sockets[to]; s != nil {
		o := outgoingFrame(mesh.Tracker(0), to, f)
		o.left = int32(f.Len())
		w.post(&s.association, &o)
	}
}
