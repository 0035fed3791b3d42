package source

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"time"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
)

// A sender keeps its turn until it has been silent for udpTurn.
const udpTurn = 500 * time.Millisecond

// prepareUDP takes the settings by ffmpeg's names.
func (s *Source) prepareUDP() error {
	local, sources, blocked := s.setting("localaddr"), s.setting("sources"), s.setting("block")
	s.Open = func(ctx context.Context) (Opening, error) {
		conn, err := listenUDP(ctx, s.address.host, local, sources, blocked)
		if err != nil {
			return Opening{}, err
		}
		return admitStream(conn)
	}
	if local != "" && !s.AnySender {
		return fmt.Errorf("anyone who can reach %s could broadcast as you; %s, or add --allow-any-sender if only your own machines can reach it", local, srtAdvice)
	}
	return s.guard(false, srtAdvice)
}

// datagrams reads only those that are wanted. A socket in one multicast group is also given what its machine gets for any other on that port.
type datagrams struct {
	*net.UDPConn
	group            net.IP
	sources, blocked []net.IP
	sender           netip.AddrPort // that is on air,
	heard            time.Time      // and when it last sent
	heir             netip.AddrPort // the last to send
	kept, ready      bytes.Buffer   // from that one, before and after its turn has come
}

// member is a socket of either family that can join a group.
type member interface {
	JoinGroup(*net.Interface, net.Addr) error
	JoinSourceSpecificGroup(_ *net.Interface, group, source net.Addr) error
}

func listenUDP(ctx context.Context, address, local, sources, blocked string) (*datagrams, error) {
	at, err := net.ResolveUDPAddr("udp", address)
	lookUp := func(hosts string) (all []net.IP) {
		for host := range strings.FieldsFuncSeq(hosts, func(r rune) bool { return r == ',' }) {
			found, failure := net.DefaultResolver.LookupIP(ctx, "ip", host)
			all, err = append(all, found...), cmp.Or(err, failure)
		}
		return all
	}
	own, d := lookUp(local), &datagrams{sources: lookUp(sources), blocked: lookUp(blocked)}
	if err != nil {
		return nil, err
	} else if at.IP.IsMulticast() {
		d.group = at.IP
	} else if len(own) > 0 {
		at.IP = own[0]
	}
	if d.UDPConn, err = net.ListenUDP("udp", at); err != nil {
		return nil, err
	}
	if closing(ctx, d).SetReadBuffer(8 << 20); d.group == nil { // or as much as the system allows
		return d, nil
	}
	return d, d.join(own)
}

// join joins the group, on the interface that has one of some addresses, or else on the system's choice.
func (d *datagrams) join(local []net.IP) (err error) {
	var on *net.Interface
	all, _ := net.Interfaces() // without them, none is found
	for _, i := range all {
		addresses, _ := i.Addrs()
		for _, a := range addresses {
			if n, ok := a.(*net.IPNet); ok && slices.ContainsFunc(local, n.IP.Equal) {
				on = &i
			}
		}
	}
	if on == nil && len(local) > 0 && !local[0].IsUnspecified() {
		return fmt.Errorf("no interface has the address %s; check localaddr", local[0])
	}
	// Windows cannot say where a datagram was sent, but gives a socket only its own group's.
	var m member
	if d.group.To4() != nil {
		c := ipv4.NewPacketConn(d.UDPConn)
		m, _ = c, c.SetControlMessage(ipv4.FlagDst, true)
	} else {
		c := ipv6.NewPacketConn(d.UDPConn)
		m, _ = c, c.SetControlMessage(ipv6.FlagDst, true)
	}
	if len(d.sources) == 0 {
		return m.JoinGroup(on, &net.UDPAddr{IP: d.group})
	}
	for _, source := range d.sources {
		err = cmp.Or(err, m.JoinSourceSpecificGroup(on, &net.UDPAddr{IP: d.group}, &net.UDPAddr{IP: source}))
	}
	return err
}

func (d *datagrams) Read(b []byte) (int, error) {
	for control := make([]byte, 128); d.ready.Len() == 0; {
		n, controlLen, _, from, err := d.ReadMsgUDP(b, control)
		if err != nil {
			return 0, err
		}
		var v4 ipv4.ControlMessage
		var v6 ipv6.ControlMessage
		_, _ = v4.Parse(control[:controlLen]), v6.Parse(control[:controlLen]) // each passes over the other's
		astray := func(to net.IP) bool { return to != nil && !to.Equal(d.group) }
		if astray(v4.Dst) || astray(v6.Dst) || slices.ContainsFunc(d.blocked, from.IP.Equal) || len(d.sources) > 0 && !slices.ContainsFunc(d.sources, from.IP.Equal) {
			continue
		} else if d.take(from.AddrPort(), b[:n]) {
			return n, nil
		}
	}
	return d.ready.Read(b)
}

// take reports whether a datagram is from the sender that is on air. Another's are kept for as long as that one is silent, since they begin with its key frame.
func (d *datagrams) take(from netip.AddrPort, datagram []byte) bool {
	if from != d.heir {
		d.heir = from
		d.kept.Reset()
	}
	if from == d.sender {
		d.heard = time.Now()
		return true
	} else if d.kept.Write(datagram); time.Since(d.heard) > udpTurn {
		d.sender, d.heard, d.ready, d.kept = from, time.Now(), d.kept, bytes.Buffer{}
	}
	return false
}
