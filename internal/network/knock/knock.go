// Package knock is how a viewer asks a tracker's door for a turn, and is told it.
//
// It is a STUN binding, at the UDP port that has the number of the tracker's TCP port, since that is
// the only small exchange that a browser can make. The answer is an address that cannot be anyone's, and its port is the wait.
package knock

import (
	"net"
	"net/netip"
	"time"

	"github.com/pion/stun/v4"

	"layermesh/internal/core/wire"
	"layermesh/internal/network/host"
	"layermesh/internal/network/udp"
)

const (
	// The port is firstPort, and one more for each [wire.TurnUnit]. Browsers distrust lower ones.
	firstPort = 1024
	// A question is sent up to tries times, again apart.
	tries = 3
	again = 300 * time.Millisecond
)

// The addresses of an answer: one that is reserved, and one of the block for discarding.
var (
	marker4 = net.IPv4(240, 0, 0, 1).To4()
	marker6 = net.ParseIP("100::1")
)

// Door returns how long the viewer at an address is to wait. If it is not ok, nothing is sent.
type Door func(ip netip.Addr) (wait time.Duration, ok bool)

// Answer returns the reply to a packet, or nil. An ICE check is no knock, since it names a user.
func (door Door) Answer(packet []byte, from netip.Addr) []byte {
	request := stun.Message{Raw: packet}
	if door == nil || request.Decode() != nil || request.Type != stun.BindingRequest || request.Contains(stun.AttrUsername) {
		return nil
	}
	wait, ok := door(from)
	if !ok {
		return nil
	}
	turn := stun.XORMappedAddress{IP: marker4, Port: firstPort + int(min(wait, wire.LongestTurn)/wire.TurnUnit)}
	if from.Is6() {
		turn.IP = marker6
	}
	return stun.MustBuild(stun.NewTransactionIDSetter(request.TransactionID), stun.BindingSuccess, turn).Raw
}

// Serve answers at a port that has no other use, until it is closed.
func (door Door) Serve(socket *udp.Socket) {
	take := func(packet []byte, from udp.Path) {
		if reply := door.Answer(packet, from.Far.Addr()); reply != nil {
			socket.Write(reply, from)
		}
	}
	for {
		if _, err := socket.Read(take); err != nil {
			return
		}
	}
}

// Ask knocks at each of a tracker's addresses, from a local one, and returns the first answer. Only the one that refused the call gives any.
func Ask(local string, doors ...netip.AddrPort) (wait time.Duration, ok bool) {
	conn, err := host.ListenUDP(local)
	if err != nil {
		return 0, false
	}
	defer conn.Close()
	request := stun.MustBuild(stun.TransactionID, stun.BindingRequest)
	answers := make(chan time.Duration, 1)
	go listen(conn, request.TransactionID, answers)
	for range tries {
		for _, door := range doors {
			_, _ = conn.WriteToUDPAddrPort(request.Raw, door) // silence covers failure too
		}
		select {
		case wait := <-answers:
			return wait, true
		case <-time.After(again):
		}
	}
	return 0, false
}

// listen reads until an answer comes, or the port is closed.
func listen(conn host.UDPConn, id [stun.TransactionIDSize]byte, answers chan<- time.Duration) {
	for packet := make([]byte, 256); ; {
		n, _, err := conn.ReadFromUDPAddrPort(packet)
		if err != nil {
			return
		}
		if wait, ok := read(packet[:n], id); ok {
			answers <- wait
			return
		}
	}
}

// read returns the wait in an answer. An ordinary STUN server's has none.
func read(packet []byte, id [stun.TransactionIDSize]byte) (wait time.Duration, ok bool) {
	var turn stun.XORMappedAddress
	reply := stun.Message{Raw: packet}
	if reply.Decode() != nil || reply.TransactionID != id || turn.GetFrom(&reply) != nil {
		return 0, false
	}
	marked := turn.IP.Equal(marker4) || turn.IP.Equal(marker6)
	return time.Duration(turn.Port-firstPort) * wire.TurnUnit, marked && turn.Port >= firstPort
}
