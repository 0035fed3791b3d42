package ledger

import (
	"math/rand/v2"
	"slices"
	"time"

	"layermesh/internal/core/bounds"
	"layermesh/internal/core/mesh"
	"layermesh/internal/ledger/store"
)

const (
	// saveAgain is how soon a save that failed is tried again.
	saveAgain = 250 * time.Millisecond
	// A leader waits for its own disk for slowSave, or slowerBy times as long as
	// the last save took, before it hands over to a member whose disk has answered.
	slowSave = 400 * time.Millisecond
	slowerBy = 3
)

// member keeps one copy of the log the same as the others', and on its disk. It knows nothing of what the entries mean.
type member struct {
	self  string
	seeds []string // in order
	isNew bool
	host  Host
	rng   *rand.Rand
	book  *book
	clock clock

	boot, token uint64
	peers       peers
	nextBeacon  mesh.Time
	feeds       func() []Feed // for a leader's beacons

	catching catchUp
	lag      lag
	reads    reads
	raft     *consensus // nil until it has caught up
	resigned bool
	applied  func(mesh.Time, *entry) // is told of each entry that is committed from then on

	job       func() func(store.FS) error
	dirty     bool              // the book has something that no job has been given
	waiting   []func(mesh.Time) // for that to be saved
	inJob     []func(mesh.Time) // and for the job that is running
	saving    bool
	saveBegan mesh.Time // or that of the first of a run that have failed
	saveTook  time.Duration
	saveError error
	nextSave  mesh.Time
}

// begin sets the member to catch up.
func (m *member) begin(now mesh.Time) {
	m.boot, m.token = m.rng.Uint64(), m.rng.Uint64()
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

// hasMajority reports whether enough members are in touch, with this one, to commit anything.
func (m *member) hasMajority(now mesh.Time) bool {
	members, n := m.book.now.Members, 1
	for _, address := range members {
		if m.peers.inTouch(now, address) {
			n++
		}
	}
	return n >= majority(members)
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
			m.sendCopy(from, wanted)
		}
	case kindCopy:
		m.receiveCopy(now, data)
	default:
		return false
	}
	return true
}

func (m *member) beacon() beacon {
	b := beacon{
		Boot: m.boot, Token: m.token, Running: m.raft != nil, Leads: m.leads(), New: m.isNew,
		Term: m.book.Term, Log: m.book.position(), Members: m.book.now.Members, TimeSet: m.clock.sure(), Clock: m.clock.of,
	}
	if next := m.book.tip().Members; !slices.Equal(next, b.Members) {
		b.Next = next
	}
	if b.Leads {
		b.Feeds = m.feeds()
	}
	return b
}

func (m *member) sendBeacon(now mesh.Time, to string, b beacon) {
	b.Sent, b.Time = now, m.clock.time(now)
	if p := m.peers[to]; p != nil && p.Boot != 0 {
		b.Echo, b.Held = echo{p.Boot, p.Sent}, now-p.came
	}
	m.host.Send(to, Quick, pack([]byte{kindBeacon}, b))
}

func (m *member) hear(now mesh.Time, from string, b beacon) {
	p, own := m.peers[from], m.book.position()
	restarted := b.Boot != p.Boot
	p.beacon, p.came, p.token = b, now, b.Token
	if b.Echo.Boot == m.boot {
		p.roundTrip = max(now-b.Echo.Sent-b.Held, 0)
	}
	fellow := b.Log.Epoch == own.Epoch && slices.Contains(m.book.now.Members, from)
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
	if m.raft != nil && (m.outgrownBy(b) || removed || b.Log.Epoch > own.Epoch) {
		m.begin(now)
	}
	if restarted {
		m.token++
		m.sendBeacon(now, from, m.beacon())
	}
}

// outgrownBy reports whether a beacon shows that an origin whose disk says that it is alone has since become one of a group.
func (m *member) outgrownBy(b beacon) bool {
	return len(m.book.now.Members) <= 1 && len(b.Members) > 1 && slices.Contains(b.Members, m.self) && b.Log.compare(m.book.position()) > 0
}

// others returns those who are sent beacons, in order.
func (m *member) others() []string {
	all := slices.Concat(m.book.now.Members, m.peers.addresses())
	if m.raft == nil {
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
	b := m.beacon()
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
		m.inquire(now)
		again = m.raft != nil && m.drain(now)
		if m.clock.follow(m.book.now.Format.Clock, m.alone()) {
			m.clock.fresh, m.dirty = m.rng.Uint32(), true
		}
		if !m.dirty && !m.saving && len(m.waiting) > 0 {
			again = true
			m.release(now, &m.waiting)
		}
	}
	if m.dirty && !m.saving && now >= m.nextSave {
		if m.saveError == nil {
			m.saveBegan = now
		}
		m.dirty, m.saving, m.inJob, m.waiting = false, true, m.waiting, nil
		m.host.Save(m.job())
	}
}

// afterSaving puts off a step until all that the book has now is on the disk.
func (m *member) afterSaving(step func(mesh.Time)) { m.waiting = append(m.waiting, step) }

func (m *member) release(now mesh.Time, steps *[]func(mesh.Time)) {
	taken := *steps
	*steps = nil
	for _, step := range taken {
		step(now)
	}
}

// saved takes the result of a job. One that failed is made again from the start, so nothing rests on a sync that has failed once.
func (m *member) saved(now mesh.Time, err error) {
	if m.saving, m.saveError = false, err; err != nil {
		m.dirty, m.waiting, m.inJob, m.nextSave = true, append(m.inJob, m.waiting...), nil, now+saveAgain
		return
	}
	m.saveTook = now - m.saveBegan
	m.release(now, &m.inJob)
}

func (m *member) diskLags(now mesh.Time) bool {
	return m.saveError != nil || m.stalled(now) > max(slowSave, slowerBy*m.saveTook)
}

// stalled returns for how long the disk has been asked to save something, and has not.
func (m *member) stalled(now mesh.Time) time.Duration {
	if !m.saving && m.saveError == nil {
		return 0
	}
	return now - m.saveBegan
}
