package e2e

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/cdn"
	"layermesh/internal/core/wire"
	"layermesh/internal/network/node"
	"layermesh/internal/network/objects"
	"layermesh/internal/network/ports"
	"layermesh/internal/network/rtc"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/network/ticket"
	"layermesh/internal/network/transport"
	"layermesh/internal/programs/origin/folder"
)

// ticketLife is so short that a test sees several renewals.
const ticketLife = 12 * time.Second

// paywall is a broadcaster's site. The user's name says what kind of ticket it gives.
type paywall struct {
	issuer ticket.Issuer
	mu     sync.Mutex
	addrs  map[string]mesh.Addr
	issued map[string]int
}

func (p *paywall) ticket(user string, key ed25519.PublicKey) string {
	issuer, expires := p.issuer, time.Now().Add(ticketLife)
	switch user {
	case "none":
		return ""
	case "expired":
		expires = time.Now().Add(-time.Second)
	case "elsewhere":
		issuer.Audience += "-replay"
	case "copied":
		key, _, _ = ed25519.GenerateKey(nil)
	}
	return issuer.Ticket(key, expires)
}

func (p *paywall) seller(user string) func(ed25519.PublicKey) string {
	return func(key ed25519.PublicKey) string { return p.ticket(user, key) }
}

func (p *paywall) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	user, _, _ := r.BasicAuth()
	key, _ := streamlink.ParseKey(r.FormValue("key"))
	digest := sha256.Sum256(key)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.addrs[user] = mesh.Addr(binary.BigEndian.Uint64(digest[:]) | 1<<63)
	if p.issued[user]++; user == "none" || user == "lapsed" && p.issued[user] > 2 {
		http.Error(w, "Please pay first.", http.StatusPaymentRequired)
	} else {
		fmt.Fprint(w, p.ticket(user, key))
	}
}

func (p *paywall) knows(user string) (addr mesh.Addr, issued int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.addrs[user], p.issued[user]
}

func TestOnlyThoseWithAGoodTicketAreServed(t *testing.T) {
	t.Parallel()
	key, err := folder.CreateKey(filepath.Join(t.TempDir(), "tickets.key"))
	if err != nil {
		t.Fatal(err)
	}
	tracker, relay := ports.Loopback(), ports.Loopback()
	b := newBroadcast(t, modestLadder[:2], 8, "--listen", "127.0.0.1:0", loopback, "--ticket-issuer="+ticket.KeyText(key.Public().(ed25519.PublicKey)))
	b.env = append(b.env, "LAYERMESH_ORIGIN_TRACKERS=http://"+tracker, "LAYERMESH_ORIGIN_RELAYS=http://"+relay)
	b.start()
	link, _ := streamlink.Parse(b.link)
	wall := &paywall{issuer: ticket.Issuer{Key: key, Audience: ticket.RuleOf(link).Audience}, addrs: map[string]mesh.Addr{}, issued: map[string]int{}}
	site := httptest.NewServer(wall)
	t.Cleanup(site.Close)
	as := func(user string) string { return "--ticket-url=http://" + user + "@" + site.Listener.Addr().String() }

	start(t, nil, program, "tracker", b.link, "--listen", tracker)
	start(t, nil, program, "relay", b.link, "--listen", relay, loopback, as("relay"))
	payers, lapsed := []*viewer{b.watch(nil, loopback, as("ann")), b.watch(nil, loopback, as("bob"))}, b.watch(nil, loopback, as("lapsed"))
	refused := map[string]*viewer{}
	for user, words := range map[string]string{"none": "Please pay first.", "expired": "has expired", "elsewhere": "another broadcast", "copied": "another viewer"} {
		refused[words] = b.watch(nil, loopback, as(user))
	}
	stripped := link
	stripped.Issuer = nil
	b.link = stripped.String()
	refused["needs a ticket"] = b.watch(nil, loopback)
	b.await(payers, "[12]", "with tickets")

	// A program of the viewer's own need not give up as ours does.
	ann, _ := wall.knows("ann")
	relayPeer, _ := wall.knows("relay")
	for _, kind := range []string{"good", "none", "expired", "elsewhere", "copied"} {
		nodes := []mesh.Addr{mesh.Tracker(0), mesh.Tracker(1), mesh.Origin, ann, relayPeer}
		if got := drawBase(t, link, "http://"+relay, wall.seller(kind)); got != (kind == "good") {
			t.Errorf("with a ticket that is %s, a base came from the relay over HTTP: %v", kind, got)
		}
		for addr, frames := range gatecrash(t, link, wall, kind, nodes) {
			if (frames > 0) != (kind == "good") {
				t.Errorf("with a ticket that is %s, %d frames came from %x", kind, frames, addr)
			}
		}
	}

	eventually(t, patience, "a ticket to lapse", func() bool { return lapsed.Status().Ticket == "lacking" && lapsed.Status().Parents == 0 })
	had := lapsed.Status()
	b.await(payers, "[12]", "after several renewals")
	if s := lapsed.Status(); had.Played == 0 || s.FromOrigin+s.FromPeers != had.FromOrigin+had.FromPeers || !strings.Contains(s.TicketProblem, "could not be renewed. Please pay first.") {
		t.Errorf("when its ticket lapsed: %+v\nand later: %+v", had, s)
	}
	_, issued := wall.knows("ann")
	for _, v := range payers {
		if layers := v.Layers(time.Time{}); strings.Contains(layers, "0") || issued < 3 {
			t.Errorf("with %d tickets, a viewer played %s", issued, layers)
		}
	}
	for words, v := range refused {
		if s := v.Status(); s.FromOrigin+s.FromPeers > 0 || !strings.Contains(s.TicketProblem+s.Diagnosis, words) {
			t.Errorf("%+v, want no blocks and %q", s, words)
		}
	}
}

