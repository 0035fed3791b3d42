package tracker

// A tracker labels each viewer by its site and its provider, and brings the viewers of a site together.
//
// A visitor hangs up within seconds, long before the next comes from its office. So once a site has shown two viewers, one of
// them is asked to stay, as its host. Hosts, and the handshakes with them, each have a fixed part of the upload, whatever the audience.

import (
	"math/rand/v2"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
)

const (
	// mostSites bounds those that are remembered.
	mostSites = 1 << 18
	// A host takes hostBytes a second to keep, with a return every hostAway. There are from leastHosts to mostHosts.
	hostBytes, hostAway   = 600, time.Minute
	leastHosts, mostHosts = 20, 500
	// Handshakes with hosts may take meetingShare of the upload, and save up meetingBurst of that. A host is sent one every meetingGap, with the same burst.
	meetingShare = 0.02
	meetingBurst = 10 * time.Second
	meetingGap   = 125 * time.Millisecond
	// While half of that is saved, a newcomer to a site that has mates is asked back within recallAfter, in case it has not met them.
	recallAfter = 15 * time.Second
	// A site takes the seat of one that has had under a seatMargin'th of its arrivals.
	seatMargin = 2
	// One whose host still has no mate after vainMeetings, and vainAfter the first, is a carrier's NAT or the like. It is left alone for vainFor.
	vainMeetings = 8
	vainAfter    = 15 * time.Second
	vainFor      = 10 * time.Minute
)

// site is what is known of one.
type site struct {
	host     mesh.Addr   // or 0
	leaves   mesh.Time   // when that hangs up, or Never
	circle   wire.Circle // as it last said
	arrivals int32
	meetings int32     // since its host last had a mate
	since    mesh.Time // the first of those
	busy     mesh.Time // until when its host has had its part of them
	vain     mesh.Time // until when
}

// sites holds those that visitors have come from.
type sites struct {
	rng      *rand.Rand
	all      indexMap[uint64, site]
	seated   indexMap[uint64, uint64] // those whose hosts are asked to stay
	hosts    map[mesh.Addr]uint64
	seats    int
	meetings tokenBucket
}

func newSites(now mesh.Time, upload float64, rng *rand.Rand) sites {
	rate := float64(mostHosts)
	if upload > 0 {
		rate = meetingShare * upload / contactBytes
	}
	burst := rate * meetingBurst.Seconds()
	return sites{
		rng: rng, hosts: map[mesh.Addr]uint64{}, seats: int(affordable(upload, hostBytes, leastHosts, mostHosts)), meetings: tokenBucket{rate, burst, burst, now},
	}
}

// welcome is what a site has for a visitor.
type welcome struct {
	mate  mesh.Addr
	stay  bool          // it is the host
	back  time.Duration // the longest that it may be away, or 0
	apart bool          // it is to be given no other viewer of its site as a contact
}

// visit takes a Hello from a site. One who is on the panel stays anyway.
func (s *sites) visit(now mesh.Time, id uint64, from mesh.Addr, m *wire.Hello, onPanel bool) (w welcome) {
	if id == 0 {
		return w
	}
	at := s.enter(id)
	if at.note(now, from, m); now < at.vain {
		s.vacate(id, at.host)
		return w
	}
	present := at.host != 0 && at.host != from && now < at.leaves
	if present && (m.Circle == 0 || m.Circle != at.circle) {
		w = s.introduce(now, at, m.First)
	}
	w.apart = !m.Stranded && m.Circle != 0
	if m.Upload > 0 && (!present || at.leaves != mesh.Never) {
		w.stay = s.appoint(now, id, from, m.Circle, onPanel)
	}
	if w.stay {
		w.back = hostAway
	}
	return w
}

// introduce names the host of a site to a visitor that is not yet in its circle, as far as that can be afforded.
func (s *sites) introduce(now mesh.Time, at *site, newcomer bool) (w welcome) {
	if at.busy < now+meetingBurst && s.meetings.take(now) {
		w.mate = at.meet(now)
	}
	if (newcomer || w.mate == 0) && at.circle != 0 && s.meetings.tokens > s.meetings.most/2 {
		s.meetings.tokens -= returnBytes / contactBytes
		w.back = recallAfter
	}
	return w
}

// appoint makes a visitor the host of its site, and reports whether it must be asked to stay.
func (s *sites) appoint(now mesh.Time, id uint64, host mesh.Addr, circle wire.Circle, onPanel bool) (stay bool) {
	at := s.all.find(id)
	if at.host != host {
		s.vacate(id, at.host)
		s.leave(host) // it may have been another's
	}
	stay = !onPanel && (at.arrivals > 1 || circle != 0) && s.seat(id, at)
	at.hostedBy(now, host, circle, stay || onPanel)
	s.hosts[host] = id
	return stay
}

func (at *site) note(now mesh.Time, from mesh.Addr, m *wire.Hello) {
	if m.First {
		at.arrivals++
	}
	if m.Circle != 0 && (from == at.host || at.host == 0) {
		at.meetings, at.vain = 0, 0
	} else if from == at.host && at.meetings >= vainMeetings && now-at.since > vainAfter {
		at.meetings, at.vain = 0, now+vainFor
	}
}

