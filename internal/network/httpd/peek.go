package httpd

// A call that the door has not let in is given a moment to show, by its first bytes, that it is no viewer's visit. One of the broadcast's own
// servers then goes first. A person who opens the page cannot knock, and a reset would leave them with the browser's own error, so they are
// let in to be told their turn.

import (
	"bytes"
	"time"

	"layermesh/internal/core/door"
	"layermesh/internal/network/node"
)

const (
	// A call's first bytes follow its handshake at once, or within firstWithin. No more than mostPeeked calls are looked at.
	// Beyond mostSilent of them, the source that has most gives one up.
	firstWithin = 200 * time.Millisecond
	mostPeeked  = 256
	mostSilent  = mostPeeked / 2
	// firstLen holds a ClientHello with a post-quantum key, or a browser's request.
	firstLen = 4096
	// The calls that have piled up in a stall are refused within afterStall. Each reset, with the answers to its knocks, takes resetCost.
	afterStall = time.Second
	resetCost  = 200

	// A TLS record has a header, which begins with its type.
	tlsHeader, tlsHandshake = 5, 22
)

// isForPage reports whether a call's first bytes may be a browser's request for one. Over TLS it offers HTTP/2, which Chromium and watch do not for a WebSocket.
func isForPage(first []byte) bool {
	return bytes.Contains(first, []byte("\x02h2\x08http/1.1")) || bytes.Contains(first, []byte("text/html"))
}

// isWhole reports whether no more need be read to tell that. A ClientHello may take two packets.
func isWhole(first []byte) bool {
	return len(first) >= tlsHeader && (first[0] != tlsHandshake || len(first) >= tlsHeader+int(first[3])<<8+int(first[4]))
}

// peek finds out what becomes of such a call. It holds a place in gate.peeking.
func (g *Gate) peek(c *conn) {
	c.first = c.readFirst()
	if !g.reprieve(c, g.claimOf(c)) {
		g.reset(c)
	}
	<-g.peeking
}

// reprieve lets a call in if it has any claim to that, and reports whether it has.
func (g *Gate) reprieve(c *conn, claim claim) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := node.Now()
	switch {
	case g.isClosed():
		return false
	case claim == proved:
		c.preferred = handshakeCost + exchangeLen
	case g.backlog.Len() >= g.backlogSize:
		return false
	case claim == possible && g.mayTry(now, c.source):
		c.preferred = handshakeCost + exchangeLen
	case c.verdict == door.Tell:
	case !isForPage(c.first) || !g.door.Explain(now, c.source):
		return false
	}
	c.verdict = door.Tell // unless its request proves more
	g.queue(c)
	return true
}

// reset ends a refused call. A rush brings thousands a second, and all that is let in needs gate.mu, so that is not held for the kernel's part.
func (g *Gate) reset(c *conn) {
	wait, stalled := g.paceReset()
	time.Sleep(wait)
	u := c.usage()
	c.resetOnClose()
	c.Conn.Close()
	g.mu.Lock()
	defer g.mu.Unlock()
	// The kernel goes on taking calls through a stall. To pay for their handshakes now would leave the line idle for as long again.
	if stalled {
		c.paid, c.sent = u.sent, u.sent
	}
	c.forget(u)
}

// paceReset reports whether the process has just stalled, and if so, how long a reset is to wait. Thousands of calls have piled up by then.
// All at once, their resets would overflow the line, and a viewer whose reset is lost waits on for 8 s. At any other time, a flood could use that to hold up the rest.
func (g *Gate) paceReset() (wait time.Duration, stalled bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.pay(0)
	now, end := node.Now(), g.thawed+afterStall
	if now >= end {
		return 0, false
	}
	g.resetting = min(max(g.resetting, now)+time.Duration(resetCost/g.limits.Upload*float64(time.Second)), end)
	return g.resetting - now, true
}

// readFirst returns what has come in time.
func (c *conn) readFirst() []byte {
	first := make([]byte, 0, firstLen)
	_ = c.Conn.SetReadDeadline(time.Now().Add(firstWithin)) // if it has closed, so will the read
	defer c.Conn.SetReadDeadline(time.Time{})
	defer c.gate.awaitFirst(c)()
	for !isWhole(first) && len(first) < cap(first) {
		n, err := c.Conn.Read(first[len(first):cap(first)])
		first = first[:len(first)+n]
		if err != nil {
			break
		}
	}
	return first
}

// awaitFirst counts a call as silent until heard is called, so that a flood of silent ones cannot hold up the rest.
func (g *Gate) awaitFirst(c *conn) (heard func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.silent.Len() >= mostSilent {
		victim, _ := g.silent.Victim(0)
		g.silent.Remove(victim)
		_ = victim.Conn.SetReadDeadline(time.Unix(1, 0)) // at worst it has its whole moment
	}
	g.silent.Add(0, c.source, c)
	return func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.silent.Remove(c)
	}
}

func (g *Gate) isClosed() bool {
	select {
	case <-g.closed:
		return true
	default:
		return false
	}
}
