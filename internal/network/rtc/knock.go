package rtc

import (
	"cmp"
	"context"
	"net/netip"
	"net/url"
	"strconv"
	"time"

	"layermesh/internal/network/knock"
)

// A knock goes to no more than mostDoors of a name's addresses, which must be found within lookUpWithin.
const (
	mostDoors    = 8
	lookUpWithin = time.Second
)

// Knock implements [transport.Knocker].
func (s *Stack) Knock(address string, told func(time.Duration)) {
	go func() {
		if reply, ok := s.knocker().AskRefuser(s.doors(address)...); ok {
			told(reply.Wait())
		}
	}()
}

func (c *Caller) knocker() knock.Knocker { return knock.Knocker{Local: c.Local, Sent: c.charge} }

// doors returns where the tracker with a socket's address may be knocked at.
func (s *Stack) doors(address string) (doors []netip.AddrPort) {
	u, err := url.Parse(address)
	if err != nil {
		return nil
	}
	port, _ := strconv.ParseUint(cmp.Or(u.Port(), map[string]string{"ws": "80", "wss": "443"}[u.Scheme]), 10, 16)
	ctx, cancel := context.WithTimeout(context.Background(), lookUpWithin)
	defer cancel()
	ips, _ := s.dialer.lookUp(ctx, "ip", u.Hostname()) // without any, the knock goes unanswered
	for _, ip := range ips[:min(len(ips), mostDoors)] {
		doors = append(doors, netip.AddrPortFrom(ip.Unmap(), uint16(port)))
	}
	return doors
}
