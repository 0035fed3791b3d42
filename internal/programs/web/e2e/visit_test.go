//go:build browser

package e2e

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"net/url"
	"slices"
	"sync"
	"testing"
	"time"

	"layermesh/internal/core/door"
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/network/httpd"
	"layermesh/internal/network/node"
	"layermesh/internal/network/rtc"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/network/transport"
)

// parrot is a tracker that sends back each frame.
type parrot struct{ board *transport.SignalServer }

func (p parrot) Receive(_ mesh.Time, from mesh.Addr, f mesh.Frame) { p.board.Send(from, f) }
func (parrot) Connected(mesh.Time, mesh.Addr)                      {}
func (parrot) Closed(mesh.Time, mesh.Addr)                         {}
func (parrot) Wake(mesh.Time)                                      {}
func (parrot) NextWake() mesh.Time                                 { return mesh.Never }

// parlour is such a tracker, with both ways in. It notes what it sends by UDP.
type parlour struct {
	*httpd.Gate
	t           *testing.T
	id          stream.Identity
	fingerprint [sha256.Size]byte
	port        netip.AddrPort
	visitors    func() int
	reception   *rtc.Reception
	wait        time.Duration // that every knock is quoted

	mu       sync.Mutex
	packets  []int
	reserved int
	favoured bool
}

func newParlour(t *testing.T, ip string) *parlour {
	quiet, secret := slog.New(slog.DiscardHandler), []byte(t.Name())
	key, _, _ := ed25519.GenerateKey(nil)
	p := &parlour{t: t, id: stream.Identity{Key: key, Name: "final"}, fingerprint: rtc.Fingerprint(secret)}
	p.Gate = httpd.NewGate(must(net.Listen("tcp", net.JoinHostPort(ip, "0"))), httpd.Limits{Upload: 1e6, Patience: door.UsualPatience}, quiet)
	reception, loop := must(rtc.Receive(net.JoinHostPort(ip, "0"), p)), node.NewLoop()
	var board *transport.SignalServer
	loop.Do(func(mesh.Time) {
		board = transport.NewSite(loop, streamlink.Link{Stream: p.id}).SignalServer(0)
		board.Serve(parrot{board})
	})
	reception.Host(1, secret, board)
	p.port, p.reception = reception.Addr(), reception
	p.visitors = func() (n int) {
		loop.Do(func(mesh.Time) { n = board.Visitors() })
		return n
	}
	go httpd.Serve(t.Context(), p.Gate, rtc.Handler(board), quiet)
	t.Cleanup(func() { reception.Close() })
	t.Cleanup(loop.Stop)
	return p
}

func (p *parlour) Knock(netip.Addr) (wait time.Duration, booked, ok bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.favoured {
		return time.Second, true, true
	}
	return p.wait, false, true
}

func (p *parlour) Favour(netip.Addr, mesh.Time, uint64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.favoured = true
	return true
}

func (p *parlour) Reserve(netip.Addr, mesh.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.reserved++
}

func (p *parlour) Sent(bytes, paid int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.packets = append(p.packets, bytes)
	p.Gate.Sent(bytes, paid)
}

func (p *parlour) prove(w http.ResponseWriter, r *http.Request) {
	public, key, _ := ed25519.GenerateKey(nil)
	sum, challenge := sha256.Sum256(public), must(io.ReadAll(r.Body))
	sum[0] |= 0x80
	claim := slices.Concat(binary.BigEndian.AppendUint64([]byte("layermesh proof\x00"), p.id.Tag()), sum[:8], challenge[min(len(challenge), 2):])
	w.Write(slices.Concat([]byte{0x83, wire.Version}, sum[:8], public, ed25519.Sign(key, claim)))
}

// visitNotes is what visit.js posts.
type visitNotes struct {
	Direct bool
	Waited float64
	Echoes []int
}

