package link

import "layermesh/internal/mesh"

// state is one end's view of a connection. While it dials, it is the number of
// the last leg that it sent.
type state uint8

// The states that are not the middle of a dial.
const (
	closed    state = 0
	finishing       = state(lastLeg - 1)
	open            = state(lastLeg)
)

// Dial implements [mesh.Network]. Nobody relays the handshake, and a dial that
// gets no answer is never reported.
func (l *Link) Dial(to, _ mesh.Addr) {
	if to == 0 || to == l.self {
		return
	}
	if l.conns.get(to) == open {
		l.opened = append(l.opened, to)
		return
	}
	l.conns.set(to, state(firstLeg))
	l.signal(to, firstLeg)
}

// Hangup implements [mesh.Network].
func (l *Link) Hangup(to mesh.Addr) {
	if l.drop(to) >= finishing {
		l.signal(to, hangup)
	}
}

// drop forgets a connection and the blocks queued on it, and returns its state.
func (l *Link) drop(to mesh.Addr) state {
	was := l.conns.get(to)
	if was != closed {
		l.conns.remove(to)
		l.up.cancelBlocks(l.now, to)
	}
	return was
}

func (l *Link) signal(to mesh.Addr, s Signal) {
	o := outgoing{Packet: Packet{From: l.self, To: to, Signal: s}, use: Handshakes}
	o.left = int32(o.cost())
	l.up.send(l.now, &o)
}

// signalled takes the next step of a handshake or a hang-up.
func (l *Link) signalled(from mesh.Addr, s Signal) {
	was := l.conns.get(from)
	switch {
	case s == hangup:
		// Earlier in a dial, it can only be the end of a previous connection.
		if was >= finishing {
			l.drop(from)
			l.machine.Closed(l.Clock(l.now), from)
		}
	case s == firstLeg && mesh.Bars(l.machine, l.Clock(l.now), from):
	case s%2 == 1:
		l.signal(from, s+1)
		if s+1 == lastLeg {
			l.establish(from, was)
		}
	case was != state(s-1): // the answer to a dial that was abandoned, or overtaken
	case s == lastLeg:
		l.establish(from, was)
	default:
		l.conns.set(from, state(s+1))
		l.signal(from, s+1)
	}
}

func (l *Link) establish(with mesh.Addr, was state) {
	l.conns.set(with, open)
	if was != closed && was != open {
		l.machine.Connected(l.Clock(l.now), with)
	}
}

// hears reports whether a frame came on a connection. One that did not gets no
// reset: a WebRTC endpoint that has lost its keys cannot send one either.
func (l *Link) hears(from mesh.Addr) bool {
	s := l.conns.get(from)
	if s == finishing { // the frame overtook a lost last leg, and proves as much
		l.establish(from, s)
		s = l.conns.get(from)
	}
	return s == open
}

func (l *Link) reportOpened() {
	for i := 0; i < len(l.opened); i++ { // the machine may dial again
		if to := l.opened[i]; l.conns.get(to) == open {
			l.machine.Connected(l.Clock(l.now), to)
		}
	}
	l.opened = l.opened[:0]
}
