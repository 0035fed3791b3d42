package memnet

import (
	"bytes"
	"context"
	"net"
	"net/netip"
	"os"
	"strconv"
	"sync"
	"syscall"

	"layermesh/internal/network/host"
)

const (
	// firstFree is where the ports that the network chooses begin, as on Linux.
	firstFree = 32768
	// backlog bounds the connections that wait to be accepted, and the packets that wait to be read.
	backlog = 4096
)

var loopback = netip.AddrFrom4([4]byte{127, 0, 0, 1})

// network is one machine, which has every address. Nothing on it is delayed or lost.
type network struct {
	mu       sync.Mutex
	chosen   uint16
	tcp      ports[net.Conn]
	udp      ports[packet]
	existing map[*conn]bool
}

type ports[T any] map[netip.AddrPort]*port[T]

// port is a bound address, and what waits there.
type port[T any] struct {
	at      netip.AddrPort
	waiting chan T
	closed  chan struct{}
	close   func()
}

func newNetwork() *network {
	return &network{tcp: ports[net.Conn]{}, udp: ports[packet]{}, existing: map[*conn]bool{}}
}

// parse reads an address. The only name is localhost.
func parse(address string) (netip.AddrPort, error) {
	name, number, err := net.SplitHostPort(address)
	if err != nil {
		return netip.AddrPort{}, err
	}
	n, err := strconv.ParseUint(number, 10, 16)
	if err != nil {
		return netip.AddrPort{}, err
	}
	ip, err := netip.ParseAddr(name)
	switch {
	case name == "":
		ip = netip.IPv6Unspecified()
	case name == "localhost":
		ip = loopback
	case err != nil:
		return netip.AddrPort{}, &net.DNSError{Err: "no such host", Name: name, IsNotFound: true}
	}
	return netip.AddrPortFrom(ip.Unmap(), uint16(n)), nil
}

func (n *network) LookUp(_ context.Context, _, name string) ([]netip.Addr, error) {
	at, err := parse(net.JoinHostPort(name, "0"))
	if err != nil {
		return nil, err
	}
	return []netip.Addr{at.Addr()}, nil
}

// find returns the port that takes what is sent to an address, or nil.
func (all ports[T]) find(to netip.AddrPort) *port[T] {
	for _, ip := range []netip.Addr{to.Addr().Unmap(), netip.IPv4Unspecified(), netip.IPv6Unspecified()} {
		if p := all[netip.AddrPortFrom(ip, to.Port())]; p != nil {
			return p
		}
	}
	return nil
}

func (n *network) freePort() uint16 {
	n.chosen++
	return firstFree + n.chosen%firstFree
}

func bind[T any](n *network, all ports[T], kind, address string) (*port[T], error) {
	at, err := parse(address)
	if err != nil {
		return nil, err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if at.Port() == 0 {
		at = netip.AddrPortFrom(at.Addr(), n.freePort())
	}
	if all.find(at) != nil {
		return nil, failure("listen", kind, at, syscall.EADDRINUSE)
	}
	p := &port[T]{at: at, waiting: make(chan T, backlog), closed: make(chan struct{})}
	p.close = sync.OnceFunc(func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		delete(all, at)
		close(p.closed)
	})
	all[at] = p
	return p, nil
}

func failure(op, kind string, at netip.AddrPort, errno syscall.Errno) error {
	return &net.OpError{Op: op, Net: kind, Addr: net.TCPAddrFromAddrPort(at), Err: os.NewSyscallError(op, errno)}
}

// offer reports whether there is such a port, with room for one more.
func (p *port[T]) offer(v T) bool {
	if p == nil {
		return false
	}
	select {
	case p.waiting <- v:
		return true
	default:
		return false
	}
}

func (p *port[T]) next() (v T, err error) {
	select {
	case v = <-p.waiting:
		return v, nil
	case <-p.closed:
		return v, net.ErrClosed
	}
}

type listener struct{ *port[net.Conn] }

func (n *network) Listen(address string) (net.Listener, error) {
	p, err := bind(n, n.tcp, "tcp", address)
	if err != nil {
		return nil, err
	}
	return listener{p}, nil
}

func (l listener) Accept() (net.Conn, error) { return l.next() }
func (l listener) Addr() net.Addr            { return net.TCPAddrFromAddrPort(l.at) }

func (l listener) Close() error {
	l.close()
	for {
		select {
		case c := <-l.waiting:
			c.Close()
		default:
			return nil
		}
	}
}

func (n *network) Dial(ctx context.Context, _, address string) (net.Conn, error) {
	to, err := parse(address)
	if err != nil {
		return nil, err
	}
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	near, far := n.newConnection(netip.AddrPortFrom(loopback, n.freePort()), to)
	if !n.tcp.find(to).offer(far) {
		return nil, failure("dial", "tcp", to, syscall.ECONNREFUSED)
	}
	n.existing[near] = true
	return near, nil
}

// cutAll ends the connections that are left, such as those that HTTP clients keep idle.
func (n *network) cutAll() {
	n.mu.Lock()
	left := n.existing
	n.existing = map[*conn]bool{}
	n.mu.Unlock()
	for c := range left {
		c.Close()
	}
}

type packet struct {
	data []byte
	from netip.AddrPort
}

type udpConn struct {
	*port[packet]
	network *network
}

func (n *network) ListenUDP(address string) (host.UDPConn, error) {
	p, err := bind(n, n.udp, "udp", address)
	if err != nil {
		return nil, err
	}
	return udpConn{p, n}, nil
}

func (c udpConn) ReadFromUDPAddrPort(b []byte) (int, netip.AddrPort, error) {
	p, err := c.next()
	return copy(b, p.data), p.from, err
}

func (c udpConn) WriteToUDPAddrPort(b []byte, to netip.AddrPort) (int, error) {
	from := c.at
	if from.Addr().IsUnspecified() {
		from = netip.AddrPortFrom(to.Addr(), from.Port())
	}
	c.network.mu.Lock()
	defer c.network.mu.Unlock()
	if c.network.udp[c.at] != c.port {
		return 0, net.ErrClosed
	}
	c.network.udp.find(to).offer(packet{bytes.Clone(b), from})
	return len(b), nil
}

func (c udpConn) LocalAddr() net.Addr { return net.UDPAddrFromAddrPort(c.at) }

func (c udpConn) Close() error {
	c.close()
	return nil
}
