package site

// A tracker names one viewer of the site, and each names a few more. One that answers a probe at once is on the same network.
// One that does not shares only an address, as at a carrier's NAT, and is left alone.

import (
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
)

const (
	// A viewer seeks wantedMates that share. It takes up to mostMates such, and mostLeaves that do not.
	wantedMates = 3
	mostMates   = 8
	mostLeaves  = 16
	// A mate has answered one of mostProbes within shortTrip. Wi-Fi at both ends takes half of that, and mobile data more than twice.
	shortTrip  = 20 * time.Millisecond
	mostProbes = 24
	// It calls on mostCalls at once, and gives each callTime.
	mostCalls = 3
	callTime  = 5 * time.Second
	// One that has been called, or has been a mate, is not called again for rest.
	rest = 20 * time.Second
	// mostNames bounds those that it knows of, and mostResting those that it has tried.
	mostNames, mostResting = 12, 64
	// A mate that says nothing for silence has gone. One that shares nothing speaks less often.
	silence, leafSilence = 2 * time.Second, 6 * time.Second
	// It pays to acknowledge each beat, so it is sent them leafBeat apart. It passes nothing on, so leafMates are enough for it.
	leafBeat    = 450 * time.Millisecond
	leafMates   = 2
	reviewEvery = 500 * time.Millisecond
)

// name is a viewer of the site, and who can relay a handshake to it.
type name struct {
	addr, via mesh.Addr
	foreign   bool // it may have another lead, so it is worth a call however many mates there are
}

// call is a visit to one.
type call struct {
	name
	began, probed mesh.Time // probed is 0 unless an answer is awaited
	probes        int       // so far; 0 until it is connected
}

func (c *call) probe(now mesh.Time) { c.probed, c.probes = now, c.probes+1 }

// answered returns the round trip.
func (c *call) answered(now mesh.Time) (trip time.Duration) {
	trip, c.probed = now-c.probed, 0
	return trip
}

type mate struct {
	addr   mesh.Addr
	shares bool
	heard  mesh.Time
}

func (m *mate) hear(now mesh.Time) { m.heard = now }
func (m *mate) share(shares bool)  { m.shares = shares }

type resting struct {
	addr  mesh.Addr
	until mesh.Time
}

// mates is whom a viewer knows in its site.
type mates struct {
	all                  []mate
	calls                []call
	names                []name // newest last
	resting              []resting
	reviewed, toldLeaves mesh.Time
	aloof                mesh.Time // until when it has none, since they have failed it
}

func (m *mates) find(addr mesh.Addr) *mate {
	if i := slices.IndexFunc(m.all, func(m mate) bool { return m.addr == addr }); i >= 0 {
		return &m.all[i]
	}
	return nil
}

func (m *mates) call(addr mesh.Addr) *call {
	if i := slices.IndexFunc(m.calls, func(c call) bool { return c.addr == addr }); i >= 0 {
		return &m.calls[i]
	}
	return nil
}

func (m *mates) count(sharing bool) (n int) {
	for _, mate := range m.all {
		if mate.shares == sharing {
			n++
		}
	}
	return n
}

func (m *mates) hasRoom(sharing bool) bool {
	return sharing && m.count(true) < mostMates || !sharing && m.count(false) < mostLeaves
}

func (m *mates) hearOf(n name) {
	m.names = append(slices.DeleteFunc(m.names, func(old name) bool { return old.addr == n.addr }), n)
	m.names = slices.Delete(m.names, 0, max(len(m.names)-mostNames, 0))
}

// next takes the newest name that is worth a call, if there is one.
func (m *mates) next(now mesh.Time, wanted int) (n name, ok bool) {
	short := m.count(true)+len(m.calls) < wanted
	for i, n := range slices.Backward(m.names) {
		if (short || n.foreign && !slices.ContainsFunc(m.calls, func(c call) bool { return c.foreign && c.probes < 2 })) && m.find(n.addr) == nil && m.call(n.addr) == nil && !m.rests(now, n) {
			m.names = slices.Delete(m.names, i, i+1)
			return n, true
		}
	}
	return n, false
}

// rests reports whether one has lately been tried. A tracker's word overrules that, since a full mate can name others.
func (m *mates) rests(now mesh.Time, n name) bool {
	return !n.via.IsTracker() && slices.ContainsFunc(m.resting, func(r resting) bool { return r.addr == n.addr && now < r.until })
}

func (m *mates) callOn(now mesh.Time, n name) { m.calls = append(m.calls, call{name: n, began: now}) }

