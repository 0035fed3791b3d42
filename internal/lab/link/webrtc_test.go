package link

import (
	"strings"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
)

const (
	cat, crowd = bob + 1, bob + 2
	tracker    = mesh.FirstTracker
	fast       = 1e9
	// On the WebRTC wire a full packet is rtcPacket, and takes 10 ms at rtcSlow.
	rtcPacket = 1253
	rtcSlow   = 100 * rtcPacket
)

// testMesh is an origin, its tracker and some viewers, on the WebRTC wire.
type testMesh struct {
	*pair
	apart [2]mesh.Addr // cannot reach each other
}

func (w *testMesh) Route(now mesh.Time, from, to mesh.Addr) (time.Duration, bool) {
	return oneWay, !w.cut && w.apart != [2]mesh.Addr{from, to} && w.apart != [2]mesh.Addr{to, from}
}

// echoTracker answers every frame with 100 bytes.
type echoTracker struct {
	eventLog
	net mesh.Network
}

func (r echoTracker) Receive(_ mesh.Time, from mesh.Addr, _ mesh.Frame) {
	r.net.Send(from, control(100))
}

func newTestMesh(origin, viewers Config) *testMesh {
	w := &testMesh{pair: &pair{links: map[mesh.Addr]*Link{}}}
	w.add(mesh.Origin, "origin", origin)
	w.restart()
	for i, name := range []string{"ann", "bob", "cat"} {
		w.add(ann+mesh.Addr(i), name, viewers)
	}
	return w
}

func (w *testMesh) add(a mesh.Addr, name string, cfg Config) {
	cfg.Self, cfg.World, cfg.Carrier, cfg.WebRTC = a, w, w, true
	w.links[a] = New(w.now, cfg)
	w.links[a].Attach(w.now, eventLog{w.pair, name}, nil)
}

func (w *testMesh) restart() {
	l := w.links[mesh.Origin]
	l.Detach(w.now)
	l.Attach(w.now, eventLog{w.pair, "origin"}, echoTracker{eventLog{w.pair, "tracker"}, l.TrackerNetwork()})
}

func (w *testMesh) hello(viewers ...mesh.Addr) {
	for _, a := range viewers {
		w.do(a, func(l *Link) { l.Send(tracker, control(wire.HelloLen)) })
	}
}

func (w *testMesh) dial(from, to, via mesh.Addr) { w.do(from, func(l *Link) { l.Dial(to, via) }) }

// introduced returns a testMesh at one second, in which ann, bob and cat have sockets.
func introduced(viewers Config) *testMesh {
	w := newTestMesh(Config{Upload: fast}, viewers)
	w.hello(ann, bob, cat)
	w.run(time.Second)
	w.diary = nil
	return w
}

// linked returns a testMesh at two seconds, in which bob has connections with ann and cat.
func linked(viewers Config) *testMesh {
	w := introduced(viewers)
	w.dial(ann, bob, tracker)
	w.dial(cat, bob, tracker)
	w.run(500 * ms)
	for _, a := range []mesh.Addr{ann, cat} { // or they would end as strangers
		w.do(a, func(l *Link) { l.Send(bob, control(1)) })
		w.do(bob, func(l *Link) { l.Send(a, control(1)) })
	}
	w.run(500 * ms)
	w.diary = nil
	return w
}

// tab returns a function that says what a node has since spent on some uses, or on all.
func (w *testMesh) tab(a mesh.Addr) func(...Use) int64 {
	before := w.links[a].Usage(w.now)
	return func(uses ...Use) (bytes int64) {
		u := w.links[a].Usage(w.now)
		for _, use := range uses {
			bytes += u.Bytes[use] - before.Bytes[use]
		}
		if len(uses) == 0 {
			return u.Sent() - before.Sent()
		}
		return bytes
	}
}

func (w *testMesh) count(words string) int { return strings.Count(strings.Join(w.diary, ";"), words) }

func slice(bytes int) mesh.Frame {
	f := block(bytes/mesh.PacketPayload + 1)
	f.Body = f.Body[:bytes-len(f.Head)]
	return f
}
