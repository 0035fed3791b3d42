package transport

// Every member of a group proves the same address, and keeps a socket to each lone tracker. Its pings say
// whether it is serving, and how far the broadcast has got. The tracker sends viewers only to those that can feed them.

import (
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
)

const (
	// An origin pings, and redials, often enough to be back within a segment's delay.
	originPing = time.Second
	// One that has been silent for originSilence is chosen only if all have.
	originSilence = 3 * originPing / 2
	// mostOrigins is a large group, and the sockets that its members' last lives have left open.
	mostOrigins = 16

	// An origin's ping has its time, a segment's number and due time, a flag, and its last jump. Its pongs carry
	// the tracker's clock, and its later pings give that back, with the name of its own.
	originPingLen = pingLen + 1 + 4
	timedPingLen  = originPingLen + 8 + 4
	originPongLen = 1 + 8
)

// Ping is a serving origin's word that its clock showed Time, and that its newest segment was Newest.
type Ping struct {
	Time   mesh.Time
	Newest stream.Mark
	Jumped uint32 // the first number after its last jump, or 0
	// Since is the earliest that this can have been on the tracker's clock. It is 0
	// in the first pings on a socket, which may be from an origin on another clock.
	Since mesh.Time
	Clock uint32 // the name of the origin's, if Since is set
}

// Announce tells the lone trackers at once of the origin's newest segment, and its last jump.
func (e *Endpoint) Announce(now mesh.Time, newest stream.Mark, jumped uint32) {
	e.newest, e.jumped = newest, jumped
	e.pingAll(now)
}

// SetServing says whether the origin can be relied on for new segments, as it is taken to be at first. If not, no tracker passes it an offer.
func (e *Endpoint) SetServing(now mesh.Time, serving bool) {
	if e.withdrawn == serving {
		e.withdrawn = !serving
		e.pingAll(now)
	}
}

func (e *Endpoint) pingAll(now mesh.Time) {
	for _, l := range e.lines {
		if l.ready {
			l.ping(now)
		}
	}
}

// originsNews adds what an origin says in a ping. That includes the earliest that the tracker's
// own clock can now show. With the time of arrival, that bounds one clock by the other.
func (l *line) originsNews(now mesh.Time, ping []byte) []byte {
	serving := byte(1)
	if l.e.withdrawn {
		serving = 0
	}
	if ping = be.AppendUint32(append(ping, serving), l.e.jumped); l.timed {
		ping = be.AppendUint32(be.AppendUint64(ping, uint64(now+l.ahead)), l.e.site.loop.ClockName())
	}
	l.pace.pinged(now)
	return ping
}

// originsPong takes the tracker's clock.
func (l *line) originsPong(now, theirs mesh.Time) {
	first := !l.timed
	if l.pace.leapt(now, theirs) && l.e.StoodStill != nil {
		l.e.StoodStill()
	}
	if l.ahead, l.timed = theirs-now, true; first {
		l.ping(now) // the tracker answers nobody until then
	}
}

// origin is a socket whose far end has proved that it holds the broadcaster's key.
type origin[Socket comparable] struct {
	socket  Socket
	serving bool
	newest  uint32
	pinged  mesh.Time
}

// Origins is all such sockets of one lone tracker. The lab's trackers choose among theirs by it too.
type Origins[Socket comparable] struct {
	all      []*origin[Socket]
	furthest uint32 // the newest segment that any has named while it was serving
	turn     int
}

// Add takes a new socket. If there are then too many, it returns the one to close.
func (s *Origins[Socket]) Add(now mesh.Time, socket Socket) (stale Socket, full bool) {
	if full = len(s.all) >= mostOrigins; full {
		stale = slices.MinFunc(s.all, func(a, b *origin[Socket]) int { return int(a.pinged - b.pinged) }).socket
	}
	s.all = append(s.all, &origin[Socket]{socket: socket, pinged: now})
	return stale, full
}

