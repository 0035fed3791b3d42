// Package knock is how a viewer asks a tracker's door when it may come, and is told.
//
// It is a STUN binding, since that is the only small exchange that a browser can make.
// The answer is a [Pass], in the form of an address that cannot be anyone's.
package knock

import (
	"net/netip"
	"time"

	"github.com/pion/stun/v4"

	"layermesh/internal/network/host"
	"layermesh/internal/network/udp"
)

const (
	// A question is sent up to tries times, and each has again longer than the last. So an answer is waited for about as long as
	// in a page. One that is not heard has been paid for all the same, and its viewer calls again.
	tries = 3
	again = 300 * time.Millisecond
	// Of a tracker's ports, each has headStart over the next. Every answer costs it something.
	headStart = 150 * time.Millisecond
)

// discard is the block of IPv6 in which an answer's address lies. In IPv4 the pass is itself a reserved one.
var discard = [12]byte{1}

// Is reports whether a message is a knock. An ICE check is none, since it names a user.
func Is(m *stun.Message) bool { return m.Type == stun.BindingRequest && !m.Contains(stun.AttrUsername) }

// Answer returns the reply to a knock from an address.
func Answer(knock *stun.Message, from netip.Addr, p Pass) []byte {
	mapped := stun.XORMappedAddress{IP: p[:4], Port: int(be.Uint16(p[4:]))}
	if from.Is6() {
		mapped.IP = append(discard[:], p[:4]...)
	}
	return stun.MustBuild(stun.NewTransactionIDSetter(knock.TransactionID), stun.BindingSuccess, mapped).Raw
}

// Excess returns by how many bytes the answer to a knock from an address is the longer. A browser cannot pad its own.
func Excess(knock *stun.Message, from netip.Addr) int {
	const header, attribute = 20, 8
	return header + attribute + from.BitLen()/8 - len(knock.Raw)
}

// read returns the pass in an answer. An ordinary STUN server's has none.
func read(packet []byte, id [stun.TransactionIDSize]byte) (p Pass, ok bool) {
	var mapped stun.XORMappedAddress
	reply := stun.Message{Raw: packet}
	if reply.Decode() != nil || reply.TransactionID != id || mapped.GetFrom(&reply) != nil {
		return p, false
	}
	block := len(mapped.IP) - 4
	copy(p[:], mapped.IP[block:])
	be.PutUint16(p[4:], uint16(mapped.Port))
	return p, p.isMarked() && (block == 0 || [12]byte(mapped.IP) == discard)
}

// Reply is a door's answer.
type Reply struct {
	Pass
	Door netip.AddrPort
}

// Knocker is a viewer that knocks.
type Knocker struct {
	Local string                             // its UDP address, such as ":0"
	Sent  func(bytes int, to netip.AddrPort) // if set, is told of each packet
}

// Ask knocks at a tracker's ports in turn, and returns the first answer.
func (k Knocker) Ask(doors ...netip.AddrPort) (r Reply, ok bool) {
	return k.ask(doors, headStart, func(Pass) bool { return true })
}

// AskRefuser is Ask for a viewer whose socket has been refused. It knocks at all the servers
// behind a name at once, and returns the answer of the one that refused it, which is a booked turn.
func (k Knocker) AskRefuser(doors ...netip.AddrPort) (r Reply, ok bool) {
	return k.ask(doors, 0, Pass.Booked)
}

func (k Knocker) ask(doors []netip.AddrPort, apart time.Duration, wanted func(Pass) bool) (r Reply, ok bool) {
	conn, err := host.ListenUDP(k.Local)
	if err != nil {
		return r, false
	}
	defer conn.Close()
	request := stun.MustBuild(stun.TransactionID, stun.BindingRequest)
	answers := make(chan Reply, 1)
	go listen(conn, request.TransactionID, wanted, answers)
	for i := range tries * len(doors) {
		_, _ = conn.WriteToUDPAddrPort(request.Raw, doors[i%len(doors)]) // silence covers failure too
		if k.Sent != nil {
			k.Sent(len(request.Raw), doors[i%len(doors)])
		}
		pause := apart
		if (i+1)%len(doors) == 0 {
			pause = again * time.Duration((i+1)/len(doors))
		}
		select {
		case r = <-answers:
			return r, true
		case <-time.After(pause):
		}
	}
	return r, false
}

// listen reads until an answer comes, or the port is closed.
func listen(conn host.UDPConn, id [stun.TransactionIDSize]byte, wanted func(Pass) bool, answers chan<- Reply) {
	for packet := make([]byte, 256); ; {
		n, from, err := conn.ReadFromUDPAddrPort(packet)
		if err != nil {
			return
		}
		if p, ok := read(packet[:n], id); ok && wanted(p) {
			answers <- Reply{p, udp.Unmapped(from)}
			return
		}
	}
}
