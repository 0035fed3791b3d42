package emulate

// The lone trackers. Their addresses follow those of the members' own.

import (
	"fmt"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/servers"
	"layermesh/internal/core/tracker"
	"layermesh/internal/lab/link"
	"layermesh/internal/network/transport"
	"layermesh/internal/programs/replica/lone"
)

const (
	// A member's socket to a lone tracker takes callTrips to open, and it pings every pingEvery.
	callTrips = 4
	pingEvery = time.Second
)

// loneTrackers returns their entries in the list of servers.
func (s *Env) loneTrackers() (all []servers.Server) {
	for i := range s.Plan.Trackers.Count {
		all = append(all, servers.Server{Slot: mesh.Tracker(s.Plan.Members() + i), Role: servers.Tracker, Address: fmt.Sprintf("https://tracker%d.example.org", i)})
	}
	return all
}

// startTracker returns the link of a lone tracker that is running.
func (s *Env) startTracker(now mesh.Time, addr mesh.Addr, carrier link.Carrier) *link.Link {
	upload := s.Plan.TrackerUpload()
	l := s.newLink(now, link.Config{Self: addr, Upload: upload, Spare: upload, Carrier: carrier})
	l.AttachLone(now, lone.New(l.Clock(now), tracker.Config{Stream: s.Stream, Upload: upload, Crowded: l.Crowded, PlaceOf: s.placeOf()}, l.TrackerNetwork(), s.rng(addr)))
	return l
}

// callTrackers opens the member's sockets to them, and keeps pinging for as long as the process lasts.
func (p *process) callTrackers() {
	var again func(mesh.Time)
	again = func(mesh.Time) {
		p.news = append(p.news, func(clock mesh.Time) {
			if p.called == nil {
				for _, t := range p.env.loneTrackers() {
					p.called = append(p.called, t.Slot)
					p.core.Connected(clock, t.Slot)
				}
			}
			p.pingTrackers()
		})
		p.at(p.now+pingEvery, func() { p.call(again) })
	}
	if p.env.Plan.Trackers.Count > 0 {
		p.at(p.now+callTrips*p.env.Plan.OriginRTT, func() { p.call(again) })
	}
}

func (p *process) pingTrackers() {
	for _, to := range p.called {
		p.link.Ping(to, transport.Ping{Newest: p.newest, Jumped: p.jumped, Clock: p.clockName()})
	}
}

// TrackerUsage returns what the lone trackers' links have been charged for.
func (b *Broadcaster) TrackerUsage() (all link.Usage) {
	for _, l := range b.trackers {
		all.Add(l.Usage(b.now))
	}
	return all
}
