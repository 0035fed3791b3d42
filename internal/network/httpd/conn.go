package httpd

import (
	"bufio"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"layermesh/internal/core/door"
	"layermesh/internal/core/mesh"
	"layermesh/internal/network/fair"
	"layermesh/internal/network/node"
)

const (
	// socketBuffer bounds the kernel's memory for what a connection has yet to
	// read, and for what it has yet to send.
	socketBuffer = 16 << 10
	// stallTimeout ends a connection that takes none of what is waiting for it.
	stallTimeout = 10 * time.Second
	// slowReview is how often the kernel is asked about one that has not moved.
	slowReview = 200 * time.Millisecond
	// rareReview is the same for a socket that has been sent only a few short messages.
	rareReview = time.Second

	// Until the kernel has said, a packet is taken to be these, as for IPv4 with timestamps.
	usualHeaders = 20 + 32
	usualPayload = 1500 - usualHeaders
	// longestTurn is about a quantum, in whole packets.
	longestTurn = 3 * usualPayload
)

type connState uint8

const (
	waiting  connState = iota // in the backlog
	open                      // taking turns
	draining                  // closed by its user, with bytes still to leave
	released
)

// usage is the kernel's account of a connection.
type usage struct {
	sent    int           // in all its packets, with their headers
	headers int           // of one packet
	acked   int64         // of what was written
	unsent  int           // written, and yet to leave
	pending bool          // some of what was written has not been acknowledged
	ended   bool          // the far end has closed it
	silent  time.Duration // since anything came
}

// conn is a connection that came through a gate.
type conn struct {
	net.Conn              // and no more of the socket, so that no byte can go around Write
	socket   *net.TCPConn // nil unless it is the kernel's, as is raw
	raw      syscall.RawConn
	gate     *Gate
	proxied  bool
	first    []byte        // what the gate has read already, which belongs to the reader
	done     chan struct{} // closed once it is no longer open
	written  atomic.Int64  // a guess at what has been sent, for a kernel that does not say
	payload  atomic.Int64  // what the kernel has accepted

	// A turn to read may pay for some short reads after it. So many bytes of that are left.
	readsPerTurn, readAhead atomic.Int32

	writing sync.Mutex
	batch   *bufio.Writer // see [Send]
	outbox  *Outbox

	// Guarded by gate.mu.
	state                 connState
	verdict               door.Verdict
	unjudged              bool       // the door has not been asked, since its address is a CDN's
	own                   bool       // its request is from one of the broadcast's servers
	client                netip.Addr // invalid while a proxy has named nobody
	source                mesh.Source
	paid                  int // taken from the upload's bucket
	credit                int // the part of that which may be written without a turn
	sent                  int // as last reported
	moved, reviewed, used mesh.Time
	preferred             int   // bytes that may yet go by the reserved lane
	hasServed             bool  // much has been written without a turn, so the next read needs none
	delivered             int64 // of payload, as last counted
}

func newConn(g *Gate, accepted net.Conn) *conn {
	c := &conn{Conn: accepted, gate: g, done: make(chan struct{}), moved: node.Now()}
	ip := accepted.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()
	if c.proxied = g.isProxy(ip); !c.proxied {
		c.client, c.source = ip, fair.SourceOf(ip)
	}
	socket, ofKernel := accepted.(*net.TCPConn)
	if !ofKernel {
		return c
	}
	c.socket = socket
	c.raw, _ = socket.SyscallConn() // only a nil socket has none
	// These only tighten limits. The protocols above have timeouts of their own.
	_, _ = socket.SetKeepAlive(false), socket.SetReadBuffer(socketBuffer)
	limitUnsent(socket, socketBuffer)
	delayAcks(socket)
	return c
}

func (c *conn) Read(b []byte) (int, error) {
	if len(c.first) > 0 {
		n := copy(b, c.first)
		c.first = c.first[n:]
		return n, nil
	}
	n, err := c.read(b[:min(len(b), quantum)])
	if n == 0 || c.readAhead.Add(-int32(max(n, leastTurn))) >= 0 {
		return n, err
	}
	ahead := c.readsPerTurn.Load() * leastTurn
	if c.readAhead.Store(ahead); !c.await(n+int(ahead), 0) {
		return 0, net.ErrClosed
	}
	return n, err
}

func (c *conn) Write(b []byte) (int, error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	if c.outbox != nil {
		return c.outbox.write(b)
	} else if c.batch != nil {
		return c.batch.Write(b)
	}
	return unbatched{c}.Write(b)
}

type unbatched struct{ *conn }

// Write takes turns only while the upload is short. Until then there is nothing to share out, and the
// processor is shared by the turns that requests take to be read.
func (c unbatched) Write(b []byte) (written int, err error) {
	for written < len(b) && err == nil {
		part := b[written:min(written+batchLen, len(b))]
		if !c.afford(withHeaders(len(part))) {
			part = part[:min(len(part), longestTurn)]
			if !c.await(withHeaders(len(part)), withHeaders(len(part))) {
				return written, net.ErrClosed
			}
		}
		var n int
		n, err = c.write(part)
		written += n
		c.wrote(n)
	}
	return written, err
}

func (c *conn) wrote(n int) {
	c.payload.Add(int64(n))
	c.written.Add(int64(withHeaders(n)))
}

func withHeaders(n int) int { return n + (n+usualPayload-1)/usualPayload*usualHeaders }

