package gateway

import (
	"bytes"

	"layermesh/internal/core/mesh"
	"layermesh/internal/lab/link"
	"layermesh/internal/network/rtc"
	"layermesh/internal/network/transport"
)

const (
	// guestUpload, 20 Mbps, makes a real viewer one more on fibre. On loopback it
	// would otherwise find no limit, and carry half of a small swarm by itself.
	guestUpload = 2.5e6
	// maxHeld is more frames than a node sends before it has had an answer.
	maxHeld = 64
)

// realViewer is a real viewer, as emulated nodes see it: the machine behind a link.
type realViewer struct {
	passive
	g     *Gateway
	addr  mesh.Addr
	link  *link.Link
	pairs map[mesh.Addr]*pair // by emulated node
	used  mesh.Time
}

// emulatedNode is an emulated node, as real viewers see it: the machine behind an endpoint.
type emulatedNode struct {
	passive
	g     *Gateway
	stack *rtc.Stack
	*transport.Endpoint
	used mesh.Time
}

// pair is one connection, made of a real half and an emulated one. Whoever is
// dialled learns of it from the first frame, and so does the gateway; it then
// holds frames while it dials the other half.
type pair struct {
	real, emulated half
	used           mesh.Time
}

type half struct {
	open bool
	held []mesh.Frame
}

// send passes on a frame, or holds it until the half is open.
func (h *half) send(net mesh.Network, to mesh.Addr, f mesh.Frame) {
	if h.open {
		net.Send(to, f)
	} else if len(h.held) < maxHeld {
		h.held = append(h.held, mesh.Frame{Head: bytes.Clone(f.Head), Body: f.Body})
	}
}

func (h *half) opened(net mesh.Network, to mesh.Addr) {
	for _, f := range h.held {
		net.Send(to, f)
	}
	*h = half{open: true}
}

// realViewer returns the stand-in for a real viewer who has spoken, or nil.
func (g *Gateway) realViewer(addr mesh.Addr) *realViewer {
	now, v := g.cfg.Now(), g.realViewers[addr]
	if v == nil {
		if len(g.realViewers) >= maxGuests || !transport.IsAnonymous(addr) {
			return nil
		}
		v = &realViewer{g: g, addr: addr, pairs: map[mesh.Addr]*pair{}}
		v.link = link.New(now, link.Config{
			Self: addr, Upload: guestUpload, WebRTC: g.cfg.WebRTC, World: g.cfg.World, Carrier: g.cfg.Carrier,
			Signalled: true, // it dials only whom the real viewer has reached
		})
		v.link.Attach(now, v, nil)
		g.realViewers[addr] = v
	}
	v.used = now
	return v
}

// do runs f, which uses the link from outside a call that the link has made.
func (v *realViewer) do(f func()) { v.link.Do(v.g.cfg.Now(), func(mesh.Time) { f() }) }

// Receive takes a frame from an emulated node to the real viewer.
func (v *realViewer) Receive(now mesh.Time, from mesh.Addr, f mesh.Frame) {
	if from.IsTracker() {
		v.g.tracker.Send(v.addr, f)
		return
	}
	d := v.g.emulatedNode(from)
	if d == nil {
		v.link.Hangup(from)
		return
	}
	p := v.pairs[from]
	if p == nil {
		p = &pair{emulated: half{open: true}}
		d.Dial(v.addr, v.relay())
		v.pairs[from] = p
	}
	p.used = now
	p.real.send(d, v.addr, f)
}

// relay returns a node that can pass a handshake on to the real viewer.
func (v *realViewer) relay() mesh.Addr {
	for with, p := range v.pairs {
		if p.real.open {
			return with
		}
	}
	return mesh.Tracker(0)
}

func (v *realViewer) Connected(_ mesh.Time, to mesh.Addr) {
	if p := v.pairs[to]; p != nil {
		p.emulated.opened(v.link, to)
	}
}

func (v *realViewer) Closed(_ mesh.Time, to mesh.Addr) { v.hangupReal(to) }

func (v *realViewer) hangupReal(with mesh.Addr) {
	delete(v.pairs, with)
	if d := v.g.emulatedNodes[with]; d != nil {
		d.Hangup(v.addr)
	}
}

// part ends both halves of a connection.
func (v *realViewer) part(with mesh.Addr) {
	v.hangupReal(with)
	v.do(func() { v.link.Hangup(with) })
}

// emulatedNode returns the stand-in for an emulated node, or nil if it cannot have one.
func (g *Gateway) emulatedNode(addr mesh.Addr) *emulatedNode {
	d := g.emulatedNodes[addr]
	if d == nil {
		if len(g.emulatedNodes) >= maxDoubles || addr == 0 || addr.IsTracker() {
			return nil
		}
		stack, err := rtc.Listen(g.cfg.RTC)
		if err != nil {
			return nil // out of ports: to the viewer, an unreachable neighbour
		}
		d = &emulatedNode{g: g, stack: stack, Endpoint: g.site.Endpoint(stack, transport.Vouched(g.cfg.Key, addr))}
		d.Serve(d)
		g.emulatedNodes[addr] = d
	}
	d.used = g.cfg.Now()
	return d
}

// Receive takes a frame from a real viewer to the emulated node.
func (d *emulatedNode) Receive(_ mesh.Time, from mesh.Addr, f mesh.Frame) {
	v, self := d.g.realViewer(from), d.Addr()
	if v == nil {
		d.Hangup(from)
		return
	}
	v.do(func() {
		p := v.pairs[self]
		if p == nil {
			p = &pair{real: half{open: true}}
			v.pairs[self] = p
			v.link.Dial(self, 0)
		}
		p.used, d.used = v.used, v.used
		p.emulated.send(v.link, self, f)
	})
}

func (d *emulatedNode) Connected(_ mesh.Time, to mesh.Addr) {
	if v := d.g.realViewers[to]; v != nil && v.pairs[d.Addr()] != nil {
		v.pairs[d.Addr()].real.opened(d, to)
	}
}

func (d *emulatedNode) Closed(_ mesh.Time, to mesh.Addr) {
	if v := d.g.realViewers[to]; v != nil {
		v.part(d.Addr())
	}
}

func (d *emulatedNode) close() {
	delete(d.g.emulatedNodes, d.Addr())
	d.Close()
	d.g.closing.Go(func() { d.stack.Close() }) // it waits for goodbyes, so not on the loop
}
