package viewer

import (
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer"
	"layermesh/internal/network/transport"
)

// HeadStart is what a page did while the viewer's code was downloading.
type HeadStart struct {
	// Seed is that of the key by which [peer.Config.FirstTracker] knows the page, or nil.
	Seed []byte
	// Video is what it fetched and played, if anything.
	Video *peer.HeadStart
}

// Forerunner is a [transport.Stack] that was at work before there was a viewer.
type Forerunner interface {
	HeadStart() HeadStart
}

func headStartOf(stack transport.Stack) HeadStart {
	if f, ok := stack.(Forerunner); ok {
		return f.HeadStart()
	}
	return HeadStart{}
}

func (h HeadStart) identity() transport.Identity {
	if h.Seed == nil {
		return transport.Anonymous()
	}
	return transport.Resumed(h.Seed)
}

func (h HeadStart) giveTo(now mesh.Time, p *peer.Peer) {
	if h.Video != nil {
		p.Sources.TakeOver(now, *h.Video)
	}
}

// Adopt takes over a handshake that the page began through a tracker. See [transport.Endpoint.Adopt].
func (v *Viewer) Adopt(tracker mesh.Addr, token string) {
	v.loop.Do(func(now mesh.Time) {
		if addr := v.endpoint.Adopt(now, tracker, token); addr != 0 {
			v.peer.Sources.Meet(now, tracker, addr)
		}
	})
}
