package main

// A crowd's browsers have no video, and a real viewer that arrives among them is introduced only to them.
// So one real peer stands by. When a real viewer calls one of the crowd, that peer takes the call in its name.

import (
	"crypto/ed25519"
	"sync"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer"
	"layermesh/internal/core/peer/clock"
	"layermesh/internal/core/peer/status"
	"layermesh/internal/core/servers"
	"layermesh/internal/core/wire"
	"layermesh/internal/network/node"
	"layermesh/internal/network/rtc"
	"layermesh/internal/network/transport"
)

// understudy is that peer's network and player.
type understudy struct {
	*run
	clock   *clock.Clock
	loop    *node.Loop
	playing func()

	// These belong to the loop.
	own   *transport.Endpoint
	peer  *peer.Peer
	roles map[mesh.Addr]*role // by the viewer for whom each is played
}

// newUnderstudy returns once it has a picture.
func newUnderstudy(r *run) *understudy {
	link, ready := r.link, make(chan struct{})
	u := &understudy{run: r, clock: new(clock.Clock), loop: node.NewLoop(), playing: sync.OnceFunc(func() { close(ready) }), roles: map[mesh.Addr]*role{}}
	stack := must(rtc.Listen(rtc.Config{Listen: "127.0.0.1:0"}))
	u.loop.Do(func(now mesh.Time) {
		u.own = u.endpoint(now, stack, transport.Anonymous())
		cfg := peer.Config{Stream: link.Stream, Trackers: len(link.Trackers), Self: u.own.Addr(), Slept: node.Slept, Clock: u.clock, Verifier: link.Stream}
		u.peer = peer.New(now, cfg, u, u, node.Rand())
		u.own.Serve(u.peer)
	})
	<-ready
	return u
}

// endpoint returns one that has a ticket, if it needs one.
func (u *understudy) endpoint(now mesh.Time, stack transport.Stack, id transport.Identity) *transport.Endpoint {
	e := transport.NewSite(u.loop, u.link).Endpoint(stack, id)
	e.Clock = u.clock
	e.Present(now, u.ticketFor(e.Key()))
	return e
}

func (u *understudy) Play(_ mesh.Time, p peer.Play) {
	if p.Layers > 0 {
		u.playing()
	}
}

func (*understudy) Status(mesh.Time, status.Reason) {}

func (u *understudy) endpointFor(addr mesh.Addr) *transport.Endpoint {
	if r := u.roles[addr]; r != nil {
		return r.endpoint
	}
	return u.own
}

func (u *understudy) Dial(to, via mesh.Addr)          { u.endpointFor(to).Dial(to, via) }
func (u *understudy) Send(to mesh.Addr, f mesh.Frame) { u.endpointFor(to).Send(to, f) }
func (u *understudy) Hangup(to mesh.Addr)             { u.endpointFor(to).Hangup(to) }

// answer takes a real Offer that has come down a browser's line. A viewer that the peer knows already gets none.
func (u *understudy) answer(key ed25519.PrivateKey, ip string, tracker mesh.Addr, line transport.Pipe, offer []byte) {
	var r *role
	caller, fresh := mesh.Addr(be.Uint64(offer[1:])), false
	u.loop.Do(func(now mesh.Time) {
		r = u.roles[caller]
		if fresh = r == nil && caller != u.own.Addr() && u.own.SourceOf(caller) == 0; fresh {
			r = &role{Stack: must(rtc.Listen(rtc.Config{Listen: ip + ":0"})), line: line}
			r.endpoint = u.endpoint(now, r, transport.Resumed(key.Seed()))
			r.endpoint.Serve(cast{u.peer})
			r.endpoint.Send(tracker, mesh.Frame{Head: []byte{byte(wire.KindHello)}}) // which opens its line
			u.roles[caller] = r
		}
	})
	if fresh {
		r.events.Message(transport.Control, append([]byte{msgChallenge, wire.Version}, make([]byte, 16)...))
	}
	if r != nil && r.line == line {
		r.events.Message(transport.Control, offer)
	}
}

// role is the stack of an endpoint that has a browser's name. Its line to the tracker is the browser's, for signals only.
type role struct {
	*rtc.Stack
	line     transport.Pipe
	endpoint *transport.Endpoint
	events   transport.Events
}

func (r *role) Socket(_ string, ev transport.Events) transport.Pipe {
	if r.events.Message == nil {
		r.events = ev
	}
	return signals{r.line}
}

func (r *role) Call(url string, _ servers.Direct, ev transport.Events) transport.Pipe {
	return r.Socket(url, ev)
}

type signals struct{ transport.Pipe }

func (s signals) Send(lane transport.Lane, msg []byte) {
	if msg[0] == msgRelay {
		s.Pipe.Send(lane, msg)
	}
}

func (signals) Close() {}

// cast is the peer, as a role's machine. It is woken for its own endpoint, and has its own line to the tracker.
type cast struct{ *peer.Peer }

func (cast) NextWake() mesh.Time { return mesh.Never }

func (c cast) Closed(now mesh.Time, addr mesh.Addr) {
	if !addr.IsTracker() {
		c.Peer.Closed(now, addr)
	}
}
