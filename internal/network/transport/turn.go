package transport

// A tracker whose door has no room refuses a call, and tells its caller when to come: see package door.
// The viewer asks by UDP. If it has none, it calls again, and is told on the socket.

import (
	"crypto/rand"
	"net/netip"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
)

// Knocker is a [Stack] that can ask a tracker's door for a turn.
type Knocker interface {
	// Knock asks the door of the tracker with a socket's address. If that answers, it calls told, off the loop.
	Knock(url string, told func(wait time.Duration))
}

// knock hands the machine the door's answer, if one comes.
func (l *line) knock() {
	told := func(wait time.Duration) {
		l.e.site.loop.Do(func(now mesh.Time) {
			if l.e.line(l.addr) == l {
				l.frame(now, (&wire.Turn{Wait: wait}).Append(nil))
			}
		})
	}
	if c, d, ok := l.caller(); ok {
		c.Reserve(d, told)
	} else if k, ok := l.e.stack.(Knocker); ok {
		k.Knock(l.url, told)
	}
}

// Postpone is [SignalServer.Accept] for a socket that is only to be told its turn, which book gives, unless that is nil.
// The origin's is kept all the same.
func (sb *SignalServer) Postpone(p Pipe, ip netip.Addr, book func() time.Duration) Events {
	var n Nonce
	rand.Read(n[:])
	return sb.accept(&visitor{pipe: p, ip: ip, book: book}, n)
}

// postpone tells a visitor its turn and hangs up, if it was let in only for that. A page could not read it, and its peer will call.
func (sb *SignalServer) postpone(v *visitor, shown credential) bool {
	if v.book == nil || shown.addr == mesh.Origin {
		return false
	}
	if !shown.page {
		send(v.pipe, (&wire.Turn{Wait: v.book()}).Append(nil))
	}
	sb.drop(v)
	return true
}
