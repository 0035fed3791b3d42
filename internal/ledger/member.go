package ledger

import (
	"math/rand/v2"
	"slices"

	"layermesh/internal/core/bounds"
	"layermesh/internal/core/mesh"
)

// member keeps one copy of the log the same as the others', and on its disk. It knows nothing of what the entries mean.
type member struct {
	self          string
	seeds         []string // in order
	isNew, offAir bool
	host          Host
	rng           *rand.Rand
	book          *book
	clock         clock

	wants        timing
	segmentBytes int // about

	boot, token uint64
	peers       peers
	latestEpoch uint32 // that any of them has had
	nextBeacon  mesh.Time
	business    func() ([]Feed, []uint64) // the Feeds and Holds of a leader's beacons

	catching catchUp
	lag      lag
	reads    reads
	raft     *consensus // nil until it has caught up
	resigned bool
	suspect  bool                    // its disk was blank or a copy, and it has not caught up since
	parted   farewell                // that the disk had at the start, until raft has run
	stopped  farewell                // the same, if no earlier start had found it, until the members change
	began    mesh.Time               // to catch up
	parting  farewell                // once it is stopping
	applied  func(mesh.Time, *entry) // is told of each entry that is committed from then on

	saver
}

// begin sets the member to catch up.
func (m *member) begin(now mesh.Time) {
	m.boot, m.token, m.began = m.rng.Uint64(), m.rng.Uint64(), now
	m.raft, m.catching, m.lag, m.waiting, m.inJob, m.nextBeacon = nil, catchUp{}, nil, nil, nil, now
}

// alone reports whether the group has no other member.
func (m *member) alone() bool { return len(m.book.now.Members) == 1 }

func (m *member) leads() bool { return m.raft != nil && m.raft.leads }

// idle reports whether this member leads, and has applied its whole log. Only then does it add to it.
func (m *member) idle() bool { return m.leads() && m.book.at == m.book.last() }

// leader returns the address of the member that this one follows, or its own.
func (m *member) leader() (address string, known bool) {
	if m.raft == nil {
		return "", false
	}
	return m.address(m.raft.leader)
}

func (m *member) address(id uint64) (string, bool) {
	for address, p := range m.peers {
		if p.id == id {
			return address, true
		}
	}
	return m.self, id == m.raft.id
}

// receive takes a message, and reports whether it was of a kind that concerns only the log.
func (m *member) receive(now mesh.Time, from string, kind byte, data []byte) bool {
	if m.peers[from] == nil {
		m.peers[from] = &peer{id: raftID(from)}
	}
	m.peers[from].heard = now
	switch kind {
	case kindRaft:
		m.step(now, m.peers[from], data)
	case kindBeacon:
		var b beacon
		if _, err := unpack(data, &b); err == nil {
			m.hear(now, from, b)
		}
	case kindFetch:
		var wanted fetch
		if _, err := unpack(data, &wanted); err == nil {
			m.host.Send(from, Bulk, m.book.copyFor(wanted))
		}
	case kindCopy:
		m.receiveCopy(now, data)
	default:
		return false
	}
	return true
}

func (m *member) beacon(now mesh.Time) beacon {
	b := beacon{
		Boot: m.boot, Token: m.token, Running: m.raft != nil && m.parting.Number == 0, Leads: m.leads(), New: m.isNew, OffAir: m.offAir, Suspect: m.suspect, Novices: m.book.now.Novices,
		Term: m.book.Term, Log: m.book.position(), Members: m.book.now.Members, TimeSet: m.clock.sure(), Clock: m.clock.of,
		Failing: m.diskFault(now) != nil, Behind: m.behind(now), Wants: m.wants, Fixed: timingOf(m.book.now.Format), Parting: m.parting.Number, Stopped: m.stopped,
	}
	b.Release = thisRelease
	if _, b.Pace = m.pace(now); m.raft != nil {
		b.grievance = m.raft.said
	}
	if next := m.book.tip().Members; !slices.Equal(next, b.Members) {
		b.Next = next
	}
	if b.Leads {
		b.Feeds, b.Holds = m.business()
	}
	return b
}

func (m *member) sendBeacon(now mesh.Time, to string, b beacon) {
	b.Sent, b.Time = now, m.clock.time(now)
	if p := m.peers[to]; p != nil && p.Boot != 0 {
		b.Echo, b.Held, b.Vouch = echo{p.Boot, p.Sent}, now-p.came, p.farewell
		if p.again {
			b.Stopped = farewell{}
		}
	}
	m.host.Send(to, Quick, pack([]byte{kindBeacon}, b))
}

