package relay

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer"
	"layermesh/internal/core/peer/status"
	"layermesh/internal/lab/memnet"
	"layermesh/internal/network/host"
	"layermesh/internal/network/httpd"
	"layermesh/internal/network/rtc"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/network/transport"
	"layermesh/internal/network/viewer"
	"layermesh/internal/programs/origin"
	"layermesh/internal/programs/origin/settings"
)

var quiet = slog.New(slog.DiscardHandler)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// await allows far more than anything should take.
func await(t testing.TB, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting for", what)
		}
	}
}

// broadcast starts an origin with a base of 100 kbps.
func broadcast(t *testing.T) streamlink.Link {
	c := settings.Default()
	c.Data, c.Listen, c.Admin, c.Synthetic, c.LayersKbps = t.TempDir(), "127.0.0.1:0", "127.0.0.1:0", true, []int{100, 200}
	o := must(origin.Start(t.Context(), c, origin.Options{Log: quiet}))
	t.Cleanup(func() { o.Wait() })
	return o.Link()
}

type running struct {
	*Relay
	address string
	kill    func()
}

// start starts a relay, adds it to the link, and waits until it has the stream.
func start(t testing.TB, link *streamlink.Link, mbps float64) running {
	r := must(Start(Config{Link: *link, Upload: mbps * mesh.Mbps, Network: rtc.Config{Listen: "127.0.0.1:0"}}, quiet))
	gate := httpd.NewGate(must(host.Listen("127.0.0.1:0")), r.Limits(), quiet)
	go httpd.Serve(context.Background(), gate, r, quiet)
	run := running{r, "http://" + gate.Addr().String(), sync.OnceFunc(func() { gate.Close(); r.Close() })}
	t.Cleanup(run.kill)
	link.Relays = append(link.Relays, run.address)
	await(t, "a relay to have the stream", func() bool { h := r.Health(); return h.OK && h.Places < placesPerCore })
	return run
}

// firewalled is a viewer whose WebRTC gets nowhere, while it is blocked.
type firewalled struct {
	*rtc.Stack
	viewer  *viewer.Viewer
	blocked atomic.Bool

	mu     sync.Mutex
	layers []int
	late   int // skips of a base that was in hand, because this process stood still
}

func join(t testing.TB, link streamlink.Link) *firewalled {
	f := &firewalled{Stack: must(rtc.Listen(rtc.Config{Listen: "127.0.0.1:0"}))}
	f.blocked.Store(true)
	f.viewer = viewer.Join(f, link, peer.Config{}, f)
	t.Cleanup(func() { f.viewer.Leave(); f.Close() })
	return f
}

func (f *firewalled) Connect(offer *transport.Description, ev transport.Events) transport.Conn {
	if f.blocked.Load() {
		ev.Described = func(transport.Description, bool) {}
	}
	return f.Stack.Connect(offer, ev)
}

func (f *firewalled) Status(mesh.Time, status.Reason) {}

func (f *firewalled) Play(_ mesh.Time, p peer.Play) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.layers = append(f.layers, p.Layers)
	if p.Layers == 0 && p.Segment.Manifest != nil && !slices.ContainsFunc(p.Segment.Layer(0), func(b []byte) bool { return b == nil }) {
		f.late++
	}
}

func (f *firewalled) played() []int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Clone(f.layers)
}

func (f *firewalled) relay() string {
	address, _ := f.viewer.Relay()
	return address
}

// watch waits for so many more segments, and fails if any has ever been skipped.
func (f *firewalled) watch(t *testing.T, segments int) {
	t.Helper()
	until := len(f.played()) + segments
	await(t, "segments", func() bool { return len(f.played()) >= until })
	if slices.Contains(f.played(), 0) {
		f.mu.Lock()
		defer f.mu.Unlock()
		t.Fatalf("a segment was skipped: %v; %d had come in time", f.layers, f.late)
	}
}

func TestAViewerWithoutWebRTCOutlivesItsRelay(t *testing.T) {
	memnet.Test(t, testAViewerWithoutWebRTCOutlivesItsRelay)
}

func testAViewerWithoutWebRTCOutlivesItsRelay(t *testing.T) {
	link := broadcast(t)
	a, b := start(t, &link, 20), start(t, &link, 20)
	v := join(t, link)
	await(t, "every layer", func() bool { return slices.Contains(v.played(), 2) })
	if v.relay() == b.address {
		a, b = b, a
	}
	a.kill()
	v.watch(t, 10) // more than it can have had in hand
	if s := v.viewer.Stats(); v.relay() != b.address || s.FromOrigin != 0 {
		t.Errorf("it is at %q, with %+v", v.relay(), s)
	}
}