func (at *site) meet(now mesh.Time) mesh.Addr {
	at.busy = max(at.busy, now) + meetingGap
	if at.meetings++; at.meetings == 1 {
		at.since = now
	}
	return at.host
}

func (at *site) hostedBy(now mesh.Time, host mesh.Addr, circle wire.Circle, stays bool) {
	if at.host, at.circle, at.leaves = host, circle, mesh.Never; !stays {
		at.leaves = now + wire.VisitLasts - offerTime
	}
}

// enter returns a site, which may take the place of another.
func (s *sites) enter(id uint64) *site {
	if at := s.all.find(id); at != nil {
		return at
	}
	if s.all.len() == mostSites {
		old := s.all.keys[s.rng.IntN(mostSites)]
		s.vacate(old, s.all.find(old).host)
		s.all.remove(old)
	}
	return s.all.put(id, site{})
}

// seat reports whether a site has one, or can be given one.
func (s *sites) seat(id uint64, at *site) bool {
	if s.seated.find(id) != nil {
		return true
	}
	if s.seated.len() >= s.seats {
		rival := *s.seated.draw(s.rng)
		if at.arrivals <= seatMargin*s.all.find(rival).arrivals {
			return false
		}
		s.seated.remove(rival) // its host is told at its next return
	}
	s.seated.put(id, id)
	return true
}

// vacate leaves a site with no host, if a viewer was that.
func (s *sites) vacate(id uint64, host mesh.Addr) {
	delete(s.hosts, host)
	if at := s.all.find(id); at != nil && at.host == host {
		if at.vacate(); s.seated.find(id) != nil {
			s.seated.remove(id)
		}
	}
}

func (at *site) vacate() { at.host = 0 }

// leave notes that a visitor has hung up.
func (s *sites) leave(addr mesh.Addr) {
	if id, ok := s.hosts[addr]; ok {
		s.vacate(id, addr)
	}
}

// The two kinds of place have labels apart.
const siteKind, providerKind = 1, 2

// label returns that of a place. It is the same at every tracker that has the panel's key, and says nothing of where the place is.
func (p *panel) label(kind, id uint64) wire.Label {
	if id == 0 {
		return 0
	}
	return wire.Label(wire.Digest(p.Key[:], kind, id) | 1)
}

// locate finds where a visitor is, and returns what to tell it, and what its site has for it.
func (t *Tracker) locate(now mesh.Time, v *visitor, m *wire.Hello, onPanel bool) (wire.Whereabouts, welcome) {
	if t.placeOf == nil || t.panel.Cutoff == wire.Ranks { // a lone tracker may have yet to hear of the key
		return wire.Whereabouts{}, welcome{}
	}
	v.place = t.placeOf(v.addr)
	w := t.sites.visit(now, v.place.Site, v.addr, m, onPanel)
	v.apart = w.apart
	return wire.Whereabouts{Site: t.panel.label(siteKind, v.place.Site), Provider: t.panel.label(providerKind, v.place.Provider), Mate: w.mate}, w
}

// inProvider returns the visitor as [directory.providers] holds it.
func (v visitor) inProvider() visitor {
	v.source = mesh.Source(v.place.Provider)
	return v
}

// drawNear is drawFor, but every second try is among those of the viewer's own provider, if there are any.
// The rest lean to the fast, of whom a provider of phones has none.
func (d *directory) drawNear(now mesh.Time, to visitor, try int) visitor {
	if near := d.providers.sources.find(to.inProvider().source); near != nil && try%2 == 1 && try < wire.MaxContacts {
		if v := *d.visitors.find((*near)[d.rng.IntN(len(*near))]); d.present(now, v) {
			return v
		}
	}
	return d.drawFor(now, to.source)
}

// nearer reports whether v is in a viewer's provider, and another is not.
func (v visitor) nearer(other, to visitor) bool {
	return to.place.Provider != 0 && v.place.Provider == to.place.Provider && other.place.Provider != to.place.Provider
}

// Kept is the shares of the video that viewers have lately received which never left their sites, and which never left their sites or their providers.
type Kept struct{ Site, Provider float64 }

// kept goes by the panel's latest experiences.
func (c *census) kept(now mesh.Time) *Kept {
	var k Kept
	var all float64
	floor, most := c.floor(now), mostDrawn*c.format.Rate(stream.MaxLayers)
	for i := range c.seats.values {
		s := &c.seats.values[i]
		var bytes float64
		for _, n := range s.told.Bytes {
			bytes += float64(n)
		}
		if bytes > 0 && s.rank >= floor && now-s.toldAt <= freshFor {
			rate := min(bytes/max(s.told.Span, time.Second).Seconds(), most)
			site, provider := s.told.Inside.Kept(rate * float64(s.told.Bytes[wire.ByViewers]) / bytes)
			k.Site, k.Provider, all = k.Site+site, k.Provider+provider, all+rate
		}
	}
	if all == 0 {
		return nil
	}
	return &Kept{k.Site / all, k.Provider / all}
}
