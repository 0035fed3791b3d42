// Package viewer runs one peer on a real network. It is all that the native
// viewer and the browser's have in common, so it must stay small as WebAssembly.
package viewer

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer"
	"layermesh/internal/core/peer/clock"
	"layermesh/internal/core/servers"
	"layermesh/internal/core/stream"
	"layermesh/internal/network/fallback"
	"layermesh/internal/network/node"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/network/ticket"
	"layermesh/internal/network/transport"
)

// Viewer is a running peer. Its methods may be called from any goroutine, but
// not by its player.
type Viewer struct {
	loop     *node.Loop
	endpoint *transport.Endpoint
	limiter  *node.Limiter
	peer     *peer.Peer
	fallback *fallback.Fallback // nil if the caller has given a shim of its own
	site     *transport.Site
	courier  *courier
	aloof    bool     // it asks no relay or CDN
	origins  []string // see [Viewer.PullFrom]
	link     streamlink.Link
	hls      atomic.Value   // a string, which is still asked for after Leave
	hlsFrom  []string       // the servers of which that was drawn
	tickets  *ticket.Holder // nil if the broadcast is open to all
}

// Join starts watching. It fills in what cfg says about the stream and the
// viewer's address, and holds its frames to cfg.Upload. Only the stack can limit what it adds to them.
// The link is the way in: the viewer goes on to the servers in the signed list.
func Join(stack transport.Stack, link streamlink.Link, cfg peer.Config, player peer.Player) *Viewer {
	return JoinThrough(stack, link, cfg, player, toRelays)
}

// JoinAsLinked is Join for a check of the link's own servers. It never goes on to any other.
func JoinAsLinked(stack transport.Stack, link streamlink.Link, cfg peer.Config, player peer.Player) *Viewer {
	return (&Viewer{loop: node.NewLoop(), aloof: true}).join(stack, link, cfg, player, toRelays)
}

func toRelays(now mesh.Time, site *transport.Site, e *transport.Endpoint) Shim {
	relays, _ := site.Slots(servers.Relay)
	return fallback.New(now, e, relays, node.Rand())
}

// Shim stands between a peer and its endpoint.
type Shim interface {
	mesh.Network
	// Wrap returns the machine that the endpoint is to call in place of the peer.
	Wrap(peer mesh.Machine) mesh.Machine
}

// JoinThrough is Join with a shim of the caller's, which is made on the loop.
func JoinThrough(stack transport.Stack, link streamlink.Link, cfg peer.Config, player peer.Player,
	newShim func(mesh.Time, *transport.Site, *transport.Endpoint) Shim) *Viewer {
	v, told := &Viewer{loop: node.NewLoop()}, cfg.Posted
	cfg.Posted = func(b stream.Bulletin) {
		if v.posted(b); told != nil {
			told(b)
		}
	}
	return v.join(stack, link, cfg, player, newShim)
}

func (v *Viewer) join(stack transport.Stack, link streamlink.Link, cfg peer.Config, player peer.Player,
	newShim func(mesh.Time, *transport.Site, *transport.Endpoint) Shim) *Viewer {
	v.link, v.hlsFrom = link, hlsServers(link.Servers())
	v.hls.Store(link.HLS())
	v.loop.Do(func(now mesh.Time) {
		v.site = transport.NewSite(v.loop, link)
		v.endpoint = v.site.Endpoint(stack, transport.Anonymous())
		shim := newShim(now, v.site, v.endpoint)
		v.fallback, _ = shim.(*fallback.Fallback)
		v.limiter = v.loop.Limit(shim, cfg.Upload)
		cfg.Stream, cfg.Trackers, cfg.Self = link.Stream, len(link.Trackers), v.endpoint.Addr()
		cfg.Slept, cfg.Clock = node.Slept, cmp.Or(cfg.Clock, new(clock.Clock))
		v.endpoint.Clock = cfg.Clock
		v.courier = newCourier(v, stack)
		cfg.HTTPS = v.courier
		v.peer = peer.New(now, cfg, v.limiter, player, node.Rand())
		v.aloof = v.aloof || v.fallback == nil
		v.courier.follow(now)
		v.endpoint.Serve(shim.Wrap(v.peer))
	})
	return v
}

// PullFrom gives a relay's own peer the addresses at which the origin's members serve it objects.
func (v *Viewer) PullFrom(origins []string) {
	v.loop.Do(func(now mesh.Time) {
		if !slices.Equal(origins, v.origins) {
			v.origins = origins
			v.courier.follow(now)
		}
	})
}

// Do runs f on the viewer's loop.
func (v *Viewer) Do(f func(now mesh.Time)) { v.loop.Do(f) }

// Stats returns a summary of the peer. A relay counts as a peer, whatever the peer takes it for.
func (v *Viewer) Stats() (s peer.Stats) {
	v.loop.Do(func(mesh.Time) {
		s = v.peer.Stats()
		relayed := min(v.relayStatus().Bytes, s.FromOrigin)
		s.FromOrigin, s.FromPeers = s.FromOrigin-relayed, s.FromPeers+relayed
	})
	return s
}

// Relay returns the address of the relay that is serving the viewer over a WebSocket, or "",
// and the bytes of blocks that have ever come that way.
func (v *Viewer) Relay() (address string, bytes int64) {
	v.loop.Do(func(mesh.Time) {
		s := v.relayStatus()
		if bytes = s.Bytes; s.State == fallback.Served {
			address = v.site.Address(v.fallback.Relay())
		}
	})
	return address, bytes
}

func (v *Viewer) relayStatus() fallback.Status {
	if v.fallback == nil {
		return fallback.Status{}
	}
	return v.fallback.Status()
}

// Diagnosis says what, if anything, is keeping the viewer from the mesh.
func (v *Viewer) Diagnosis() (h transport.Diagnosis) {
	v.loop.Do(func(mesh.Time) {
		switch s := v.relayStatus(); {
		case s.State == fallback.Served:
		case s.Full && s.State != fallback.Unneeded:
			h = transport.RelaysFull
		default:
			h = v.endpoint.Diagnosis()
		}
	})
	return h
}

// SetUpload replaces [peer.Config.Upload].
func (v *Viewer) SetUpload(limit float64) {
	v.loop.Do(func(now mesh.Time) {
		v.limiter.SetRate(now, limit)
		v.peer.SetUpload(now, limit)
	})
}

// SetLead replaces [peer.Config.Lead].
func (v *Viewer) SetLead(lead time.Duration) {
	v.loop.Do(func(mesh.Time) { v.peer.SetLead(lead) })
}

// Falter calls [peer.Peer.Falter].
func (v *Viewer) Falter(faltering bool) {
	v.loop.Do(func(mesh.Time) { v.peer.Falter(faltering) })
}

// Leave says goodbye. Once it returns, the player is not called again.
func (v *Viewer) Leave() {
	v.loop.Do(func(now mesh.Time) {
		v.peer.Leave(now)
		v.endpoint.Close()
		for r := range v.courier.open {
			v.courier.Cancel(r)
		}
	})
	v.loop.Stop()
}
