package transport

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/servers"
	"layermesh/internal/lab/known"
	"layermesh/internal/network/streamlink"
)

// prying is an offer that names one address of each kind.
func prying(kind byte, near nearness) signal {
	s := signal{kind, 1, sample, near}
	s.Candidates = []Candidate{sample.Candidates[0]}
	for _, ip := range []string{"203.0.113.9", "192.168.1.1", "127.0.0.1"} {
		s.Candidates = append(s.Candidates, Candidate{IP: netip.MustParseAddr(ip), Port: 9})
	}
	return s
}

// probes is how many of those a sender of each nearness may have probed.
var probes = [...]int{far: 1, sameAddress: 2, sameNetwork: 3, sameMachine: 4}

func TestOnlyPublicAddressesAreAnyonesToName(t *testing.T) {
	for want, all := range map[nearness][]string{
		far:         {"203.0.113.9", "2001:db8::1"},
		sameNetwork: {"10.0.0.1", "172.16.0.1", "169.254.169.254", "100.64.0.1", "fd00::1", "fe80::1", "64:ff9b::a00:1", "224.0.0.251"},
		sameMachine: {"127.0.0.53", "::1", "0.0.0.1", "::7f00:1"},
	} {
		for _, ip := range all {
			if got := reach(netip.MustParseAddr(ip)); got != want {
				t.Errorf("%s needs nearness %d, want %d", ip, got, want)
			}
		}
	}
}

func TestATrackerSaysHowNearASenderIs(t *testing.T) {
	for _, c := range []struct {
		from, to string
		want     nearness
	}{
		{"203.0.113.1", "203.0.113.2", far},
		{"203.0.113.1", "192.168.1.2", far},
		{"203.0.113.1", "127.0.0.1", far},
		{"unknown", "unknown", far},
		{"203.0.113.1", "203.0.113.1", sameAddress},
		{"2001:db8:0:100::1", "2001:db8:0:101::1", sameAddress},
		{"10.0.0.1", "192.168.1.2", sameNetwork},
		{"10.0.0.1", "127.0.0.1", sameNetwork},
		{"127.0.0.1", "::1", sameMachine},
	} {
		r, target := newRig(t), Anonymous()
		fromIP, _ := netip.ParseAddr(c.from)
		toIP, _ := netip.ParseAddr(c.to)
		from, to := r.visitorFrom(Anonymous(), fromIP), r.visitorFrom(target, toIP)
		from.Message(Control, envelope(msgRelay, target.addr, prying(sigOffer, sameMachine)))
		if _, s, _ := openEnvelope(to.sent[0]); s.near != c.want {
			t.Errorf("from %s to %s: nearness %d, want %d", c.from, c.to, s.near, c.want)
		}
	}
}

func TestANeighbourIsNearIfItsOfferWas(t *testing.T) {
	for near := range sameMachine + 1 {
		r, ann := newRig(t), Anonymous()
		r.site.loop.Do(func(now mesh.Time) { r.signalled(now, mesh.Tracker(0), ann.addr, signal{sigOffer, 1, sample, near}) })
		r.last().Described(sample, true)
		r.last().Opened()
		r.last().Message(Control, ann.prove(r.site.link.Stream, binding(sample, sample)))
		if r.conns[ann.addr] == nil || r.Near(ann.addr) != (near != far) {
			t.Errorf("at nearness %d, it is near: %v", near, r.Near(ann.addr))
		}
	}
}

func TestANeighbourCannotVouchForMoreThanItself(t *testing.T) {
	for relay := range sameMachine + 1 {
		for claim := range sameMachine + 1 {
			t.Run(fmt.Sprint(relay, claim), func(t *testing.T) {
				r, ann, bob, want := newRig(t), Anonymous(), Anonymous(), min(relay, claim)
				p, q := r.neighbour(ann), r.neighbour(bob)
				r.conns[ann.addr].near = relay

				p.Message(Control, envelope(msgRelay, bob.addr, prying(sigOffer, claim)))
				if _, s, _ := openEnvelope(q.sent[0]); s.near != want {
					t.Errorf("it was passed on with nearness %d", s.near)
				}
				bare := signal{sigOffer, 1, sample, claim}
				bare.Candidates = nil
				for from, signals := range [][]signal{{prying(sigOffer, claim)}, {bare, prying(sigOffer, claim)}, {prying(sigAnswer, claim)}} {
					addr := mesh.Addr(100 + from)
					if signals[0].kind == sigAnswer {
						r.site.loop.Do(func(mesh.Time) {
							r.Dial(addr, ann.addr)
							r.handshakes[addr].session = 1
						})
					}
					for _, s := range signals {
						p.Message(Control, envelope(msgRelayed, addr, s))
					}
					if got := r.last().probed; len(got) != probes[want] {
						t.Errorf("case %d probed %v", from, got)
					}
				}
			})
		}
	}
}

