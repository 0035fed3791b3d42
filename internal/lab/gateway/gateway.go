// Package gateway lets real viewers into an emulated mesh.
//
// Each side is shown a stand-in for the other. To emulated nodes, a real viewer
// is one more link, beside the origin. To a real viewer, each emulated node is a
// WebRTC endpoint of its own, and the tracker is a WebSocket as usual. The
// gateway only passes frames between the two, and reads none of them.
package gateway

import (
	"cmp"
	"crypto/ed25519"
	"net/http"
	"slices"
	"sync"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/lab/link"
	"layermesh/internal/network/node"
	"layermesh/internal/network/rtc"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/network/transport"
)

const (
	// Stand-ins are made on demand, and let go once unused for this long. A
	// live neighbour speaks many times a second.
	idleLimit  = 30 * time.Second
	sweepEvery = 5 * time.Second

	// A stranger can ask for stand-ins, and each emulated node takes a UDP port.
	maxGuests  = 256
	maxDoubles = 2048
)

// Config describes a gateway.
type Config struct {
	Link streamlink.Link // whose only tracker leads to the gateway's Handler
	Key  ed25519.PrivateKey
	RTC  rtc.Config // with port 0, since each emulated node needs its own

	Now     func() mesh.Time // the run's clock
	World   link.World
	Carrier link.Carrier
	WebRTC  bool // the emulated wire
}

// Gateway is an [http.Handler] for the tracker's address.
type Gateway struct {
	http.Handler
	cfg     Config
	loop    *node.Loop
	closing sync.WaitGroup

	// The rest belongs to the loop.
	site          *transport.Site
	tracker       *transport.SignalServer
	realViewers   map[mesh.Addr]*realViewer
	emulatedNodes map[mesh.Addr]*emulatedNode
	pending       []link.Packet // for real viewers, by time
	swept         mesh.Time
}

// Open starts a gateway.
func Open(cfg Config) *Gateway {
	g := &Gateway{cfg: cfg, loop: node.NewLoop(), realViewers: map[mesh.Addr]*realViewer{}, emulatedNodes: map[mesh.Addr]*emulatedNode{}}
	g.loop.Do(func(mesh.Time) {
		g.site = transport.NewSite(g.loop, cfg.Link)
		g.site.Summon = func(a mesh.Addr) { g.emulatedNode(a) }
		g.tracker = g.site.SignalServer(0)
		g.tracker.Serve(trackerStandIn{g: g})
		g.loop.Add(g)
	})
	g.Handler = rtc.Handler(g.tracker)
	return g
}

// Close hangs up on the real viewers.
func (g *Gateway) Close() {
	g.loop.Do(func(mesh.Time) {
		g.tracker.Close()
		for _, d := range g.emulatedNodes {
			d.close()
		}
		clear(g.realViewers)
		g.site.Summon = nil
	})
	g.closing.Wait()
	g.loop.Stop()
}

// Post takes a packet for a real viewer. Any goroutine may call it.
func (g *Gateway) Post(p link.Packet) {
	g.loop.Do(func(mesh.Time) {
		if g.realViewers[p.To] != nil {
			i, _ := slices.BinarySearchFunc(g.pending, p.At+1, func(q link.Packet, at mesh.Time) int { return cmp.Compare(q.At, at) })
			g.pending = slices.Insert(g.pending, i, p)
		}
	})
}

// Wake implements [node.Waker]. The loop's clock is not the run's, so it is ignored.
func (g *Gateway) Wake(mesh.Time) {
	now := g.cfg.Now()
	for ; len(g.pending) > 0 && g.pending[0].At <= now; g.pending = g.pending[1:] {
		if v := g.realViewers[g.pending[0].To]; v != nil {
			v.link.Arrive(now, &g.pending[0])
		}
	}
	for _, v := range g.realViewers {
		v.link.Wake(now)
	}
	if now >= g.swept+sweepEvery {
		g.sweep(now)
	}
}

// NextWake implements [node.Waker].
func (g *Gateway) NextWake() mesh.Time {
	next := g.swept + sweepEvery
	if len(g.pending) > 0 {
		next = min(next, g.pending[0].At)
	}
	for _, v := range g.realViewers {
		next = min(next, v.link.NextWake())
	}
	if wait := next - g.cfg.Now(); wait > 0 {
		return node.Now() + wait
	}
	return 0
}

func (g *Gateway) sweep(now mesh.Time) {
	g.swept = now
	for addr, v := range g.realViewers {
		for with, p := range v.pairs {
			if now > p.used+idleLimit {
				v.part(with)
			}
		}
		if len(v.pairs) == 0 && now > v.used+idleLimit {
			delete(g.realViewers, addr)
		}
	}
	for _, d := range g.emulatedNodes {
		if now > d.used+idleLimit {
			d.close()
		}
	}
}

// passive is the part of a machine that a stand-in has no use for.
type passive struct{}

func (passive) Connected(mesh.Time, mesh.Addr) {}
func (passive) Closed(mesh.Time, mesh.Addr)    {}
func (passive) Wake(mesh.Time)                 {}
func (passive) NextWake() mesh.Time            { return mesh.Never }

// trackerStandIn is the tracker, as real viewers see it.
type trackerStandIn struct {
	passive
	g *Gateway
}

func (r trackerStandIn) Receive(_ mesh.Time, from mesh.Addr, f mesh.Frame) {
	if v := r.g.realViewer(from); v != nil {
		v.do(func() { v.link.Send(mesh.Tracker(0), f) })
	}
}
