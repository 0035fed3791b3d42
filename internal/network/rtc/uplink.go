package rtc

// The mesh paces its blocks, but acknowledgements, keepalives and handshakes leave when the stack
// says so, and on a slow uplink they are most of what leaves. So a limit is kept here, under
// all of them. To the mesh it is just a link of that rate.

import (
	"bytes"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	pion "github.com/pion/transport/v5"

	"layermesh/internal/core/mesh"
	"layermesh/internal/network/node"
)

const (
	// The headers of a packet: IP's, and then UDP's or TCP's with its timestamps.
	headersIPv4 = 20 + 8
	headersIPv6 = 40 + 8
	tcpExtra    = 32 - 8
	// tcpPayload is what a TCP packet holds on an ordinary path.
	tcpPayload = 1400

	// uplinkBurst is how much unused time may be made up for: 1% of ten seconds.
	uplinkBurst = 100 * time.Millisecond
	// uplinkBuffer is how much may wait, beyond one packet. It holds the handshakes of a few new
	// neighbours on the slowest uplink. Whatever waited longer would already have been sent again.
	uplinkBuffer = 500 * time.Millisecond
)

// uplink counts all that a stack sends, in bytes of IP packets, and may hold it to a rate.
// Its zero value has no limit.
type uplink struct {
	limited atomic.Bool // so that one with no limit takes no lock
	sent    atomic.Int64

	mu      sync.Mutex
	rate    float64   // bytes a second; the last that was positive
	paid    mesh.Time // until when the rate is spoken for
	queue   []queued
	waiting time.Duration // the cost of queue
}

type queued struct {
	packet []byte
	cost   time.Duration
	write  func([]byte)
}

func headers(ipv4 bool) int {
	if ipv4 {
		return headersIPv4
	}
	return headersIPv6
}

// limit holds it to a rate, if that is positive. Packets that are waiting keep their cost.
func (u *uplink) limit(rate float64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if rate > 0 {
		u.rate = rate
	}
	u.limited.Store(rate > 0)
}

func (u *uplink) cost(bytes int) time.Duration {
	return time.Duration(float64(bytes) / u.rate * float64(time.Second))
}

// send writes a UDP packet now, later or, if too many are waiting, never.
// One that waits is counted at once, so that the mesh holds back its blocks.
func (u *uplink) send(packet []byte, ipv4 bool, write func([]byte)) {
	size := len(packet) + headers(ipv4)
	if !u.limited.Load() {
		u.sent.Add(int64(size))
		write(packet)
		return
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.waiting > uplinkBuffer {
		return
	}
	u.sent.Add(int64(size))
	u.queue, u.waiting = append(u.queue, queued{bytes.Clone(packet), u.cost(size), write}), u.waiting+u.cost(size)
	if len(u.queue) == 1 {
		u.drain()
	}
}

// pass reports whether a packet of this size, headers included, may leave at once. If so, it is counted, and the caller must send it.
func (u *uplink) pass(size int) bool {
	if u.limited.Load() {
		u.mu.Lock()
		defer u.mu.Unlock()
		now := node.Now()
		paid := max(u.paid, now-uplinkBurst) + u.cost(size)
		if len(u.queue) > 0 || paid > now {
			return false
		}
		u.paid = paid
	}
	u.sent.Add(int64(size))
	return true
}

// drain writes the packets that are paid for, and comes back for the rest. It needs mu.
func (u *uplink) drain() {
	for now := node.Now(); len(u.queue) > 0; u.queue = u.queue[1:] {
		next := u.queue[0]
		if u.paid = max(u.paid, now-max(uplinkBurst, next.cost)); u.paid+next.cost > now {
			time.AfterFunc(u.paid+next.cost-now, func() {
				u.mu.Lock()
				defer u.mu.Unlock()
				u.drain()
			})
			return
		}
		u.paid, u.waiting, u.queue[0] = u.paid+next.cost, u.waiting-next.cost, queued{}
		next.write(next.packet)
	}
}

// spend counts bytes that cannot be held back. UDP waits for them.
func (u *uplink) spend(bytes int) {
	if u.sent.Add(int64(bytes)); u.limited.Load() {
		u.mu.Lock()
		defer u.mu.Unlock()
		u.paid = max(u.paid, node.Now()-uplinkBurst) + u.cost(bytes)
	}
}

// tcpConn charges an uplink for a TCP connection.
type tcpConn struct {
	net.Conn
	uplink  *uplink
	headers int
}

func (u *uplink) meterTCP(c net.Conn) net.Conn {
	const openingAndClosing = 4 // packets
	to, _ := netip.ParseAddrPort(c.RemoteAddr().String())
	metered := tcpConn{c, u, headers(to.Addr().Is4()) + tcpExtra}
	u.spend(openingAndClosing * metered.headers)
	return metered
}

func (c tcpConn) Write(b []byte) (int, error) {
	c.uplink.spend(len(b) + (len(b)+tcpPayload-1)/tcpPayload*c.headers)
	return c.Conn.Write(b)
}

// Read charges an acknowledgement for every second packet, and for an odd one.
func (c tcpConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	c.uplink.spend((n + 2*tcpPayload - 1) / (2 * tcpPayload) * c.headers)
	return n, err
}

// turnNet is where pion gets the sockets that it opens itself, for TURN.
type turnNet struct {
	pion.Net
	uplink *uplink
}

func (n turnNet) ListenPacket(network, address string) (net.PacketConn, error) {
	socket, err := n.Net.ListenPacket(network, address)
	if err != nil {
		return nil, err
	}
	return turnSocket{socket, n.uplink, network == "udp4"}, nil
}

func (n turnNet) DialTCP(network string, from, to *net.TCPAddr) (pion.TCPConn, error) {
	c, err := n.Net.DialTCP(network, from, to)
	if err != nil {
		return nil, err
	}
	return turnStream{c, n.uplink.meterTCP(c)}, nil
}

type turnStream struct {
	pion.TCPConn
	metered net.Conn
}

func (s turnStream) Read(b []byte) (int, error)  { return s.metered.Read(b) }
func (s turnStream) Write(b []byte) (int, error) { return s.metered.Write(b) }

type turnSocket struct {
	net.PacketConn
	uplink *uplink
	ipv4   bool
}

// WriteTo treats every failure as a lost packet, as the mux does.
func (s turnSocket) WriteTo(b []byte, to net.Addr) (int, error) {
	s.uplink.send(b, s.ipv4, func(b []byte) { _, _ = s.PacketConn.WriteTo(b, to) })
	return len(b), nil
}
