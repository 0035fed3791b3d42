package relay

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/peer"
	"layermesh/internal/lab/memnet"
	"layermesh/internal/network/rtc"
	"layermesh/internal/network/transport"
	"layermesh/internal/network/viewer"
)

// office is the address of viewers whose firewall blocks UDP. They can still reach each other.
var office = netip.MustParseAddr("127.0.0.2")

func inOffice(d transport.Description) bool {
	return slices.ContainsFunc(d.Candidates, func(c transport.Candidate) bool { return c.IP == office })
}

type officeStack struct{ *rtc.Stack }

func (s officeStack) Connect(offer *transport.Description, ev transport.Events) transport.Conn {
	if offer != nil && !inOffice(*offer) {
		ev.Described = func(transport.Description, bool) {}
	}
	return officeConn{s.Stack.Connect(offer, ev)}
}

type officeConn struct{ transport.Conn }

func (c officeConn) Accept(answer transport.Description) {
	if inOffice(answer) {
		c.Conn.Accept(answer)
	}
}

// docs/operators/relays.md: a relay is a parent for a viewer on a network that blocks UDP, which "is owed the same five promises".
func TestColleaguesBehindOneFirewallGetThePicture(t *testing.T) {
	memnet.Test(t, testColleaguesBehindOneFirewallGetThePicture)
}

func testColleaguesBehindOneFirewallGetThePicture(t *testing.T) {
	link := broadcast(t)
	r := start(t, &link, 20)
	var colleagues []*firewalled
	for range 3 {
		f := &firewalled{Stack: must(rtc.Listen(rtc.Config{Listen: office.String() + ":0"}))}
		f.viewer = viewer.Join(officeStack{f.Stack}, link, peer.Config{}, f)
		t.Cleanup(func() { f.viewer.Leave(); f.Close() })
		colleagues = append(colleagues, f)
		time.Sleep(200 * time.Millisecond)
	}
	time.Sleep(30 * time.Second)
	for i, f := range colleagues {
		if s := f.viewer.Stats(); s.Played < 15 || s.Skipped > 0 {
			h := r.Health()
			t.Errorf("viewer %d played %v in 30 s, and is %v with %d parents; %d of the relay's %d places are taken", i, f.played(), s.Reason, s.Parents, h.Children, h.Places)
		}
	}
}
