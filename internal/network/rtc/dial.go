package rtc

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"
)

const (
	// Each of a name's addresses has headStart over the next, as RFC 8305 advises.
	headStart = 250 * time.Millisecond
	// A server that had said nothing for mute when its socket was given up may be frozen, with a system that still takes calls.
	mute = 1500 * time.Millisecond
)

// dialer calls a name that may have several servers behind it, so that one which is dead keeps nobody from the rest.
type dialer struct {
	lookUp func(ctx context.Context, network, host string) ([]netip.Addr, error)
	call   func(ctx context.Context, network, address string) (net.Conn, error)
	lost   func(own netip.Addr) bool

	mu    sync.Mutex
	turns map[string]int // by host: how many of its servers have been passed over
}

func newDialer() *dialer {
	return &dialer{lookUp: net.DefaultResolver.LookupNetIP, call: (&net.Dialer{Timeout: 30 * time.Second}).DialContext, lost: isLost, turns: map[string]int{}}
}

// isLost reports whether an address is no longer this computer's.
func isLost(own netip.Addr) bool {
	c, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(own, 0)))
	if err == nil {
		c.Close()
	}
	return errors.Is(err, syscall.EADDRNOTAVAIL)
}

// passOver has the next call to a host begin with another of its addresses.
func (d *dialer) passOver(host string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.turns[host]++
}

// order has the families take turns, the resolver's favourite first, and begins each at the host's turn.
func (d *dialer) order(host string, ips []netip.Addr) (ordered []netip.Addr) {
	d.mu.Lock()
	turn := d.turns[host]
	d.mu.Unlock()
	var families [2][]netip.Addr
	for _, ip := range ips {
		i := 0
		if ip.Unmap().Is4() != ips[0].Unmap().Is4() {
			i = 1
		}
		families[i] = append(families[i], ip.Unmap())
	}
	for i := range ips {
		for _, family := range families {
			if i < len(family) {
				ordered = append(ordered, family[(turn+i)%len(family)])
			}
		}
	}
	return ordered
}

// dial returns the first connection to be made.
func (d *dialer) dial(ctx context.Context, network, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	ips, err := d.lookUp(ctx, "ip", host)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		net.Conn
		err error
	}
	outcomes := make(chan outcome)
	for left, calling := d.order(host, ips), 0; len(left)+calling > 0; {
		var next <-chan time.Time
		if len(left) > 0 {
			to := net.JoinHostPort(left[0].String(), port)
			left, calling, next = left[1:], calling+1, time.After(headStart)
			go func() {
				c, err := d.call(ctx, network, to)
				select {
				case outcomes <- outcome{c, err}:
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
