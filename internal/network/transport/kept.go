package transport

import (
	"bytes"
	"crypto/ed25519"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/network/ticket"
)

// A new connection takes nine round trips, in which nobody has new video. So the origin keeps what it needs to take
// up its children's connections after a restart, and recalls each child on the old one. A child holds that open meanwhile.

const (
	// recallWait is how long a child holds a connection for a recall. A native one is silent for no longer in any case.
	recallWait = 15 * time.Second
	// A child gives up on an origin that has been silent for a little longer than leastAbsence.
	leastAbsence = 750 * time.Millisecond
)

// Keepable is a [Conn] that another process can take up. A browser's is not.
type Keepable interface {
	// Keep returns the secrets that a [Reviver] needs, or nil if it cannot be taken up.
	Keep() []byte
	// Leave has Close tell the far end nothing.
	Leave()
	// AllowRestart lets another process take up the far end, as a browser always does.
	AllowRestart()
}

// Reviver is a [Stack] whose connections are [Keepable].
type Reviver interface {
	// Revive takes up a connection, or returns nil if it is too late. Messages may be sent at once. Those that were on their way are lost.
	Revive(kept []byte, ev Events) Conn
}

// Kept is what the origin needs to recall one child. It holds the keys of their connection.
type Kept struct {
	Terms []byte // on which it was admitted
	Addr  mesh.Addr
	Near  nearness
	Key   ed25519.PublicKey
	Term  ticket.Term
	Conn  []byte
}

// Keep returns the connections that the machine is using, or that await an answer to a recall.
func (e *Endpoint) Keep() (kept []Kept) {
	for _, c := range e.conns {
		pipe, can := c.pipe.(Keepable)
		if !can || !c.worthKeeping() {
			continue
		}
		if secrets := pipe.Keep(); secrets != nil {
			kept = append(kept, Kept{Terms: e.site.terms(), Addr: c.addr, Near: c.near, Key: c.far.key, Term: c.far.term, Conn: secrets})
		}
	}
	return kept
}

// terms names the broadcast, and whose tickets it takes. An operator may restart the origin just to change those.
func (s *Site) terms() []byte {
	return append(be.AppendUint64(nil, s.link.Stream.Tag()), s.rule.Issuer...)
}

func (c *conn) worthKeeping() bool { return c.state == open && c.used != 0 || c.state == recalling }

// Leave is [Endpoint.Close] for an origin that may soon be back. Its children are told that it has gone, but hold their connections.
func (e *Endpoint) Leave() []Kept {
	kept := e.Keep()
	for _, k := range kept {
		e.conns[k.Addr].pipe.(Keepable).Leave()
	}
	e.Close()
	return kept
}

// Recall takes up the connections of an earlier process. The machine first hears of a child when that sends it a frame.
func (e *Endpoint) Recall(now mesh.Time, kept []Kept) {
	stack, can := e.stack.(Reviver)
	if !can {
		return
	}
	for _, k := range kept {
		if e.conns[k.Addr] != nil || !bytes.Equal(k.Terms, e.site.terms()) || !e.site.admits(now, k.Term) {
			continue
		}
		c := &conn{e: e, addr: k.Addr, spare: now, far: credential{addr: k.Addr, key: k.Key, term: k.Term}, shown: e.ticket, handshake: handshake{near: k.Near}}
		c.pipe = stack.Revive(k.Conn, e.site.events(c.opened, c.message, c.fail))
		if c.pipe == nil {
			continue
		}
		e.conns[c.addr] = c
		c.source = e.payer(c.addr)
		c.enter(recalling, now+linger)
		send(c.pipe, []byte{msgResume})
	}
}

// absence is when an origin last came back from a stall, or from an outage of its line.
type absence struct{ heard, ended mesh.Time }

func (a *absence) hear(now mesh.Time) {
	if a.heard != 0 && now-a.heard > leastAbsence {
		a.ended = now
	}
	a.heard = now
}

// recallIfMissed follows a goodbye. A child that gave up on an origin which had only stalled would have to find it again
// through a tracker, and in a rush that has a queue. So it is recalled, once. If it meant to leave, it hangs up again.
func (c *conn) recallIfMissed(now mesh.Time) {
	ended := c.e.absence.ended
	if c.e.id.addr != mesh.Origin || c.e.withdrawn || now-ended > linger || c.recalled == ended {
		return
	}
	c.recalled = ended
	c.enter(recalling, now+linger)
	send(c.pipe, []byte{msgResume})
}

// expectRecall readies a connection that has just been proved.
func (c *conn) expectRecall() {
	if pipe, ok := c.pipe.(Keepable); ok && c.addr == mesh.Origin {
		pipe.AllowRestart()
	}
}

// hearRecall takes the origin's Resume, which says that it has restarted or stalled, and has forgotten this child.
// The machine is told of the connection even if it is between two dials, and hangs up if it has no use for it.
func (c *conn) hearRecall(now mesh.Time) {
	h := c.e.handshakes[c.addr]
	if h != nil && h.answered() { // that may be about to take this one's place at the origin
		return
	} else if h != nil {
		h.discard()
	}
	if c.state == open {
		c.e.tellClosed(c.addr)
	}
	c.shown = "" // the origin may have saved an earlier ticket than the last
	send(c.pipe, []byte{msgResumed})
	c.open(now, true)
}

// lingers returns how long a connection stays after a goodbye. The origin closes its own, unless it has gone.
func (c *conn) lingers() time.Duration {
	if c.addr == mesh.Origin {
		return recallWait
	}
	return linger
}
