package rtc

import (
	"net"
	"net/netip"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pion/stun/v4"
	"github.com/wlynxg/anet"

	"layermesh/internal/network/transport"
	"layermesh/internal/network/udp"
)

const (
	// A STUN server is asked a few times, and its answer is trusted for less
	// than the 30 s after which some NATs forget a mapping.
	stunTries = 4
	stunWait  = 300 * time.Millisecond
	stunFresh = 20 * time.Second
	// A router may have a new address at any time, so each handshake checks an answer that is older than stunSure.
	stunSure = time.Second
)

// finder works out the addresses at which the port can be reached. It looks
// afresh each time, since a laptop moves between networks.
type finder struct {
	cfg Config
	mux *mux

	asking sync.Mutex
	last   atomic.Pointer[mapping]
}

// mapping is what the STUN servers said, which may be nothing.
type mapping struct {
	at    time.Time
	found []transport.Candidate
}

// hosts returns the computer's own addresses, the most widely reachable first.
func (f *finder) hosts() (found []transport.Candidate) {
	ips := []netip.Addr{f.mux.addr.Addr()}
	if ips[0].IsUnspecified() {
		ips = interfaceAddrs()
		if f.cfg.Loopback {
			ips = slices.Insert(ips, 0, netip.AddrFrom4([4]byte{127, 0, 0, 1}))
		}
	}
	for _, ip := range slices.Concat(f.cfg.Public, ips) {
		found = append(found, transport.Candidate{Type: transport.Host, IP: ip.Unmap(), Port: f.mux.addr.Port()})
	}
	return found
}

func interfaceAddrs() (ips []netip.Addr) {
	// Android forbids the standard library's way of listing them. Without them, STUN and TURN may still serve.
	addrs, _ := anet.InterfaceAddrs()
	for _, addr := range addrs {
		if prefix, err := netip.ParsePrefix(addr.String()); err == nil && prefix.Addr().IsGlobalUnicast() {
			ips = append(ips, prefix.Addr())
		}
	}
	// There is room for only a few, and IPv6 gives each interface several.
	var first, rest []netip.Addr
	for _, ip := range ips {
		if slices.ContainsFunc(first, func(v netip.Addr) bool { return v.Is4() == ip.Is4() && v.IsPrivate() == ip.IsPrivate() }) {
			rest = append(rest, ip)
		} else {
			first = append(first, ip)
		}
	}
	return append(first, rest...)
}

// reflexive returns the port's address outside the NAT, as the first STUN or
// TURN server to reply sees it. It blocks, unless it has an answer of under that age.
func (f *finder) reflexive(age time.Duration) []transport.Candidate {
	if m := f.last.Load(); m != nil && time.Since(m.at) < age {
		return m.found
	}
	f.asking.Lock()
	defer f.asking.Unlock()
	if m := f.last.Load(); m != nil && time.Since(m.at) < age { // another has asked meanwhile
		return m.found
	}
	var servers []netip.AddrPort
	for _, server := range f.cfg.ICE {
		if uri, err := stun.ParseURI(server.URL); err == nil && uri.Proto == stun.ProtoTypeUDP && !uri.IsSecure() {
			if addr, err := net.ResolveUDPAddr("udp4", net.JoinHostPort(uri.Host, strconv.Itoa(uri.Port))); err == nil {
				servers = append(servers, udp.Unmapped(addr.AddrPort()))
			}
		}
	}
	var found []transport.Candidate
	if mapped, ok := f.ask(servers); ok {
		found = []transport.Candidate{{Type: transport.Reflexive, IP: mapped.Addr(), Port: mapped.Port()}}
	}
	f.last.Store(&mapping{time.Now(), found})
	return found
}

func (f *finder) ask(servers []netip.AddrPort) (netip.AddrPort, bool) {
	p := f.mux.open("", nil)
	defer p.Close()
	request := stun.MustBuild(stun.TransactionID, stun.BindingRequest)
	for try := 0; try < stunTries && len(servers) > 0; try++ {
		for _, server := range servers {
			_, _ = p.WriteTo(request.Raw, net.UDPAddrFromAddrPort(server)) // silence covers failure too
		}
		select {
		case packet := <-p.packets:
			var mapped stun.XORMappedAddress
			reply := stun.Message{Raw: packet.data}
			if reply.Decode() == nil && reply.TransactionID == request.TransactionID && mapped.GetFrom(&reply) == nil {
				ip, ok := netip.AddrFromSlice(mapped.IP)
				return netip.AddrPortFrom(ip.Unmap(), uint16(mapped.Port)), ok
			}
		case <-time.After(stunWait):
		}
	}
	return netip.AddrPort{}, false
}