func (m *member) hear(now mesh.Time, from string, b beacon) {
	p, own := m.peers[from], m.book.position()
	restarted := b.Boot != p.Boot
	if restarted && p.Parting != 0 && m.parting.Number != 0 {
		return // this member's disk may say that it has not started again
	}
	p.hear(now, b)
	m.noteVouches()
	akin := !b.Log.foreign(own)
	if akin && own.Last > 0 {
		m.latestEpoch = max(m.latestEpoch, b.Log.Epoch)
	}
	if b.Echo.Boot == m.boot {
		p.roundTrip = max(now-b.Echo.Sent-b.Held, 0)
	}
	fellow := akin && b.Log.Epoch == own.Epoch && slices.Contains(m.book.now.Members, from)
	if fellow {
		m.lag.heard(now, b.Log.Applied)
	}
	guessing := m.clock.rename && m.leads() // its guess may be in the log already
	if b.Echo.Boot == m.boot && !guessing && fellow && b.Clock == m.clock.of {
		if b.TimeSet && m.clock.rename {
			m.clock.set, m.clock.rename = false, false // there was no need to guess
		}
		m.clock.hear(from, reading{bounds.Interval{Least: b.Time - now, Most: b.Time - now + p.roundTrip}, now, b.TimeSet})
	}
	removed := b.Log.Epoch == own.Epoch && b.Log.Applied > own.Applied && !slices.Contains(b.Members, m.self)
	if m.raft != nil && (m.book.outgrownBy(b, from, m.self) || akin && (removed || b.Log.Epoch > own.Epoch) ||
		m.peers.supplanted(own, m.book.now.Members) || m.wants.misfit(timingOf(m.book.now.Format), m.book.now.Members, m.peers, true) != nil) {
		m.begin(now)
	}
	if restarted {
		m.token++
		m.sendBeacon(now, from, m.beacon(now))
	}
}

// outgrownBy reports whether a beacon shows that an origin whose disk says that it is alone has since become one of a group.
// A log that was begun apart from this one may instead be a retired machine's, from before this disk was lost.
func (b *book) outgrownBy(other beacon, from, self string) bool {
	inUse := !b.now.Doubt && b.now.Last.Seq > 0
	if other.Log.foreign(b.position()) && !other.Running && (inUse || !slices.Contains(other.Members, from)) {
		return false
	}
	return len(b.now.Members) <= 1 && len(other.Members) > 1 && slices.Contains(other.Members, self) && other.Log.compare(b.position()) > 0
}

// others returns those who are sent beacons, in order.
func (m *member) others() []string {
	all := slices.Concat(m.book.now.Members, m.peers.addresses())
	if m.raft == nil || m.alone() { // a disk that says so may be from before the others came back
		all = append(all, m.seeds...)
		for _, p := range m.peers {
			all = slices.Concat(all, p.Members, p.Next)
		}
	}
	slices.Sort(all)
	return slices.DeleteFunc(slices.Compact(all), func(address string) bool { return address == m.self })
}

// wake does what has fallen due.
func (m *member) wake(now mesh.Time) {
	if m.raft != nil {
		m.keepTime(now)
	}
	if now < m.nextBeacon {
		return
	}
	for address, p := range m.peers {
		if now > p.heard+strangerLife && !slices.Contains(m.book.now.Members, address) {
			delete(m.peers, address)
		}
	}
	m.nextBeacon = now + beaconEvery
	b := m.beacon(now)
	for _, address := range m.others() {
		m.sendBeacon(now, address, b)
	}
}

func (m *member) nextWake() mesh.Time {
	next := m.nextBeacon // which is often enough for a save to be tried again
	if m.raft != nil {
		next = min(next, m.raft.nextWake())
	}
	return next
}

// settle carries out all that the last call has made ready.
func (m *member) settle(now mesh.Time) {
	if m.raft == nil {
		m.catchUp(now)
	}
	for again := true; again; {
		if m.raft != nil && !m.alone() {
			m.reads.inquire(now, m.raft, m.boot)
		}
		again = m.raft != nil && m.drain(now)
		if m.clock.follow(m.book.now.Format.Clock, m.alone()) {
			m.clock.fresh, m.dirty = m.rng.Uint32(), true
		}
		if !m.dirty && !m.saving && len(m.waiting) > 0 {
			again = true
			release(now, &m.waiting)
		}
	}
	if m.save(now, m.host); m.catching.outside {
		m.try(now, m.host, m.segmentBytes)
	}
}
