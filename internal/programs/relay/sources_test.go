package relay

import (
	"crypto/ed25519"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer"
	"layermesh/internal/lab/memnet"
	"layermesh/internal/network/httpd"
	"layermesh/internal/network/objects"
	"layermesh/internal/network/rtc"
	"layermesh/internal/network/ticket"
	"layermesh/internal/network/transport"
	"layermesh/internal/network/viewer"
	"layermesh/internal/programs/origin"
	"layermesh/internal/programs/origin/settings"
)

// oneName is a stack for which some relays are behind the name of the first.
type oneName struct {
	*firewalled
	relays []string
}

func (n oneName) Servers(name string, done func([]string)) {
	var all []string
	for _, address := range n.relays {
		all = append(all, name+"#"+address)
	}
	go done(all)
}

func (n oneName) Fetch(url, byteRange string, limit int, done func(transport.Reply)) func() {
	if plain, server, steered := strings.Cut(url, "#"); steered {
		url = server + strings.TrimPrefix(plain, n.relays[0])
	}
	return n.firewalled.Fetch(url, byteRange, limit, done)
}

func TestAViewerLosesNoTimeAtTheFullServersOfAName(t *testing.T) {
	memnet.Test(t, testAViewerLosesNoTimeAtTheFullServersOfAName)
}

func testAViewerLosesNoTimeAtTheFullServersOfAName(t *testing.T) {
	link := broadcast(t)
	for range 3 {
		start(t, &link, 0.25) // a place each
	}
	relays := link.Relays
	link.Relays = relays[:1]
	for i := range relays {
		f := &firewalled{Stack: must(rtc.Listen(rtc.Config{Listen: "127.0.0.1:0"}))}
		f.blocked.Store(true)
		f.viewer = viewer.Join(oneName{f, relays}, link, peer.Config{}, f)
		t.Cleanup(func() { f.viewer.Leave(); f.Close() })
		came := time.Now()
		if await(t, "a place", func() bool { return f.relay() == relays[0] }); time.Since(came) > 3*time.Second {
			t.Errorf("viewer %d waited %v", i, time.Since(came))
		}
		f.watch(t, 1)
	}
}

// unreliable is a stack on which requests for video fail at one relay.
type unreliable struct {
	*firewalled
	at *atomic.Value
}

func (u unreliable) Fetch(url, byteRange string, limit int, done func(transport.Reply)) func() {
	if at, _ := u.at.Load().(string); at != "" && strings.HasPrefix(url, at+"/") && strings.Contains(url, string(objects.Layer)) {
		go done(transport.Reply{})
		return func() {}
	}
	return u.firewalled.Fetch(url, byteRange, limit, done)
}

func TestAViewerThatMovesToAnotherRelayGivesUpItsPlaceAtOnce(t *testing.T) {
	memnet.Test(t, testAViewerThatMovesToAnotherRelayGivesUpItsPlaceAtOnce)
}

func testAViewerThatMovesToAnotherRelayGivesUpItsPlaceAtOnce(t *testing.T) {
	link := broadcast(t)
	a, b := start(t, &link, 20), start(t, &link, 20)
	f, failing := &firewalled{Stack: must(rtc.Listen(rtc.Config{Listen: "127.0.0.1:0"}))}, new(atomic.Value)
	f.blocked.Store(true)
	f.viewer = viewer.Join(unreliable{f, failing}, link, peer.Config{}, f)
	t.Cleanup(func() { f.viewer.Leave(); f.Close() })
	if f.watch(t, 3); f.relay() == b.address {
		a, b = b, a
	}
	failing.Store(a.address)
	await(t, "it to move", func() bool { return f.relay() == b.address })
	moved := time.Now()
	if await(t, "its old place to be free", func() bool { return a.Health().Children == 0 }); time.Since(moved) > placeKept/2 {
		t.Error("that took", time.Since(moved))
	}
}

// The relay may send a byte of UDP a second, so it never joins the mesh.
func TestAListedRelayWithNoMeshServesTicketHoldersFromTheOriginsObjects(t *testing.T) {
	memnet.Test(t, testAListedRelayWithNoMeshServesTicketHoldersFromTheOriginsObjects)
}

func testAListedRelayWithNoMeshServesTicketHoldersFromTheOriginsObjects(t *testing.T) {
	port := memnet.Listen(t)
	public, key, _ := ed25519.GenerateKey(nil)
	c := settings.Default()
	c.Data, c.Listen, c.Admin, c.Synthetic, c.LayersKbps = t.TempDir(), "127.0.0.1:0", "127.0.0.1:0", true, []int{100, 200}
	c.Relays, c.TicketIssuer = []string{"http://" + port.Addr().String()}, ticket.KeyText(public)
	o := must(origin.Start(t.Context(), c, origin.Options{Log: quiet}))
	t.Cleanup(func() { o.Wait() })
	link, rule := o.Link(), ticket.RuleOf(o.Link())
	tickets := ticket.Issuer{Key: key, Audience: rule.Audience}.Source()
	r := must(Start(Config{Link: link, Upload: 20 * mesh.Mbps, Tickets: tickets, Network: rtc.Config{Listen: "127.0.0.1:0", Upload: 1}}, quiet))
	t.Cleanup(r.Close)
	go httpd.Serve(t.Context(), httpd.NewGate(port, r.Limits(), quiet), r, quiet)
	await(t, "the relay to have every layer", func() bool { return r.Health().Layers == 2 })

	thief := memnet.NewServer(t, http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		if strings.Contains(req.URL.Path, objects.PassesName) {
			t.Error("a relay that only the link names was sent a proof")
		}
		r.ServeHTTP(w, req)
	}))
	t.Cleanup(thief.Close)
	link.Relays = []string{thief.URL}
	paid, unpaid := join(t, link), join(t, link)
	paid.viewer.KeepTicket(rule, tickets)
	await(t, "every layer", func() bool { return slices.Contains(paid.played(), 2) })
	if paid.watch(t, objects.PassSegments); len(unpaid.played()) > 0 || r.Health().Parents > 0 {
		t.Errorf("one with no ticket played %v, and the relay has %d parents", unpaid.played(), r.Health().Parents)
	}
}
