package viewer

import (
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"net/http"
	"net/netip"
	"testing"
	"time"

	"layermesh/internal/core/door"
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer"
	"layermesh/internal/core/peer/clock"
	"layermesh/internal/core/peer/status"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/tracker"
	"layermesh/internal/lab/memnet"
	"layermesh/internal/network/host"
	"layermesh/internal/network/httpd"
	"layermesh/internal/network/node"
	"layermesh/internal/network/rtc"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/network/transport"
)

type blind struct{}

func (blind) Play(mesh.Time, peer.Play)       {}
func (blind) Status(mesh.Time, status.Reason) {}

func need[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// crowdedTracker starts one whose door has a queue of several seconds. Behind a proxy, no UDP reaches it.
func crowdedTracker(t *testing.T, proxied bool) streamlink.Link {
	quiet, limits := slog.New(slog.DiscardHandler), httpd.Limits{Upload: 50_000, Patience: door.UsualPatience}
	if proxied {
		limits.Proxies = []httpd.Proxy{{Prefix: netip.MustParsePrefix("127.0.0.0/8")}}
	}
	gate := httpd.NewGate(need(host.Listen("127.0.0.1:0")), limits, quiet)
	address := gate.Addr().String()
	if !proxied {
		stack := need(rtc.Listen(rtc.Config{Listen: address, Door: gate}))
		t.Cleanup(func() { stack.Close() })
	}
	key, _, _ := ed25519.GenerateKey(nil)
	link := streamlink.Link{Stream: stream.Identity{Key: key, Name: "final"}, Trackers: []string{"http://" + address}}
	loop, routes := node.NewLoop(), http.NewServeMux()
	loop.Do(func(now mesh.Time) {
		board := transport.NewSite(loop, link).SignalServer(0)
		board.Serve(tracker.New(now, tracker.Config{Stream: link.Stream}, board, node.Rand()))
		routes.Handle(streamlink.TrackerPath, rtc.Handler(board))
	})
	t.Cleanup(loop.Stop)
	routes.HandleFunc("/book", func(_ http.ResponseWriter, r *http.Request) {
		if book := httpd.Postponed(r); book != nil {
			book()
		}
	})
	go httpd.Serve(t.Context(), gate, routes, quiet)
	for range 50 {
		c := need(host.Dial(t.Context(), "tcp", address))
		fmt.Fprint(c, "GET /book HTTP/1.0\r\n\r\n")
		time.Sleep(time.Millisecond)
		gate.Knock(netip.MustParseAddrPort(address).Addr())
		c.Close()
	}
	return link
}

func TestAViewerComesInWhenItWasTold(t *testing.T) {
	for name, proxied := range map[string]bool{"by UDP": false, "on a socket": true} {
		memnet.Run(t, name, func(t *testing.T) { testComesInWhenTold(t, proxied) })
	}
}

func testComesInWhenTold(t *testing.T, proxied bool) {
	link, read := crowdedTracker(t, proxied), new(clock.Clock)
	stack := need(rtc.Listen(rtc.Config{Listen: "127.0.0.1:0"}))
	defer stack.Close()
	v := Join(stack, link, peer.Config{Clock: read}, blind{})
	defer v.Leave()

	time.Sleep(1500 * time.Millisecond)
	s := v.Stats()
	if s.Reason != status.InLine || s.Wait < 3*time.Second || v.Diagnosis() != transport.NoProblem {
		t.Fatalf("it is %v, with %v to wait: %v", s.Reason, s.Wait, v.Diagnosis())
	}
	introduced := func() (known bool) {
		v.Do(func(mesh.Time) { known = read.Known() })
		return known
	}
	time.Sleep(s.Wait - 200*time.Millisecond)
	if sent := v.Stats().SentBytes; sent != s.SentBytes || introduced() {
		t.Errorf("before its turn, it sent %d bytes more", sent-s.SentBytes)
	}
	time.Sleep(time.Second)
	if !introduced() || v.Stats().Reason != status.InLine || v.Stats().Wait != 0 { // it is queued until it has a picture
		t.Errorf("after its turn, it is %v, with %v to wait", v.Stats().Reason, v.Stats().Wait)
	}
}