// afford pays for a write, if that leaves the upload's bucket half full.
func (c *conn) afford(cost int) bool {
	g := c.gate
	g.mu.Lock()
	defer g.mu.Unlock()
	if c.state != open || c.credit >= cost || !g.spares(cost) {
		return false
	}
	c.preferred = max(c.preferred-cost, 0)
	c.hasServed = c.hasServed || cost > quantum
	g.charge(c, cost, cost)
	return true
}

// await waits for a turn, and reports false if the connection ends first.
func (c *conn) await(weight, cost int) bool {
	g := c.gate
	g.mu.Lock()
	if isOpen := c.state == open; !isOpen || c.credit > 0 && c.credit >= cost {
		c.credit -= max(cost, leastTurn)
		g.mu.Unlock()
		return isOpen
	}
	if cost == 0 && c.hasServed { // the reply before it was what cost something, and that has been paid for
		c.hasServed = false
		g.mu.Unlock()
		return true
	}
	t := turn{conn: c, weight: max(weight, leastTurn), cost: cost, granted: make(chan struct{})}
	l, source := c.lane(), c.source
	c.preferred = max(c.preferred-t.weight, 0)
	l.turns.Push(source, t)
	g.mu.Unlock()
	signal(g.work)
	select {
	case <-t.granted:
		return true
	case <-c.done:
		g.mu.Lock()
		defer g.mu.Unlock()
		l.turns.Remove(source, t)
		return false
	}
}

// Close keeps the socket until what was written has left, so that this too is counted.
func (c *conn) Close() error {
	c.gate.mu.Lock()
	defer c.gate.mu.Unlock()
	if c.state != open {
		return nil
	}
	if c.usage().unsent == 0 {
		c.release()
		return nil
	}
	close(c.done)
	c.state = draining
	c.prepay(0)
	return c.Conn.SetDeadline(time.Unix(1, 0))
}

// The rest need gate.mu.

// lane returns the one in which its next turn waits. A server's socket always goes first, but not all that it may download.
func (c *conn) lane() *lane {
	if c.preferred > 0 || c.own && c.readsPerTurn.Load() > 0 {
		return &c.gate.lanes.reserved
	}
	return c.gate.lanes.of(node.Now(), c.source)
}

// attribute puts the connection down to a client. With none, it is a source by itself. So is each of a server's, which has some for every channel.
func (c *conn) attribute(client netip.Addr) {
	g := c.gate
	if c.client, c.source = client, fair.SourceOf(client); !client.IsValid() || c.own {
		g.serial++
		c.source = g.serial
	}
	if c.state == open {
		g.conns.Add(node.Now(), c.source, c)
	}
}

func (c *conn) worthAdmitting() bool {
	u := c.usage()
	return !u.ended && max(u.silent, node.Now()-c.moved) < backlogTimeout
}

// prepay takes bytes from the upload's bucket, until the account is next settled.
func (c *conn) prepay(bytes int) {
	c.gate.pay(bytes)
	c.paid, c.moved = c.paid+bytes, node.Now()
	c.gate.unsettled[c] = struct{}{}
}

// settle corrects what has been paid to what has been sent, and is waiting to be.
func (c *conn) settle(sent, unsent int) {
	c.gate.pay(sent + unsent - c.paid)
	c.gate.unreported += sent - c.sent
	c.paid, c.sent, c.credit = sent+unsent, sent, 0
}

// review settles the account of a connection that has been busy.
func (c *conn) review(now mesh.Time) {
	// A turn that has just been granted may not have been used yet.
	if idle := now - c.moved; (idle < settleEvery/2 || idle > slowReview) && now-c.reviewed < slowReview {
		return
	}
	if c.state == open && c.readsPerTurn.Load() > 0 && c.paid-c.sent < usualPayload && now-c.reviewed < rareReview {
		return
	}
	u := c.usage()
	if c.reviewed = now; u.sent-c.sent > usualPayload { // more than probes of a closed window
		c.moved = now
	}
	switch c.settle(u.sent, u.unsent); {
	case c.state == draining && u.unsent == 0:
		c.release()
	case u.pending && now-c.moved > stallTimeout:
		c.abort()
	case !u.pending && now-c.moved > settleEvery:
		delete(c.gate.unsettled, c)
	}
}

func (c *conn) countDelivered() { c.delivered = c.usage().acked }

// abort ends the connection with a reset, which frees the kernel's memory at once.
func (c *conn) abort() {
	if c.state == released {
		return
	}
	c.resetOnClose()
	c.release()
}

func (c *conn) resetOnClose() {
	if c.socket != nil {
		_ = c.socket.SetLinger(0) // at worst it is closed in the usual way
	}
}

func (c *conn) release() {
	used := c.state != waiting
	c.forget(c.usage())
	if used {
		go c.Conn.Close() // which waits for its reader to wake
	} else {
		c.Conn.Close()
	}
}

// forget closes its account.
func (c *conn) forget(u usage) {
	g := c.gate
	c.settle(max(u.sent, c.sent)+u.headers, 0) // and a last packet
	if c.state != draining {
		close(c.done)
	}
	c.delivered = u.acked
	c.state = released
	g.backlog.Remove(c)
	g.conns.Remove(c)
	delete(g.unsettled, c)
}

// guess stands in for the kernel's account.
func (c *conn) guess() usage {
	const opening = 3 // packets that carry nothing
	return usage{sent: max(int(c.written.Load())+opening*usualHeaders, c.sent), headers: usualHeaders, acked: c.payload.Load()}
}