func TestTwoBehindOneNATAskATrackerToVouchForThem(t *testing.T) {
	r, ann, bob := newRig(t), Anonymous(), Anonymous()
	relay, line := r.neighbour(ann), &pipe{}
	r.site.loop.Do(func(mesh.Time) {
		r.board.Close()
		r.lines[0].pipe, r.lines[0].ready = line, true
		r.Dial(bob.addr, ann.addr)
	})
	r.last().Described(sample, true)
	_, offer, _ := openEnvelope(relay.sent[0])
	relay.Message(Control, envelope(msgRelayed, bob.addr, signal{sigAnswer, offer.session, sample, far}))
	if !slices.ContainsFunc(line.sent, func(msg []byte) bool { return slices.Equal(msg, relay.sent[0]) }) {
		t.Error("the offer was not repeated through the tracker")
	}
}

func TestAFloodOfOffersLeavesRoomForAnotherSources(t *testing.T) {
	r, target := newRig(t), Anonymous()
	to, msg := r.visitor(target), envelope(msgRelay, target.addr, offer)
	for range 1000 {
		r.visitorFrom(Anonymous(), netip.MustParseAddr("203.0.113.1")).Message(Control, msg)
	}
	flood := len(to.sent)
	if r.visitorFrom(Anonymous(), netip.MustParseAddr("203.0.113.2")).Message(Control, msg); flood > 900 || len(to.sent) == flood {
		t.Errorf("%d of the flood were passed on, and %d of the other's", flood, len(to.sent)-flood)
	}
}

func TestOneSourcesIdentitiesDisplaceOnlyEachOther(t *testing.T) {
	r := newRig(t)
	r.board.Pool = 10
	honest := r.visitorFrom(Anonymous(), netip.MustParseAddr("203.0.113.2"))
	for range 100 {
		r.visitorFrom(Anonymous(), netip.MustParseAddr("203.0.113.1"))
	}
	if honest.closed || len(r.closed) != 91 {
		t.Errorf("%d were dropped; the honest one: %v", len(r.closed), honest.closed)
	}
}

// Thousands of strangers may share a carrier's address, and a tracker takes them for one household.
func TestAStrangerBehindTheSameCarrierCannotAimProbesAtAHomeNetwork(t *testing.T) {
	carrier, router := netip.MustParseAddr("203.0.113.1"), Candidate{IP: netip.MustParseAddr("192.168.1.1"), Port: 53}
	if len(within(between(carrier, carrier), []Candidate{router})) > 0 {
		t.Errorf("%v would be probed", router.IP)
	}
}

var housemate = Candidate{IP: netip.MustParseAddr("192.168.1.7"), Port: 51000}

func TestTwoInOneHouseMayProbeEachOther(t *testing.T) {
	home, viewers := netip.MustParseAddr("203.0.113.1"), []Candidate{housemate, sample.Candidates[0]}
	if got := within(between(home, home), append(viewers, Candidate{Name: "printer.local", Port: 51000})); !slices.Equal(got, viewers) {
		t.Errorf("it would probe %v, and should probe only %v", got, viewers)
	}
}

// Known issue K44 (strangers): A stranger behind the same carrier's NAT looks like another device in the viewer's home. It can
// make the viewer's computer send a few probes to ports from 32768 up on the home network. So can a malicious tracker,
// and anyone if a proxy or port mapping hides visitors' addresses.

