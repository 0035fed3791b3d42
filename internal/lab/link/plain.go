package link

import "layermesh/internal/core/mesh"

// On the plain wire, a packet carries a frame, one leg of a handshake, or a hang-up.
const (
	firstLeg Signal = 1 // odd legs are the dialler's
	lastLeg  Signal = 6 // three round trips
	hangup   Signal = 7
)

// handshakeBytes is what a new connection costs each end.
const handshakeBytes = 2000

// state is one end's view of a connection. While it dials, it is the number of
// the last leg that it sent.
type state uint8

// The states that are not the middle of a dial.
const (
	closed    state = 0
	finishing       = state(lastLeg - 1)
	open            = state(lastLeg)
)

// plain is the ideal wire: short headers, no acknowledgements, and an uplink
// that lets control pass blocks.
type plain struct {
	link  *Link
	conns table[state]
	uplink
}

// Dial implements [mesh.Network]. Nobody relays the handshake, and a dial that
// gets no answer is never reported. A member's tracker leads to that member, and a lone one to any.
func (w *plain) Dial(to, via mesh.Addr) {
	if to == mesh.Origin && via.IsTracker() {
		if w.member = uint8(via - mesh.FirstTracker); w.link.groupSize > 0 && w.member >= w.link.groupSize {
			w.member = uint8(w.rng.Uint64() % uint64(w.link.groupSize))
		}
	}
	w.conns.set(to, state(firstLeg))
	w.signal(to, firstLeg)
}

// Send implements [mesh.Network].
func (w *plain) Send(to mesh.Addr, f mesh.Frame) {
	if to.IsTracker() || w.connected(to) {
		w.sendFrame(w.link.self, to, f)
	}
}

func (w *plain) reply(to mesh.Addr, f mesh.Frame) { w.sendFrame(w.link.trackerAddr(), to, f) }

func (w *plain) toMember(_ *association, o *outgoing) {
	o.left = int32(w.cost(&o.Packet))
	w.send(w.link.now, o)
}

func (w *plain) sendFrame(from, to mesh.Addr, f mesh.Frame) {
	o := outgoingFrame(from, to, f)
	o.left = int32(mesh.Cost(f.Len()))
	w.send(w.link.now, &o)
}

func (w *plain) arrive(p *Packet) bool {
	return w.link.down.admit(w.link.now, p, w.cost(p), w.link.paused)
}

// cost returns what a packet takes from the download bucket.
func (w *plain) cost(p *Packet) int {
	const legs = int(lastLeg) / 2
	switch p.Signal {
	case Data:
		return mesh.Cost(p.len())
	case hangup:
		return mesh.Cost(1)
	}
	return (handshakeBytes + legs - 1) / legs
}

func (w *plain) receive(p *Packet) {
	l, from := w.link, p.From
	switch {
	case p.Signal != Data:
		w.signalled(from, p.Signal)
	case from == mesh.Origin && l.members != nil:
		l.members.receive(p)
	case p.To.IsTracker():
		if l.tracker != nil {
			l.tracker.Receive(l.Clock(l.now), from, p.Frame())
		}
	case from.IsTracker() || w.hears(from):
		l.deliver(from, p.Frame())
	}
}

func (w *plain) wake(now mesh.Time) { w.advance(now) }

func (w *plain) buffered(mesh.Time) int64 { return 0 }

func (w *plain) connected(to mesh.Addr) bool { return w.conns.get(to) == open }

func (w *plain) reset() { w.conns, w.urgent, w.blocks, w.again = table[state]{}, queue{}, queue{}, nil }

// Hangup implements [mesh.Network].
func (w *plain) Hangup(to mesh.Addr) {
	if w.drop(to) >= finishing {
		w.signal(to, hangup)
	}
}

// drop forgets a connection and the blocks queued on it, and returns its state.
func (w *plain) drop(to mesh.Addr) state {
	was := w.conns.get(to)
	if was != closed {
		w.conns.remove(to)
		w.cancelBlocks(w.link.now, to)
	}
	return was
}

func (w *plain) signal(to mesh.Addr, s Signal) {
	o := outgoing{Packet: Packet{From: w.link.self, To: to, Signal: s}, use: Handshakes}
	o.left = int32(w.cost(&o.Packet))
	w.send(w.link.now, &o)
}

// signalled takes the next step of a handshake or a hang-up.
func (w *plain) signalled(from mesh.Addr, s Signal) {
	was := w.conns.get(from)
	switch {
	case s == hangup:
		// Earlier in a dial, it can only be the end of a previous connection.
		if was >= finishing {
			w.drop(from)
			w.link.machine.Closed(w.link.Clock(w.link.now), from)
		}
	case s == firstLeg && mesh.Bars(w.link.machine, w.link.Clock(w.link.now), from):
	case s%2 == 1:
		w.signal(from, s+1)
		if s+1 == lastLeg {
			w.establish(from, was)
		}
	case was != state(s-1): // the answer to a dial that was abandoned, or overtaken
	case s == lastLeg:
		w.establish(from, was)
	default:
		w.conns.set(from, state(s+1))
		w.signal(from, s+1)
	}
}

func (w *plain) establish(with mesh.Addr, was state) {
	w.conns.set(with, open)
	if was != closed && was != open {
		w.link.machine.Connected(w.link.Clock(w.link.now), with)
	}
}

// hears reports whether a frame came on a connection. One that did not gets no
// reset: a WebRTC endpoint that has lost its keys cannot send one either.
func (w *plain) hears(from mesh.Addr) bool {
	s := w.conns.get(from)
	if s == finishing { // the frame overtook a lost last leg, and proves as much
		w.establish(from, s)
		s = w.conns.get(from)
	}
	return s == open
}
