package httpd

// A person who opens the page cannot knock, and a reset would leave them with the browser's own error. So a
// refused call is first given a moment to show that it is for a page. It may then come in, to be told its turn.

import (
	"bytes"
	"time"

	"layermesh/internal/core/door"
	"layermesh/internal/network/fair"
	"layermesh/internal/network/node"
)

const (
	// A call's first bytes follow its handshake at once, or within firstWithin. No more than mostPeeked calls are waited for.
	firstWithin = 200 * time.Millisecond
	mostPeeked  = 256
	// firstLen holds a ClientHello with a post-quantum key, or a browser's request.
	firstLen = 4096
)

// isForPage reports whether a call's first bytes may be a browser's request for one. Over TLS it offers HTTP/2, which Chromium and watch do not for a WebSocket.
func isForPage(first []byte) bool {
	return bytes.Contains(first, []byte("\x02h2\x08http/1.1")) || bytes.Contains(first, []byte("text/html"))
}

// isWhole reports whether no more need be read to tell that. A ClientHello may take two packets.
func isWhole(first []byte) bool {
	const handshake, header = 22, 5
	return len(first) >= header && (first[0] != handshake || len(first) >= header+int(first[3])<<8+int(first[4]))
}

// reprieve reports whether a refused call is given that moment. It needs gate.mu.
func (g *Gate) reprieve(c *conn) bool {
	if g.peeked == mostPeeked || !g.door.MayExplain(node.Now(), fair.SourceOf(c.client)) {
		return false
	}
	g.peeked++
	go g.peek(c)
	return true
}

func (g *Gate) peek(c *conn) {
	if !g.explain(c, c.readFirst()) {
		g.reset(c)
	}
}

// explain lets a call in if it is for a page, and reports whether it has.
func (g *Gate) explain(c *conn, first []byte) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.peeked--
	if !isForPage(first) || g.isClosed() || g.backlog.Len() >= g.backlogSize || !g.door.Explain(node.Now(), fair.SourceOf(c.client)) {
		return false
	}
	c.first, c.verdict = first, door.Tell
	g.queue(c)
	return true
}

// reset ends a refused call. A rush brings thousands a second, and all that is let in needs gate.mu, so that is not held for the kernel's part.
func (g *Gate) reset(c *conn) {
	u := c.usage()
	c.resetOnClose()
	c.Conn.Close()
	g.mu.Lock()
	defer g.mu.Unlock()
	// The kernel goes on taking calls through a stall. To pay for their handshakes now would leave the line idle for as long again.
	if g.pay(0); node.Now() < g.thawed+leastStall {
		c.paid, c.sent = u.sent, u.sent
	}
	c.forget(u)
}

// readFirst returns what has come in time.
func (c *conn) readFirst() []byte {
	first := make([]byte, 0, firstLen)
	_ = c.Conn.SetReadDeadline(time.Now().Add(firstWithin)) // if it has closed, so will the read
	defer c.Conn.SetReadDeadline(time.Time{})
	for !isWhole(first) && len(first) < cap(first) {
		n, err := c.Conn.Read(first[len(first):cap(first)])
		first = first[:len(first)+n]
		if err != nil {
			break
		}
	}
	return first
}

func (g *Gate) isClosed() bool {
	select {
	case <-g.closed:
		return true
	default:
		return false
	}
}