// asker is a machine that subscribes to whoever it reaches, and counts what comes.
type asker struct {
	*transport.Endpoint
	tag            uint64
	frames         map[mesh.Addr]int
	proved, closed map[mesh.Addr]bool
	expired        bool // its ticket has
}

// newAsker must be called on the loop.
func newAsker(now mesh.Time, e *transport.Endpoint, link streamlink.Link, token func(ed25519.PublicKey) string) *asker {
	a := &asker{e, link.Stream.Tag(), map[mesh.Addr]int{}, map[mesh.Addr]bool{}, map[mesh.Addr]bool{}, false}
	a.Serve(a)
	a.Present(now, token(a.Key()))
	return a
}

func (a *asker) Connected(_ mesh.Time, to mesh.Addr) {
	a.proved[to] = true
	a.Send(to, mesh.Frame{Head: (&wire.Subscribe{Stream: a.tag, Aim: 1}).Append(nil)})
}

// Receive leaves out a tracker's receipt for a report, which names nobody, and which a viewer is given for its expired ticket.
func (a *asker) Receive(_ mesh.Time, from mesh.Addr, f mesh.Frame) {
	var m wire.Introduction
	if !a.expired || m.Decode(f) != nil || len(m.Contacts) > 0 {
		a.frames[from]++
	}
}

func (a *asker) Closed(_ mesh.Time, addr mesh.Addr) { a.closed[addr] = true }
func (a *asker) Wake(mesh.Time)                     {}
func (a *asker) NextWake() mesh.Time                { return mesh.Never }

