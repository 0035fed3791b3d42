// Package host is where the servers and the native viewer get their sockets. They are the system's,
// unless a test has put a network in memory in its place, as it must to run under testing/synctest.
package host

import (
	"context"
	"net"
	"net/netip"
	"sync/atomic"
	"time"
)

// dialWithin bounds a call whose context does not.
const dialWithin = 30 * time.Second

// Network opens sockets.
type Network interface {
	Listen(address string) (net.Listener, error)
	ListenUDP(address string) (UDPConn, error)
	Dial(ctx context.Context, network, address string) (net.Conn, error)
	LookUp(ctx context.Context, network, name string) ([]netip.Addr, error)
}

// UDPConn is what is needed of a [net.UDPConn].
type UDPConn interface {
	ReadFromUDPAddrPort(b []byte) (int, netip.AddrPort, error)
	WriteToUDPAddrPort(b []byte, to netip.AddrPort) (int, error)
	LocalAddr() net.Addr
	Close() error
}

var replacement atomic.Pointer[Network]

// Replace has the whole process use another network, until restore is called.
func Replace(n Network) (restore func()) {
	was := replacement.Swap(&n)
	return func() { replacement.Store(was) }
}

func current() Network {
	if n := replacement.Load(); n != nil {
		return *n
	}
	return system{}
}

// Listen opens a TCP port.
func Listen(address string) (net.Listener, error) { return current().Listen(address) }

// ListenUDP opens a UDP port.
func ListenUDP(address string) (UDPConn, error) { return current().ListenUDP(address) }

// Dial makes a TCP connection.
func Dial(ctx context.Context, network, address string) (net.Conn, error) {
	return current().Dial(ctx, network, address)
}

// LookUp returns the addresses of a name.
func LookUp(ctx context.Context, network, name string) ([]netip.Addr, error) {
	return current().LookUp(ctx, network, name)
}

type system struct{}

func (system) LookUp(ctx context.Context, network, name string) ([]netip.Addr, error) {
	return net.DefaultResolver.LookupNetIP(ctx, network, name)
}

func (system) Listen(address string) (net.Listener, error) { return net.Listen("tcp", address) }

func (system) ListenUDP(address string) (UDPConn, error) {
	conn, err := net.ListenPacket("udp", address)
	if err != nil {
		return nil, err
	}
	return conn.(*net.UDPConn), nil
}

func (system) Dial(ctx context.Context, network, address string) (net.Conn, error) {
	return (&net.Dialer{Timeout: dialWithin}).DialContext(ctx, network, address)
}
