package rtc

import (
	"net"
	"sync/atomic"

	pion "github.com/pion/transport/v5"
)

// The IP and UDP headers of a packet.
const (
	headersIPv4 = 20 + 8
	headersIPv6 = 40 + 8
)

// meter counts the bytes that leave in UDP packets, headers included.
type meter struct{ atomic.Int64 }

func (m *meter) count(packet []byte, ipv4 bool) {
	if ipv4 {
		m.Add(int64(len(packet) + headersIPv4))
	} else {
		m.Add(int64(len(packet) + headersIPv6))
	}
}

// meteredNet is where pion gets the sockets that it opens itself, for TURN.
type meteredNet struct {
	pion.Net
	meter *meter
}

func (n meteredNet) ListenPacket(network, address string) (net.PacketConn, error) {
	socket, err := n.Net.ListenPacket(network, address)
	if err != nil {
		return nil, err
	}
	return meteredSocket{socket, n.meter, network == "udp4"}, nil
}

type meteredSocket struct {
	net.PacketConn
	meter *meter
	ipv4  bool
}

func (s meteredSocket) WriteTo(b []byte, to net.Addr) (int, error) {
	s.meter.count(b, s.ipv4)
	return s.PacketConn.WriteTo(b, to)
}
