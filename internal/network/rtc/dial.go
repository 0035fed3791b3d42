package rtc

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"layermesh/internal/network/host"
)

const (
	// Each of a name's addresses has headStart over the next, as RFC 8305 advises.
	headStart = 250 * time.Millisecond
	// A server that had said nothing for mute when its socket was given up may be frozen, with a system that still takes calls.
	mute = 1500 * time.Millisecond
	// mostPassed bounds the servers that are remembered for that.
	mostPassed = 64
)

// dialer calls a name that may have several servers behind it, so that one which is dead keeps nobody from the rest.
type dialer struct {
	lookUp func(ctx context.Context, network, host string) ([]netip.Addr, error)
	call   func(ctx context.Context, network, address string) (net.Conn, error)
	lost   func(own netip.Addr) bool

	mu     sync.Mutex
	passed []netip.Addr // those that were mute or full, the latest last
}

func newDialer() *dialer {
	return &dialer{lookUp: host.LookUp, call: host.Dial, lost: isLost}
}

// isLost reports whether an address is no longer this computer's.
func isLost(own netip.Addr) bool {
	c, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(own, 0)))
	if err == nil {
		c.Close()
	}
	return errors.Is(err, syscall.EADDRNOTAVAIL)
}

// reached is the key, in a call's context, of where to note the address that took it.
type reached struct{}

// favoured is the key of the address to call first.
type favoured struct{}

// passOver puts an address behind any others of its name.
func (d *dialer) passOver(ip netip.Addr) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.passed = append(slices.DeleteFunc(d.passed, func(old netip.Addr) bool { return old == ip }), ip)
	d.passed = d.passed[max(len(d.passed)-mostPassed, 0):]
}

// order has the families take turns, the resolver's favourite first. Those that were passed over come last, in each and in all.
func (d *dialer) order(ips []netip.Addr) (ordered []netip.Addr) {
	d.mu.Lock()
	defer d.mu.Unlock()
	var families [2][]netip.Addr
	for _, ip := range ips {
		i := 0
		if ip.Unmap().Is4() != ips[0].Unmap().Is4() {
			i = 1
		}
		families[i] = append(families[i], ip.Unmap())
	}
	byPassing := func(a, b netip.Addr) int { return slices.Index(d.passed, a) - slices.Index(d.passed, b) }
	for _, family := range families {
		slices.SortStableFunc(family, byPassing)
	}
	for i := range ips {
		for _, family := range families {
			if i < len(family) {
				ordered = append(ordered, family[i])
			}
		}
	}
	slices.SortStableFunc(ordered, byPassing)
	return ordered
}

// dial returns the first connection to be made.
func (d *dialer) dial(ctx context.Context, network, address string) (net.Conn, error) {
	name, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	ips, err := d.lookUp(ctx, "ip", name)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		net.Conn
		ip  netip.Addr
		err error
	}
	outcomes := make(chan outcome)
	ips = d.order(ips)
	if first, _ := ctx.Value(favoured{}).(netip.Addr); slices.Contains(ips, first) {
		ips = append([]netip.Addr{first}, slices.DeleteFunc(ips, func(ip netip.Addr) bool { return ip == first })...)
	}
	for left, calling := ips, 0; len(left)+calling > 0; {
		var next <-chan time.Time
		if len(left) > 0 {
			ip := left[0]
			left, calling, next = left[1:], calling+1, time.After(headStart)
			go func() {
				c, err := d.call(ctx, network, net.JoinHostPort(ip.String(), port))
				select {
				case outcomes <- outcome{c, ip, err}:
				case <-ctx.Done():
					if err == nil {
						c.Close()
					}
				}
			}()
		}
		select {
		case o := <-outcomes:
			if o.err == nil {
				if note, ok := ctx.Value(reached{}).(*atomic.Pointer[netip.Addr]); ok {
					note.Store(&o.ip)
				}
				return o.Conn, nil
			}
			calling, err = calling-1, cmp.Or(err, o.err)
		case <-next:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return nil, cmp.Or(err, net.ErrClosed)
}
