// Package viewer runs one peer on a real network. It is all that the native
// viewer and the browser's have in common, so it must stay small as WebAssembly.
package viewer

import (
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer"
	"layermesh/internal/network/node"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/network/transport"
)

// Viewer is a running peer. Its methods may be called from any goroutine, but
// not by its player.
type Viewer struct {
	loop     *node.Loop
	endpoint *transport.Endpoint
	limiter  *node.Limiter
	peer     *peer.Peer
}

// Join starts watching. It fills in what cfg says about the stream and the
// viewer's address, and makes cfg.Upload a hard limit.
func Join(stack transport.Stack, link streamlink.Link, cfg peer.Config, player peer.Player) *Viewer {
	v := &Viewer{loop: node.NewLoop()}
	v.loop.Do(func(now mesh.Time) {
		site := transport.NewSite(v.loop, link)
		v.endpoint = site.Endpoint(stack, transport.Anonymous())
		v.limiter = v.loop.Limit(v.endpoint, cfg.Upload)
		site.Spent = v.limiter.Spent
		cfg.Stream, cfg.Trackers, cfg.Self = link.Stream, len(link.Trackers), v.endpoint.Addr()
		v.peer = peer.New(now, cfg, v.limiter, player, node.Rand())
		v.endpoint.Serve(v.peer)
	})
	return v
}

// Stats returns a summary of the peer.
func (v *Viewer) Stats() (s peer.Stats) {
	v.loop.Do(func(mesh.Time) { s = v.peer.Stats() })
	return s
}

// Diagnosis says what, if anything, is keeping the viewer from the mesh.
func (v *Viewer) Diagnosis() (h transport.Diagnosis) {
	v.loop.Do(func(mesh.Time) { h = v.endpoint.Diagnosis() })
	return h
}

// SetUpload replaces [peer.Config.Upload].
func (v *Viewer) SetUpload(limit float64) {
	v.loop.Do(func(now mesh.Time) {
		v.limiter.SetRate(now, limit)
		v.peer.SetUpload(now, limit)
	})
}

// Leave says goodbye. Once it returns, the player is not called again.
func (v *Viewer) Leave() {
	v.loop.Do(func(now mesh.Time) {
		v.peer.Leave(now)
		v.endpoint.Close()
	})
	v.loop.Stop()
}