// add ends any call on a node, and makes it a mate.
func (m *mates) add(now mesh.Time, addr mesh.Addr) {
	m.calls = slices.DeleteFunc(m.calls, func(c call) bool { return c.addr == addr })
	m.all = append(m.all, mate{addr: addr, heard: now})
	for i := range m.names { // the two leads will now hear of each other
		m.names[i].foreign = false
	}
}

// remove reports whether a node was a mate or was being called.
func (m *mates) remove(now mesh.Time, addr mesh.Addr) bool {
	if m.find(addr) == nil && m.call(addr) == nil {
		return false
	}
	m.all = slices.DeleteFunc(m.all, func(m mate) bool { return m.addr == addr })
	m.calls = slices.DeleteFunc(m.calls, func(c call) bool { return c.addr == addr })
	m.names = slices.DeleteFunc(m.names, func(n name) bool { return n.addr == addr })
	m.resting = append(m.resting[len(m.resting)/mostResting:], resting{addr, now + rest})
	return true
}

func (m *mates) reviewDue(now mesh.Time) bool {
	due := now-m.reviewed >= reviewEvery
	if due {
		m.reviewed = now
	}
	return due
}

// leavesDue reports whether those that share nothing are to be sent a beat, and if so takes that to be done.
func (m *mates) leavesDue(now mesh.Time) bool {
	due := now-m.toldLeaves >= leafBeat
	if due {
		m.toldLeaves = now
	}
	return due
}

func (m *mates) keepAloof(until mesh.Time) { m.aloof, m.names = until, nil }

// Has reports whether a node is a mate, or is being called on to be one.
func (s *Site) Has(addr mesh.Addr) bool {
	return s.mates.find(addr) != nil || s.mates.call(addr) != nil
}

func (s *Site) wanted() int {
	if s.shares() {
		return wantedMates
	}
	return leafMates
}

// seek calls on viewers while there are too few mates.
func (s *Site) seek(now mesh.Time) {
	for len(s.mates.calls) < mostCalls && now >= s.mates.aloof {
		n, ok := s.mates.next(now, s.wanted())
		if !ok {
			return
		}
		if n.addr >= mesh.FirstViewer && n.addr != s.cfg.Self {
			s.mates.callOn(now, n)
			s.cfg.Network.Dial(n.addr, n.via)
		}
	}
}

// Connected takes in that a dial succeeded.
func (s *Site) Connected(now mesh.Time, to mesh.Addr) {
	if c := s.mates.call(to); c != nil && c.probes == 0 {
		s.probe(now, c)
	}
}

func (s *Site) probe(now mesh.Time, c *call) {
	c.probe(now)
	s.say(c.addr, wire.Probe)
}

func (s *Site) say(to mesh.Addr, word wire.Word) {
	var room [mostMates]mesh.Addr
	named := room[:0]
	for _, other := range slices.Backward(s.mates.all) {
		if other.shares && other.addr != to {
			named = append(named, other.addr)
		}
	}
	if len(named) > wire.MaxNamed { // the newest is the likeliest to have room, and the oldest may all be full and name only each other
		rest := named[1:]
		s.cfg.Rand.Shuffle(len(rest), func(i, j int) { rest[i], rest[j] = rest[j], rest[i] })
	}
	m := wire.Mate{Word: word, Shares: s.shares(), Lead: s.lead.current, Named: named[:min(len(named), wire.MaxNamed)]}
	if word != wire.Beat {
		m.Tag = s.label.Tag(s.cfg.Self, to)
	}
	s.buffer = m.Append(s.buffer[:0])
	s.cfg.Network.Send(to, mesh.Frame{Head: s.buffer})
}

// hear takes a [wire.Mate].
func (s *Site) hear(now mesh.Time, from mesh.Addr, f mesh.Frame) error {
	var m wire.Mate
	if err := m.Decode(f); err != nil || m.Word > wire.Beat {
		return err
	}
	if m.Word == wire.Beat {
		s.onBeat(now, from, &m)
		return nil
	}
	if err := s.cfg.Outside.ChargeAnswer(now, from); err != nil {
		return err
	}
	switch c := s.mates.call(from); {
	case s.label == 0 || m.Tag != s.label.Tag(from, s.cfg.Self) || now < s.mates.aloof:
		s.part(now, from)
	case m.Word == wire.Probe && s.welcomes(from, &m):
		s.say(from, wire.Echo)
	case m.Word == wire.Probe:
		s.say(from, wire.Full)
	case m.Word == wire.Join:
		s.admit(now, from, &m)
	case c != nil && c.probed != 0:
		s.onAnswer(now, c, &m)
	}
	return nil
}