// visit has a browser send messages of some lengths, a pause apart, and hang up.
func (p *parlour) visit(pause time.Duration, lengths ...int) (n visitNotes) {
	notes, mux := make(chan []byte, 1), http.NewServeMux()
	mux.Handle("/", http.FileServer(http.Dir("..")))
	mux.HandleFunc("/{$}", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, `<!doctype html><script type="module" src="e2e/visit.js"></script>`)
	})
	mux.HandleFunc("/prove", p.prove)
	mux.HandleFunc("/notes", func(_ http.ResponseWriter, r *http.Request) { notes <- must(io.ReadAll(r.Body)) })
	page := httptest.NewServer(mux)
	defer page.Close()
	query := url.Values{"url": {"ws://" + p.Addr().String()}, "direct": {streamlink.DirectText(streamlink.NewDirect(p.fingerprint, p.port))}, "pause": {fmt.Sprint(pause.Milliseconds())}}
	for _, length := range lengths {
		query.Add("say", fmt.Sprint(length))
	}
	browse(p.t, page.URL+"/?"+query.Encode())
	time.Sleep(pause * time.Duration(len(lengths)-1))
	must(0, json.Unmarshal(receive(p.t, "the visit to end", notes), &n))
	eventually(p.t, "the tracker to hear the goodbye", func() bool { return p.visitors() == 0 })
	p.mu.Lock()
	defer p.mu.Unlock()
	p.t.Logf("%+v; the tracker sent %v", n, p.packets)
	if !slices.Equal(n.Echoes, lengths) {
		p.t.Errorf("the echoes had %v bytes", n.Echoes)
	}
	return n
}

// onlyByUDP leaves a browser no other way in, so that it cannot matter which is the quicker on a busy machine.
func (p *parlour) onlyByUDP() *parlour {
	runScript(p.t, `nft 'add table inet udp%[1]d; add chain inet udp%[1]d in { type filter hook input priority 0; }; add rule inet udp%[1]d in tcp dport %[1]d drop'`, p.Addr().(*net.TCPAddr).Port)
	return p
}

// With -firefox, these hold the tracker's end to Firefox's.
func TestVisitByADataChannel(t *testing.T) {
	t.Parallel()
	if !newParlour(t, serverIP).onlyByUDP().visit(0, 44).Direct {
		t.Error("it took the socket")
	}
}

func TestVisitByIPv6(t *testing.T) {
	if apart(t) {
		return
	}
	runScript(t, "ip addr add 2001:db8::1/64 dev lan nodad; ip -6 route add default dev lan")
	time.Sleep(3 * time.Second) // Chromium abandons what it is loading when it hears of that
	if !newParlour(t, "2001:db8::1").onlyByUDP().visit(0, 44).Direct {
		t.Error("it took the socket")
	}
}

func TestVisitOutlastsEveryBrowsersWaitForConsent(t *testing.T) {
	t.Parallel()
	newParlour(t, serverIP).onlyByUDP().visit(35*time.Second, 44, transport.MaxSocketMessage)
}

func TestVisitReservesItsTurnOnceAndComesThen(t *testing.T) {
	t.Parallel()
	p := newParlour(t, serverIP).onlyByUDP()
	p.wait = 10 * time.Second
	n := p.visit(0, 44)
	p.mu.Lock()
	defer p.mu.Unlock()
	if !n.Direct || n.Waited <= 0 || n.Waited > 10_000 || p.reserved != 1 {
		t.Errorf("it made %d reservations", p.reserved)
	}
}

func TestVisitTakesAnEarlierTurnForItsOwnStream(t *testing.T) {
	t.Parallel()
	p := newParlour(t, serverIP).onlyByUDP()
	p.wait = 10 * time.Minute
	p.reception.Host(2, []byte("another"), new(transport.SignalServer))
	if n := p.visit(0, 44); !n.Direct || n.Waited > 1000 {
		t.Error("it did not")
	}
}

func TestVisitFallsBackOnTheSocket(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(*parlour){
		"no UDP":                       func(p *parlour) { p.port = netip.AddrPortFrom(p.port.Addr(), 1999) },
		"another stream's certificate": func(p *parlour) { p.fingerprint[0]++ },
		"a false certificate":          func(p *parlour) { p.fingerprint[31]++ },
	} {
		t.Run(name, func(t *testing.T) {
			p := newParlour(t, serverIP)
			spoil(p)
			if p.visit(0, 44).Direct {
				t.Error("it took the data channel")
			}
		})
	}
}