// gatecrash shows each node a kind of ticket, and returns the frames that it sent before it hung up.
// The trackers would not pass on its handshakes, so an accomplice who has paid does.
func gatecrash(t *testing.T, link streamlink.Link, wall *paywall, kind string, nodes []mesh.Addr) map[mesh.Addr]int {
	loop := node.NewLoop()
	defer loop.Stop()
	var site *transport.Site
	loop.Do(func(mesh.Time) { site = transport.NewSite(loop, link) })
	arrive := func(kind string) (a *asker, leave func()) {
		stack, err := rtc.Listen(rtc.Config{Listen: "127.0.0.1:0"})
		if err != nil {
			t.Fatal(err)
		}
		loop.Do(func(now mesh.Time) {
			a = newAsker(now, site.Endpoint(stack, transport.Anonymous()), link, wall.seller(kind))
		})
		return a, func() { loop.Do(func(mesh.Time) { a.Close() }); stack.Close() }
	}
	accomplice, leave := arrive("good")
	defer leave()
	crasher, leave := arrive(kind)
	defer leave()

	hello := mesh.Frame{Head: (&wire.Hello{Stream: link.Stream.Tag()}).Append(nil)}
	until := func(what string, done func() bool) {
		eventually(t, patience, kind+": "+what, func() (ok bool) { loop.Do(func(mesh.Time) { ok = done() }); return ok })
	}
	loop.Do(func(mesh.Time) { accomplice.Send(mesh.Tracker(0), hello) })
	until("the time", func() bool { return accomplice.frames[mesh.Tracker(0)] > 0 })
	got := map[mesh.Addr]int{}
	for _, addr := range nodes {
		if addr.IsTracker() {
			got[addr] = visit(t, link, addr, wall.seller(kind), kind == "expired")
			continue
		}
		for try := 0; ; try++ { // a viewer may know only one of the trackers
			loop.Do(func(mesh.Time) { accomplice.closed[addr] = false; accomplice.Dial(addr, mesh.Tracker(try%2)) })
			reached := false
			until("an accomplice", func() bool { reached = accomplice.frames[addr] > 0; return reached || accomplice.closed[addr] })
			if reached {
				break
			} else if try > 3 {
				t.Fatalf("an accomplice cannot reach %x", addr)
			}
		}
		loop.Do(func(mesh.Time) { crasher.Dial(addr, accomplice.Addr()) })
		until("a handshake, and then a frame or its end", func() bool {
			got[addr] = crasher.frames[addr]
			return crasher.proved[addr] && (got[addr] > 0 || crasher.closed[addr])
		})
	}
	return got
}

// drawBase shows a relay a ticket, and reports whether it then gives a base. It asks even if it was given no pass.
func drawBase(t *testing.T, link streamlink.Link, relay string, token func(ed25519.PublicKey) string) bool {
	names := objects.Names{Tag: link.Stream.Tag()}
	get := func(name string) (body []byte) {
		reply, err := http.Get(relay + names.Folder(objects.Layer) + name + "?viewer=test")
		if err != nil {
			t.Fatal(err)
		}
		defer reply.Body.Close()
		if reply.StatusCode == http.StatusOK {
			body, _ = io.ReadAll(reply.Body)
		}
		return body
	}
	now, err := cdn.DecodeReading(get(objects.NowName))
	if err != nil {
		t.Fatal("the relay does not give the time:", err)
	}
	public, key, _ := ed25519.GenerateKey(nil)
	passes := objects.Passes(get(objects.PassesName + names.Prove(token(public), key, now.Earliest)))
	seq := now.Newest.Seq - 4 // whose base has had time to reach the relay
	// It was made in one of two periods.
	return slices.ContainsFunc([]uint32{objects.PeriodAt(now.Earliest), objects.PeriodAt(now.Earliest) - objects.PassSegments}, func(period uint32) bool {
		return get(passes.For(period).Name(objects.Object{Kind: objects.Layer, Seq: seq, Layer: 1, Period: period})) != nil
	})
}

// visit says Hello to a tracker, and returns the frames that came before any refusal.
func visit(t *testing.T, link streamlink.Link, addr mesh.Addr, token func(ed25519.PublicKey) string, expired bool) (frames int) {
	stack, err := rtc.Listen(rtc.Config{Listen: "127.0.0.1:0"})
	if err != nil {
		t.Fatal(err)
	}
	defer stack.Close()
	loop := node.NewLoop()
	defer loop.Stop()
	var a *asker
	link.Issuer = nil // or it would not go without a ticket
	loop.Do(func(now mesh.Time) {
		a = newAsker(now, transport.NewSite(loop, link).Endpoint(stack, transport.Anonymous()), link, token)
		a.expired = expired
		a.Send(addr, mesh.Frame{Head: (&wire.Hello{Stream: a.tag}).Append(nil)})
	})
	defer loop.Do(func(mesh.Time) { a.Close() })
	eventually(t, patience, fmt.Sprint("an answer from ", addr), func() (answered bool) {
		loop.Do(func(mesh.Time) {
			frames = a.frames[addr]
			answered = frames > 0 || a.Diagnosis() == transport.NoTicket || a.Diagnosis() == transport.BadTicket
		})
		return answered
	})
	return frames
}