func TestARelayIsWellInAPause(t *testing.T) {
	memnet.Test(t, testARelayIsWellInAPause)
}

func testARelayIsWellInAPause(t *testing.T) {
	c := settings.Default()
	c.Data, c.Listen, c.Admin, c.LayersKbps = t.TempDir(), "127.0.0.1:0", "127.0.0.1:0", []int{100, 200}
	o := must(origin.Start(t.Context(), c, origin.Options{Log: quiet}))
	t.Cleanup(func() { o.Wait() })
	link := o.Link()
	r := must(Start(Config{Link: link, Upload: mesh.Mbps, Network: rtc.Config{Listen: "127.0.0.1:0"}}, quiet))
	t.Cleanup(r.Close)
	await(t, "the origin's notice", func() bool { return r.Health().OK })
}

// words is a log that can be read while it is written.
type words struct{ latest atomic.Value }

func (w *words) Write(line []byte) (int, error) {
	if strings.Contains(string(line), "WARN") {
		w.latest.Store(string(line))
	}
	return len(line), nil
}

func TestARelayLogsThatItsTrackerIsOfAnotherRelease(t *testing.T) {
	memnet.Test(t, testARelayLogsThatItsTrackerIsOfAnotherRelease)
}

func testARelayLogsThatItsTrackerIsOfAnotherRelease(t *testing.T) {
	link := broadcast(t)
	old := memnet.NewServer(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if ws, err := websocket.Accept(w, r, nil); err == nil {
			defer ws.CloseNow()
			ws.Write(r.Context(), websocket.MessageBinary, append([]byte{0x82}, make([]byte, 17)...)) // a challenge of version 0
			ws.Read(r.Context())
		}
	}))
	t.Cleanup(old.Close)
	link.Trackers = []string{old.URL}
	var log words
	r := must(Start(Config{Link: link, Upload: mesh.Mbps, Network: rtc.Config{Listen: "127.0.0.1:0"}}, slog.New(slog.NewTextHandler(&log, nil))))
	t.Cleanup(r.Close)
	await(t, "the reason", func() bool { return strings.Contains(fmt.Sprint(log.latest.Load()), "older version") })
}

func TestAViewerThatNeedsARelaySaysWhenItsCertificateIsBad(t *testing.T) {
	memnet.Test(t, testAViewerThatNeedsARelaySaysWhenItsCertificateIsBad)
}

func testAViewerThatNeedsARelaySaysWhenItsCertificateIsBad(t *testing.T) {
	link, relay := broadcast(t), &httptest.Server{Listener: memnet.Listen(t), Config: &http.Server{}}
	relay.StartTLS()
	t.Cleanup(relay.Close)
	link.Relays = []string{relay.URL}
	v := join(t, link)
	await(t, "the reason", func() bool { return v.viewer.Diagnosis() == transport.UntrustedRelay })
}

func TestAViewerGoesBackToTheMeshWhenItCan(t *testing.T) {
	memnet.Test(t, testAViewerGoesBackToTheMeshWhenItCan)
}

func testAViewerGoesBackToTheMeshWhenItCan(t *testing.T) {
	link := broadcast(t)
	a, b := start(t, &link, 20), start(t, &link, 20)
	v := join(t, link)
	await(t, "a relay", func() bool { return v.relay() != "" })
	v.blocked.Store(false)
	await(t, "the mesh", func() bool { return v.relay() == "" && a.Health().Children+b.Health().Children == 0 })
	v.watch(t, 10)
}

func TestAFullRelaySendsViewersOnOrQueuesThem(t *testing.T) {
	memnet.Test(t, testAFullRelaySendsViewersOnOrQueuesThem)
}

func testAFullRelaySendsViewersOnOrQueuesThem(t *testing.T) {
	link := broadcast(t)
	a, b := start(t, &link, 0.25), start(t, &link, 0.25) // a place each
	viewers := []*firewalled{join(t, link), join(t, link), join(t, link)}
	waiting := -1
	await(t, "one to be queued", func() bool {
		waiting = slices.IndexFunc(viewers, func(v *firewalled) bool {
			return v.viewer.Stats().State == mesh.Queued && v.viewer.Diagnosis() == transport.RelaysFull
		})
		return waiting >= 0 && a.Health().Children == 1 && b.Health().Children == 1
	})
	stays, goes := viewers[(waiting+1)%3], viewers[(waiting+2)%3]
	goes.watch(t, 2)
	goes.viewer.Leave()
	viewers[waiting].watch(t, 2)
	stays.watch(t, 1)
}
