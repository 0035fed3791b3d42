package transport

// A machine that is down or cut off refuses nothing, and TCP tries it again only after a second, and then ever less often.
// Nobody has anything new until the origin's children are back, so they do not wait for that.

import (
	"time"

	"layermesh/internal/core/mesh"
)

const (
	// KnockEvery is how often a node knocks at a silent tracker, while an offer to the origin waits there.
	KnockEvery = 100 * time.Millisecond
	// KnockPing is how often it pings all its trackers meanwhile. A restart has ended all of their sockets, and one round trip shows that.
	KnockPing = time.Second
	// Refusal is how soon a socket ends if nobody is listening. One that ends later was stale, and a new one may do.
	Refusal = 2 * KnockEvery
)

// Knocker is a socket that can tell when its server's machine comes back. A browser's cannot.
type Knocker interface {
	// Knock makes a bare call to that machine, unless one has been taken since the server last spoke.
	// If the machine takes it, but has ignored an earlier one, the socket is closed.
	Knock()
}

func (e *Endpoint) knock(now mesh.Time) {
	c := e.handshakes[mesh.Origin]
	if e.knocking = c != nil && !c.answered(); !e.knocking {
		return
	}
	e.site.loop.After(KnockEvery, e.knock)
	for _, l := range e.lines {
		l.pingIfQuiet(now, KnockPing)
		if pipe, ok := l.pipe.(Knocker); ok && l.addr == c.via && l.awaited && now > l.asked {
			pipe.Knock()
		}
	}
}
