package transport

import (
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/servers"
	"layermesh/internal/core/stream"
	"layermesh/internal/network/node"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/network/ticket"
)

// sweepEvery is how often deadlines are checked. None of them needs to be exact.
const sweepEvery = 250 * time.Millisecond

// Site is the nodes of one stream that live in one process: a viewer, say, or
// the origin and its tracker. They reach each other without the network.
type Site struct {
	// Summon, if set, is called with an address that a signal is for or must
	// pass through, when no other way to it is known. It may add an endpoint
	// with that address to the site.
	Summon func(addr mesh.Addr)

	loop    *node.Loop
	link    streamlink.Link
	list    servers.List // the link's, until one is posted
	posted  *stream.Bulletin
	servers []server
	rule    ticket.Rule
	clock   originClock
	parties map[mesh.Addr]party
	calls   []call
	swept   mesh.Time
}

// party is an endpoint or a signalling server.
type party interface {
	// relay passes a signal on, or tells its sender that it cannot.
	relay(now mesh.Time, from, to mesh.Addr, s signal)
	sweep(now mesh.Time)
	// follow takes in that the site has a new list of servers.
	follow(now mesh.Time)
}

// call is news for a machine, which must wait until it is not itself calling.
type call struct {
	to, about mesh.Addr
	do        func(now mesh.Time)
}

// NewSite returns a site with nobody in it.
func NewSite(loop *node.Loop, link streamlink.Link) *Site {
	s := &Site{loop: loop, link: link, list: link.Servers(), servers: callable(link.Servers()), rule: ticket.RuleOf(link), parties: map[mesh.Addr]party{}}
	loop.Add(s)
	return s
}

// Wake implements [node.Waker].
func (s *Site) Wake(now mesh.Time) {
	if now >= s.swept+sweepEvery {
		s.swept = now
		for _, p := range s.parties {
			p.sweep(now)
		}
	}
	s.flush(now)
}

// NextWake implements [node.Waker].
func (s *Site) NextWake() mesh.Time {
	if len(s.calls) > 0 {
		return 0
	}
	return s.swept + sweepEvery
}

func (s *Site) later(to, about mesh.Addr, do func(now mesh.Time)) {
	s.calls = append(s.calls, call{to, about, do})
}

func (s *Site) flush(now mesh.Time) {
	for len(s.calls) > 0 {
		c := s.calls[0]
		s.calls = s.calls[1:]
		if s.parties[c.to] != nil {
			c.do(now)
		}
	}
}

// retract drops news that a machine no longer expects.
func (s *Site) retract(to, about mesh.Addr) {
	s.calls = slices.DeleteFunc(s.calls, func(c call) bool { return c.to == to && c.about == about })
}

// find returns the party at an address, or nil.
func (s *Site) find(addr mesh.Addr) party {
	if s.parties[addr] == nil && s.Summon != nil && addr != 0 && !IsAnonymous(addr) {
		s.Summon(addr)
	}
	return s.parties[addr]
}

// deliver hands a signal to an endpoint of this site, if that is who it is for.
func (s *Site) deliver(now mesh.Time, via, from, to mesh.Addr, sig signal) bool {
	e, ok := s.find(to).(*Endpoint)
	if ok = ok && !(e.withdrawn && sig.kind == sigOffer); ok {
		e.signalled(now, via, from, sig)
	}
	return ok
}

// forward does a relay's work, given its way to hand a signal to an address.
// One signal in makes one signal out, and never a longer one.
func forward(from, to mesh.Addr, s signal, hand func(from, to mesh.Addr, s signal) bool) {
	if from != to && !hand(from, to, s) && s.kind == sigOffer {
		hand(to, from, signal{kind: sigUnreachable, session: s.session})
	}
}

// events returns a pipe's events, each moved onto the loop.
func (s *Site) events(opened func(), message func(mesh.Time, Lane, []byte), closed func(mesh.Time)) Events {
	return Events{
		Opened: func() { s.loop.Do(func(mesh.Time) { opened() }) },
		Closed: func() { s.loop.Do(closed) },
		Message: func(lane Lane, msg []byte) {
			if msg := plain(msg); len(msg) > 0 {
				s.loop.Do(func(now mesh.Time) {
					s.flush(now) // older news first
					message(now, lane, msg)
					s.flush(now)
				})
			}
		},
	}
}
