package link

// This follows knock.go in packages transport and rtc, so it is what a native viewer does. A browser only pings.

import (
	"layermesh/internal/core/mesh"
	"layermesh/internal/network/transport"
)

// probeBytes is what a bare call costs each end, with its closing.
const probeBytes = 120

// probes are the bare calls that have been made in one wait for a tracker.
type probes struct {
	wait        mesh.Time // when that began
	first, next mesh.Addr // by number
	taken       bool
}

func (w *webrtc) knock(now mesh.Time) {
	w.knockAt = mesh.Never
	origin := w.conns[mesh.Origin]
	if origin == nil || origin.awaits != answer {
		return
	}
	w.knockAt = now + transport.KnockEvery
	for _, c := range w.clients {
		if c.pingIfQuiet(transport.KnockPing); c.awaited() && now > c.asked && c.addr == origin.via {
			c.probe()
		}
	}
}

func (c *trackerClient) awaited() bool { return c.state == socketOpening || c.state == socketPinged }

func (c *trackerClient) probe() {
	p := &c.probes
	if p.wait != c.asked {
		*p = probes{wait: c.asked, first: p.next, next: p.next}
	}
	if !p.taken {
		c.sctp.bare(c.link.self, c.addr, probe, p.next)
		p.next++
	}
}

func (c *trackerClient) probed(number mesh.Addr) {
	p := &c.probes
	if p.taken || p.wait != c.asked || number < p.first {
		return
	}
	if p.taken = true; number > p.first && c.awaited() {
		c.close()
	}
}

// bare sends a signal outside any association.
func (s *sctp) bare(from, to mesh.Addr, kind Signal, named mesh.Addr) {
	o := signalling(from, to, kind, named)
	o.left = probeBytes - socketHeaders
	s.post(new(association), &o)
}
