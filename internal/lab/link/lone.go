package link

// A lone tracker's link has the tracker's address for its own. Every member of the origin keeps a socket
// to it, on either wire, and pings it as package transport does. Those sockets pass no gate.

import (
	"encoding/binary"

	"layermesh/internal/core/mesh"
	"layermesh/internal/network/transport"
)

// A ping and its pong begin with pingKind, as no frame does.
const (
	pingKind = 0xff
	pongLen  = 1 + 8
)

// memberPing is a ping as it is sent.
type memberPing struct {
	Kind    uint8
	Serving bool
	transport.Ping
}

// LoneTracker is the machine behind such a link.
type LoneTracker interface {
	mesh.Machine
	Ping(now mesh.Time, p transport.Ping)
}

// memberSocket is the tracker's end of one member's socket.
type memberSocket struct {
	association
	member uint8
}

// memberSockets is all of them.
type memberSockets struct {
	transport.Origins[*memberSocket]
	link     *Link
	tracker  LoneTracker
	byNumber []memberSocket
}

// AttachLone starts running a lone tracker that was given [Link.TrackerNetwork].
func (l *Link) AttachLone(now mesh.Time, t LoneTracker) {
	l.members = &memberSockets{link: l, tracker: t, byNumber: make([]memberSocket, l.groupSize)}
	l.Attach(now, t, t)
}

// Ping sends a lone tracker a member's. The servers' clocks are all right, so the link fills in what the last pong would have shown.
func (l *Link) Ping(to mesh.Addr, p transport.Ping) {
	delay, _ := l.up.world.Route(l.now, to, l.self)
	p.Time, p.Since = l.Clock(l.now), l.Clock(l.now-delay)
	head, _ := binary.Append(nil, binary.BigEndian, memberPing{pingKind, !l.withdrawn, p}) // its size is fixed
	l.Send(to, mesh.Frame{Head: head})
}

// receive takes a member's frame or ping.
func (m *memberSockets) receive(p *Packet) {
	l, s, f := m.link, &m.byNumber[p.Member], p.Frame()
	if s.member = p.Member; !m.Has(s) {
		m.Add(l.now, s)
	}
	var ping memberPing
	if _, err := binary.Decode(f.Head, binary.BigEndian, &ping); err != nil || ping.Kind != pingKind {
		m.tracker.Receive(l.Clock(l.now), mesh.Origin, f)
		return
	}
	m.send(s, outgoingFrame(l.self, mesh.Origin, mesh.Frame{Head: []byte{0: pingKind, pongLen - 1: 0}}))
	if m.Pinged(l.now, s, ping.Serving, ping.Newest.Seq) {
		m.tracker.Ping(l.Clock(l.now), ping.Ping)
	}
}

func (m *memberSockets) send(s *memberSocket, o outgoing) {
	o.Member = s.member
	m.link.wire.toMember(&s.association, &o)
}