func (s *Origins[Socket]) index(socket Socket) int {
	return slices.IndexFunc(s.all, func(o *origin[Socket]) bool { return o.socket == socket })
}

// Has reports whether a socket is among them.
func (s *Origins[Socket]) Has(socket Socket) bool { return s.index(socket) >= 0 }

func (s *Origins[Socket]) remove(socket Socket) {
	i := s.index(socket)
	s.all = slices.Concat(s.all[:i], s.all[i+1:])
}

// All yields each socket. Any may be removed meanwhile.
func (s *Origins[Socket]) All(yield func(Socket) bool) {
	for _, o := range s.all {
		if !yield(o.socket) {
			return
		}
	}
}

// Pinged takes in what an origin says of itself, and reports whether it can feed a child.
func (s *Origins[Socket]) Pinged(now mesh.Time, socket Socket, serving bool, newest uint32) bool {
	o := s.all[s.index(socket)]
	if o.serving, o.newest, o.pinged = serving, newest, now; s.fit(o) {
		s.furthest = newest
	}
	return s.fit(o)
}

// fit reports whether an origin can feed a child. One that is behind is cut off from the rest, or is not of this group.
func (s *Origins[Socket]) fit(o *origin[Socket]) bool { return o.serving && o.newest >= s.furthest }

// AnyFit reports whether there is an origin to send viewers to.
func (s *Origins[Socket]) AnyFit() bool { return slices.ContainsFunc(s.all, s.fit) }

// Choose takes the fit ones in turn. It returns the zero socket if there is none.
func (s *Origins[Socket]) Choose(now mesh.Time) Socket {
	best := origin[Socket]{pinged: -mesh.Never}
	for range s.all {
		s.turn = (s.turn + 1) % len(s.all)
		switch o := s.all[s.turn]; {
		case !s.fit(o):
		case now-o.pinged <= originSilence:
			return o.socket
		case o.pinged > best.pinged:
			best = *o
		}
	}
	return best.socket
}

// HasOrigin reports whether a lone tracker has an origin to send viewers to.
func (sb *SignalServer) HasOrigin() bool { return sb.origins.AnyFit() }

func (sb *SignalServer) admitOrigin(now mesh.Time, v *visitor) {
	if stale, full := sb.origins.Add(now, v); full {
		sb.drop(stale)
	}
	sb.poolOf(v).Remove(v)
}

func (sb *SignalServer) originPinged(now mesh.Time, v *visitor, msg []byte) {
	send(v.pipe, be.AppendUint64([]byte{msgPong}, uint64(now)))
	p := Ping{Time: mesh.Time(be.Uint64(msg[1:])), Newest: stream.Mark{Seq: be.Uint32(msg[9:]), Due: mesh.Time(be.Uint64(msg[13:]))}}
	p.Jumped = be.Uint32(msg[pingLen+1:])
	if len(msg) == timedPingLen {
		p.Since, p.Clock = min(mesh.Time(be.Uint64(msg[originPingLen:])), now), be.Uint32(msg[originPingLen+8:])
	}
	if !sb.origins.Pinged(now, v, msg[pingLen] == 1, p.Newest.Seq) {
		return
	}
	if sb.site.clock.set(now, p.Time); sb.OriginPing != nil {
		sb.OriginPing(now, p)
	}
}

// originFor returns the socket to which a visitor's signal for the origin goes, or nil. All of one handshake go to the same.
func (sb *SignalServer) originFor(now mesh.Time, from *visitor, s signal) *visitor {
	if from == nil || sb.site.parties[mesh.Origin] != nil { // a member's tracker leads only to that member
		return nil
	}
	if s.kind == sigOffer && (from.origin == nil || from.session != s.session) {
		from.origin, from.session = sb.origins.Choose(now), s.session
	}
	if from.origin == nil || from.origin.pipe == nil {
		return nil
	}
	return from.origin
}
