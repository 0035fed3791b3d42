package rtc

import (
	"cmp"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/pion/stun/v4"
)

var (
	parent   = netip.MustParseAddrPort("127.0.0.1:9")
	loopback = net.UDPAddrFromAddrPort(parent)
)

func TestProbingAnAddressDoesNotStealIt(t *testing.T) {
	m := newMux()
	honest, thief := m.open("honest", loopback), m.open("thief", loopback)
	honest.mayWrite(stun.BindingSuccess, parent)
	thief.mayWrite(stun.BindingRequest, parent)
	m.route(packet{[]byte("a block"), parent}, netip.Addr{})
	thief.Close()
	m.route(packet{[]byte("another"), parent}, netip.Addr{})
	if len(honest.packets) != 2 || len(thief.packets) != 0 {
		t.Errorf("the honest agent got %d packets, and the thief %d", len(honest.packets), len(thief.packets))
	}
}

func TestASecondHandshakeWithAnAddressDoesNotStealIt(t *testing.T) {
	m := newMux()
	m.enrol("first", &link{})
	m.enrol("second", &link{})
	first, second := m.open("first", loopback), m.open("second", loopback)
	first.mayWrite(stun.BindingSuccess, parent)
	second.mayWrite(stun.BindingSuccess, parent)
	during := slices.Clone(m.route(packet{[]byte{applicationData, recordHeader: 0}, parent}, netip.Addr{}))
	m.route(packet{[]byte{handshakeRecord, recordHeader: 0}, parent}, netip.Addr{})
	second.Close()
	after := m.route(packet{[]byte{applicationData, recordHeader: 0}, parent}, netip.Addr{})
	if !slices.Equal(during, []*link{first.link, second.link}) || !slices.Equal(after, []*link{first.link}) || len(first.packets) != 0 || len(second.packets) != 1 {
		t.Errorf("data went to %v and then %v; of the handshake, the first agent got %d packets, and the second %d", during, after, len(first.packets), len(second.packets))
	}
}

func TestAnAgentHearsChecksFromOnlySoManyAddresses(t *testing.T) {
	m, heard := newMux(), 0
	p := m.open("agent", loopback)
	for i := range uint16(200) {
		from := netip.AddrPortFrom(parent.Addr(), 1+i)
		if m.route(packet{stun.MustBuild(stun.TransactionID, stun.BindingRequest, stun.NewUsername("agent:them")).Raw, from}, netip.Addr{}); len(p.packets) > heard {
			heard++
			p.mayWrite(stun.BindingError, from) // as when both ends claim to be in control
		}
	}
	if heard != maxRoutes {
		t.Errorf("it heard from %d", heard)
	}
}

func TestAHostThatIsSilentGetsFewProbes(t *testing.T) {
	p, sent := newMux().open("agent", loopback), 0
	for i := range uint16(100) {
		if p.mayWrite(stun.BindingRequest, netip.AddrPortFrom(parent.Addr(), 1+i%8)) {
			sent++
		}
	}
	if sent != maxProbes {
		t.Errorf("it got %d", sent)
	}
	if p.mayWrite(stun.BindingSuccess, parent); !p.mayWrite(stun.BindingRequest, parent) {
		t.Error("it got none after it had spoken")
	}
}

func TestOffersDrawLessAtAHostThanTheyCost(t *testing.T) {
	const offers, offerLen = 1000, 150 // of the shortest, with its headers
	m, b, began, sent := newMux(), newBudget(0), time.Now(), 0
	for range offers {
		m.enrol("agent", &link{account: b.open(false, func() {})})
		p := m.open("agent", loopback)
		for range maxProbes {
			if p.mayWrite(stun.BindingRequest, parent) {
				sent++
			}
		}
	}
	if spare := int(probeRate * (2 + time.Since(began).Seconds())); sent < offers || (sent-spare)*checkLen > offers*offerLen {
		t.Errorf("%d offers drew %d probes", offers, sent)
	}
}

func TestAFloodOfChecksIsCutShortAndSparesOtherAgents(t *testing.T) {
	m, taken := newMux(), 0
	honest, flooded := m.open("honest", loopback), m.open("flooded", loopback)
	check := func(p *port) {
		m.route(packet{stun.MustBuild(stun.TransactionID, stun.BindingRequest, stun.NewUsername(p.name.ufrag+":them")).Raw, parent}, netip.Addr{})
	}
	began := time.Now()
	for range 10 * checkRate {
		if check(flooded); len(flooded.packets) > 0 {
			<-flooded.packets
			taken++
		}
	}
	if check(honest); len(honest.packets) != 1 || float64(taken) > checkRate*(1+time.Since(began).Seconds()) {
		t.Errorf("the honest agent got %d checks, and the other %d", len(honest.packets), taken)
	}
}

func FuzzRoute(f *testing.F) {
	f.Add(stun.MustBuild(stun.TransactionID, stun.BindingRequest, stun.NewUsername("agent:them")).Raw)
	f.Add(stun.MustBuild(stun.TransactionID, stun.BindingSuccess).Raw)
	f.Fuzz(func(_ *testing.T, b []byte) {
		m := newMux()
		m.open("agent", loopback).mayWrite(stun.BindingRequest, parent)
		m.route(packet{b, parent}, netip.Addr{})
	})
}

func TestEachCheckIsAnsweredFromTheAddressThatItCameTo(t *testing.T) {
	m := newMux()
	m.open("agent", loopback).mayWrite(stun.BindingRequest, parent)
	answers, proven := map[netip.Addr][]byte{}, netip.MustParseAddr("127.0.0.2")
	for _, near := range []netip.Addr{proven, proven.Next()} {
		check := stun.MustBuild(stun.TransactionID, stun.BindingRequest, stun.NewUsername("agent:them"))
		m.route(packet{check.Raw, parent}, near)
		answers[near] = stun.MustBuild(check, stun.BindingSuccess).Raw
	}
	m.route(packet{stun.MustBuild(stun.TransactionID, stun.BindingSuccess).Raw, parent}, proven)
	for near, answer := range answers {
		if got, rest := m.path(nil, answer, parent), m.path(nil, nil, parent); got.Near != near || rest.Near != proven {
			t.Errorf("the check of %v is answered from %v, and the rest goes from %v", near, got.Near, rest.Near)
		}
	}
}

func TestAConnectionFollowsItsFarEndToANewAddress(t *testing.T) {
	w := newWorld(t)
	ann, bob := w.viewer(), w.viewer()
	ann.meet(bob, w.tracker.addr)
	var l *link
	ann.stack.mux.mu.Lock()
	for _, p := range ann.stack.mux.ports {
		l = cmp.Or(l, p.link)
	}
	ann.stack.mux.mu.Unlock()
	l.mu.Lock()
	record := l.keys.seal(nil, applicationData, []byte{0})
	l.mu.Unlock()
	if len(bob.stack.mux.route(packet{record, parent}, netip.Addr{})) == 0 {
		t.Error("a genuine packet from another address was dropped")
	}
}