func (s *Site) welcomes(from mesh.Addr, m *wire.Mate) bool {
	return s.mates.find(from) != nil || s.mates.hasRoom(m.Shares) && (m.Shares || s.shares())
}

// onAnswer takes the answer to a probe.
func (s *Site) onAnswer(now mesh.Time, c *call, m *wire.Mate) {
	addr, foreign := c.addr, m.Lead.Addr != s.lead.current.Addr
	s.learn(addr, m, foreign)
	switch trip := c.answered(now); {
	case m.Word != wire.Echo || !s.welcomes(addr, m) || !foreign && s.mates.count(true) >= s.wanted():
		s.part(now, addr)
	case trip <= shortTrip: // or it may only be busy, and is probed again
		s.say(addr, wire.Join)
		s.admit(now, addr, m)
	}
	s.seek(now)
}

func (s *Site) learn(from mesh.Addr, m *wire.Mate, foreign bool) {
	for _, addr := range m.Named {
		if s.mates.find(addr) == nil {
			s.mates.hearOf(name{addr, from, foreign})
		}
	}
}

// admit makes a mate of a node, if there is still room.
func (s *Site) admit(now mesh.Time, addr mesh.Addr, m *wire.Mate) {
	if !s.welcomes(addr, m) {
		s.part(now, addr)
		return
	}
	if s.mates.find(addr) == nil {
		s.open(now)
		s.cfg.Claim(now, addr)
		s.mates.add(now, addr)
	}
	s.onBeat(now, addr, m)
}

// onBeat takes what a mate says of itself and its lead.
func (s *Site) onBeat(now mesh.Time, from mesh.Addr, m *wire.Mate) {
	mate := s.mates.find(from)
	if mate == nil {
		return
	}
	mate.hear(now)
	mate.share(m.Shares)
	s.learn(from, m, false)
	switch i := s.cfg.Parents.Index(from); {
	case !m.Shares:
		s.forgetParent(from)
		return
	case i < 0:
		if i = s.cfg.Parents.AddMate(now, from); i < 0 {
			s.part(now, from)
			return
		}
		s.cfg.Subscribe(now, i)
	}
	if s.lead.hear(now, s.cfg.Self, m.Lead) {
		s.beat(now, from)
	}
}

// beat tells the mates of the lead, but for the one who has just said so.
func (s *Site) beat(now mesh.Time, but mesh.Addr) {
	leaves := s.mates.leavesDue(now)
	for _, m := range s.mates.all {
		if m.addr != but && (s.shares() || but == 0) && (m.shares || leaves) {
			s.say(m.addr, wire.Beat)
		}
	}
}

// reviewMates parts with those that have gone or do not serve, and carries on with the calls.
func (s *Site) reviewMates(now mesh.Time) {
	for _, m := range slices.Backward(s.mates.all) {
		q := s.cfg.Parents.Find(m.addr)
		if quiet := now - m.heard; quiet > leafSilence || q != nil && (quiet > silence || q.Failing()) || !m.shares && !s.shares() {
			s.part(now, m.addr)
		}
	}
	for i := len(s.mates.calls) - 1; i >= 0; i-- {
		if c := &s.mates.calls[i]; now-c.began > callTime || c.probes == mostProbes && c.probed == 0 {
			s.part(now, c.addr)
		} else if c.probes > 0 && c.probed == 0 {
			s.probe(now, c)
		}
	}
}

func (s *Site) forgetParent(addr mesh.Addr) {
	if i := s.cfg.Parents.Index(addr); i >= 0 && s.cfg.Parents.Mates().Has(i) {
		s.cfg.Parents.Remove(i)
		s.cfg.Forget(i)
	}
}

// Closed ends all dealings with a node whose connection has gone.
func (s *Site) Closed(now mesh.Time, addr mesh.Addr) {
	if s.mates.remove(now, addr) && s.server != nil {
		s.forgetParent(addr)
		s.server.Forget(addr)
	}
}

func (s *Site) part(now mesh.Time, addr mesh.Addr) {
	s.Closed(now, addr)
	s.cfg.Release(addr)
}

// Leave hangs up on every mate, and has none for a while.
func (s *Site) Leave(now mesh.Time, away time.Duration) {
	s.mates.keepAloof(now + away)
	for len(s.mates.all) > 0 {
		s.part(now, s.mates.all[0].addr)
	}
	for len(s.mates.calls) > 0 {
		s.part(now, s.mates.calls[0].addr)
	}
}