// The viewer is told the very same as in the test above, so both cannot pass.
func TestAStrangerBehindTheSameCarrierCannotAimProbesAtAHighPort(t *testing.T) {
	if known.Bug(t, "K44", `would be probed`) {
		return
	}
	carrier := netip.MustParseAddr("203.0.113.1")
	if len(within(between(carrier, carrier), []Candidate{housemate})) > 0 {
		t.Errorf("%v would be probed", housemate.IP)
	}
}

// A browser's socket does not say where its far end is.
func TestAFalseTrackerCannotAimABrowsersProbesAtItsHomeNetwork(t *testing.T) {
	for host, want := range map[string]nearness{
		"tracker.example.org": sameAddress, "203.0.113.1:8082": sameAddress, "[2001:db8::1]": sameAddress, "local.example.org.": sameAddress,
		"10.0.0.1": sameNetwork, "[fd00::1]:8082": sameNetwork, "tracker:8082": sameNetwork, "tracker.internal": sameNetwork, "localhost:8082": sameMachine,
	} {
		r := newRig(t)
		r.site.loop.Do(func(now mesh.Time) {
			r.site.Follow(now, listing(t, 1, servers.Server{Role: servers.Tracker, Address: "http://" + host}))
			l := r.lines[0]
			l.pipe, l.ready = &pipe{}, true
			l.message(now, envelope(msgRelayed, Anonymous().addr, prying(sigOffer, max(want, sameNetwork))))
		})
		if got := r.last().probed; len(got) != probes[want] {
			t.Errorf("a tracker at %s had it probe %v", host, got)
		}
	}
}

// A false one may say anything, and one behind a proxy that adds no header sees everybody at the proxy's address.
func TestATrackerCannotVouchForMoreThanItsOwnAddressAllows(t *testing.T) {
	for ip, want := range map[string]nearness{"203.0.113.1": sameAddress, "10.0.0.1": sameNetwork, "127.0.0.1": sameMachine} {
		r := newRig(t)
		r.site.loop.Do(func(now mesh.Time) {
			l := r.lines[0]
			l.pipe, l.ready = &pipe{ip: netip.MustParseAddr(ip)}, true
			l.message(now, envelope(msgRelayed, Anonymous().addr, prying(sigOffer, max(want, sameNetwork))))
		})
		if got := r.last().probed; len(got) != probes[want] {
			t.Errorf("a tracker at %s had it probe %v", ip, got)
		}
	}
}

// Such a mapping gives every visitor its own address, which may be loopback.
func TestAPortMappingThatHidesAddressesMakesNoStrangerANeighbour(t *testing.T) {
	for _, mapping := range []string{"172.17.0.1", "127.0.0.1"} {
		hidden := netip.MustParseAddr(mapping)
		for name, socket := range map[string]*pipe{"a browser": {}, "a viewer on the origin's network": {ip: netip.MustParseAddr("10.0.0.1")}} {
			r := newRigFor(t, streamlink.Link{Trackers: []string{"https://live.example.org"}})
			r.site.loop.Do(func(now mesh.Time) {
				l := r.lines[0]
				l.pipe, l.ready = socket, true
				l.message(now, envelope(msgRelayed, Anonymous().addr, prying(sigOffer, between(hidden, hidden))))
			})
			if got := r.last().probed; len(got) > probes[sameAddress] {
				t.Errorf("behind %s, %s probed %v", mapping, name, got)
			}
		}
		r := newRig(t)
		r.id.addr = mesh.Origin
		r.site.loop.Do(func(now mesh.Time) {
			r.signalled(now, mesh.Tracker(0), Anonymous().addr, prying(sigOffer, between(hidden, here)))
		})
		if got := r.last().probed; len(got) > probes[sameAddress] {
			t.Errorf("behind %s, the origin probed %v", mapping, got)
		}
	}
}

// The origin's port is a low one, so the viewer must be free to send the first packet.
func TestABrowserBehindSuchAMappingStillProbesTheOrigin(t *testing.T) {
	r := newRigFor(t, streamlink.Link{Trackers: []string{"https://live.example.org"}})
	r.site.loop.Do(func(mesh.Time) {
		l := r.lines[0]
		if l.pipe = (&pipe{}); l.believe(mesh.Origin, sameMachine) != sameMachine {
			t.Error("it would not probe the origin's own addresses")
		}
	})
}
