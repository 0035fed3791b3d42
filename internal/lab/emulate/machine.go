package emulate

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"layermesh/internal/core/ladder"
	"layermesh/internal/core/member"
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/seeder"
	"layermesh/internal/core/servers"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/tracker"
	"layermesh/internal/lab/link"
	"layermesh/internal/lab/scenario"
	"layermesh/internal/ledger"
	"layermesh/internal/ledger/store"
)

const (
	// saveTime is how long a disk takes over a save, and saveSteps is more than the operations in one.
	saveTime  = 5 * time.Millisecond
	saveSteps = 24
	// withdrawAfter is how long a member goes on serving once it knows that it has no majority, as a real one does.
	withdrawAfter = time.Second
)

// machine is the one that a member of the origin runs on. Each has an equal part of the broadcaster's upload, which
// the others cannot use, as on real machines. Together they keep to the scenario's one bucket.
type machine struct {
	*Broadcaster
	index   int
	address string
	link    *link.Link
	disk    store.FS
	rng     *rand.Rand
	process *process   // nil while it is down
	far     *farMember // nil unless it is in another process
	asked   int        // as in its pulse

	off         int // the faults that are keeping it down
	frozen, cut bool
}

// process is one run of a member's program, from its start to a crash. It is its ledger's [ledger.Host].
type process struct {
	*machine
	ledger *ledger.Ledger
	core   *member.Member          // nil until the ledger has caught up and has the time
	news   []func(clock mesh.Time) // for the core, from the ledger
	job    func(store.FS) error    // that the disk is working on
	held   []func()                // while it is frozen
	joined mesh.Time               // when it last had a majority
	shelf  shelf
	newest stream.Mark
	jumped uint32      // the first number after the last jump
	called []mesh.Addr // the lone trackers
	led    bool        // after the ledger's last call
	listed bool        // the list of servers has been posted, or it has asked for that
}

func (b *Broadcaster) newMachine(i int, disk store.FS) *machine {
	m := &machine{Broadcaster: b, index: i, asked: -1, address: fmt.Sprintf("origin%d.example.org", i), disk: disk, rng: b.env.rng(mesh.Origin + mesh.Addr(i)<<32)}
	m.link = b.env.newLink(b.now, link.Config{
		Self: mesh.Origin, Member: i, Upload: m.upload(), Spare: seeder.Spare(m.upload(), b.env.Plan.Format()), Carrier: b,
	})
	if disk == nil {
		m.far = &farMember{heard: max(b.now, b.cfg.Start)}
	}
	return m
}

func (m *machine) upload() float64 { return m.env.Plan.OriginUpload() / float64(m.env.Plan.Members()) }

// steady returns the machine's steady count. It is the right time, and outlasts every crash.
func (m *machine) steady() mesh.Time { return m.link.Clock(m.now) }

// reachable reports whether the encoder and the other members would get an answer from it.
func (m *machine) reachable() bool {
	if m.far != nil {
		return m.now-m.far.heard <= missedPulses*pulseEvery
	}
	return m.process != nil && !m.frozen && !m.cut
}

func (m *machine) leads() bool {
	if m.far != nil {
		return m.reachable() && m.far.Leads
	}
	return m.reachable() && m.process.ledger.Status(m.steady()).Leads
}

func (m *machine) start() {
	if m.off > 0 || m.process != nil || m.far != nil {
		return
	}
	s, p := m.env, &process{machine: m}
	cfg := ledger.Config{Key: s.Key, Name: s.Stream.Name, Format: s.Plan.Format(), New: m.noted == 0, Self: m.address, Boot: "lab"}
	if s.Plan.Stream.Follows() {
		cfg.Format.Ladder = nil
	}
	for _, other := range m.members {
		cfg.Members = append(cfg.Members, other.address)
	}
	var err error
	if p.ledger, err = ledger.Open(m.steady(), cfg, m.disk, p, m.rng); err != nil {
		m.fail(fmt.Errorf("the origin cannot start: %w", err))
		return
	}
	m.process = p
	p.call(p.ledger.Wake)
}

// crash loses all but the disk. If that is saving, the power fails at some step of the save.
func (m *machine) crash() {
	if m.process == nil {
		return
	}
	if disk, ok := m.disk.(*store.Mem); ok {
		if job := m.process.job; job != nil {
			disk.FailAfter(m.rng.IntN(saveSteps))
			_ = job(disk) // nobody is left to hear how far it got
		}
		disk.PowerLoss(m.rng)
	}
	m.link.Detach(m.now)
	m.process = nil
}

func (m *machine) setFrozen(frozen bool) {
	m.frozen = frozen
	m.link.SetPaused(m.now, frozen)
	if p := m.process; p != nil && !frozen {
		held := p.held
		p.held = nil
		for _, do := range held {
			do()
		}
	}
}

func (m *machine) wake() {
	if p := m.process; p != nil && !m.frozen && p.ledger.NextWake() <= m.steady() {
		p.call(p.ledger.Wake)
	}
	if p := m.process; p != nil && p.core != nil {
		m.link.SetSpare(p.core.Seeder.Spare(m.steady(), m.upload(), m.feeder.format))
	}
	m.link.Wake(m.now)
}

func (m *machine) nextWake() mesh.Time {
	if m.process == nil || m.frozen {
		return mesh.Never
	}
	return min(m.link.NextWake(), m.process.ledger.NextWake()-m.env.Epoch)
}

// deliver hands the member's process something from the group's network, unless it is down or cut off.
func (m *machine) deliver(do func(p *process, steady mesh.Time)) {
	if p := m.process; p != nil && !m.cut {
		p.call(func(steady mesh.Time) { do(p, steady) })
	}
}

// call calls the ledger, once the process is not frozen, and passes on to the core what came of it.
func (p *process) call(f func(steady mesh.Time)) {
	if p.process != p {
		return
	} else if p.frozen {
		p.held = append(p.held, func() { p.call(f) })
		return
	}
	f(p.steady())
	status := p.ledger.Status(p.steady())
	if p.led = status.Leads; p.led && !p.listed {
		p.listServers()
	}
	if !errors.Is(status.Problem, ledger.ErrNoMajority) {
		p.joined = p.now
	}
	serving := status.Serving && p.now-p.joined < withdrawAfter
	if p.core == nil && !(serving && status.Timed) {
		return
	} else if p.core == nil {
		p.startCore()
	}
	for _, shown := range p.core.Seeder.Shown() {
		p.ledger.Witness(p.steady(), shown)
	}
	p.link.Do(p.now, func(clock mesh.Time) {
		if p.link.SetServing(serving); serving == p.core.Tracker.Withdrawn {
			p.pingTrackers()
		}
		p.core.SetServing(clock, serving)
		for _, tell := range p.news {
			tell(clock)
		}
		if serving {
			p.link.Recall()
		}
	})
	p.news = nil
}

// listServers has the servers listed in a bulletin, so that its cost is counted.
func (p *process) listServers() {
	var list servers.List
	for i, m := range p.members {
		list.Servers = append(list.Servers, servers.Server{Slot: mesh.Tracker(i), Role: servers.Member, ID: ^uint64(i), Address: "https://" + m.address})
	}
	list.Servers, p.listed = append(list.Servers, p.env.loneTrackers()...), true
	if !p.env.Unlisted {
		p.ledger.Amend(p.steady(), ledger.Amendment{Topic: stream.Servers, Body: list.Encode()}, func(err error) {
			p.listed = err == nil || errors.Is(err, ledger.ErrReplaced)
		})
	}
	if p.env.Plan.CDN.Fill == scenario.FillAll {
		p.ledger.Amend(p.steady(), ledger.Amendment{Topic: stream.Allowance, Body: servers.Allowance{Upper: servers.Unlimited}.Encode()}, func(error) {})
	}
}

func (p *process) startCore() {
	s := p.env
	cfg := member.Config{
		Seeder:  seeder.Config{Stream: s.Stream, Format: s.Plan.Format(), Upload: p.upload(), Meter: p.link.Sent},
		Tracker: tracker.Config{Stream: s.Stream, Upload: p.upload(), Crowded: p.link.Crowded, PlaceOf: s.placeOf(), Clock: p.clockName},
		Ladder:  ladder.Config{MostKbps: s.Plan.Stream.MostKbps},
	}
	if len(p.members) > 1 {
		cfg.Tracker.Share = p.share
	}
	p.core = member.New(p.steady(), cfg, p.link, p.link.TrackerNetwork(), p.rng)
	p.link.Attach(p.now, p.core, p.core.Tracker)
	p.callTrackers()
}

func (p *process) clockName() uint32 {
	_, name := p.ledger.Now(p.steady())
	return name
}

// send has another member's process do something, once a message has reached it.
func (p *process) send(to *machine, do func(far *process, steady mesh.Time)) {
	if !p.cut {
		p.hop(func() { to.deliver(do) })
	}
}

// share sends the tracker's message to every other member.
func (p *process) share(message []byte) {
	for _, m := range p.members {
		if m.far != nil {
			p.post(p.addr(), m.addr(), postShared, message)
		} else if m != p.machine {
			p.send(m, func(far *process, _ mesh.Time) { far.shared(message) })
		}
	}
}

func (p *process) shared(message []byte) {
	if p.core != nil {
		p.news = append(p.news, func(clock mesh.Time) { p.core.Shared(clock, message) })
	}
}

// Send implements [ledger.Host]. The group's network has no limit, so its lanes are alike.
func (p *process) Send(to string, _ ledger.Lane, message []byte) {
	if i := slices.IndexFunc(p.members, func(m *machine) bool { return m.address == to }); i >= 0 && p.members[i].far != nil {
		p.post(p.addr(), p.members[i].addr(), postLedger, message)
	} else if i >= 0 {
		p.send(p.members[i], func(far *process, steady mesh.Time) { far.ledger.Receive(steady, p.address, message) })
	}
}

// Save implements [ledger.Host].
func (p *process) Save(job func(store.FS) error) {
	p.job = job
	p.at(p.now+saveTime, func() {
		p.call(func(steady mesh.Time) {
			err := job(p.disk)
			if p.job = nil; err != nil {
				p.fail(fmt.Errorf("the origin cannot save: %w", err))
			}
			p.ledger.Saved(steady, err)
		})
	})
}

// Announce implements [ledger.Host].
func (p *process) Announce(seg stream.Segment) {
	if a := (announcement{seg.Mark(), seg.Raw, p.led}); p.encodes {
		p.note(p.index, a)
	} else {
		p.postJSON(p.addr(), encoderAddr, postAnnouncement, a)
	}
	p.news = append(p.news, func(clock mesh.Time) {
		seg = p.env.verifier.add(seg)
		p.core.Announce(clock, seg)
		if seg.Seq >= p.newest.Seq {
			p.newest, p.jumped = seg.Mark(), max(p.jumped, seg.Jumped())
			p.pingTrackers()
		}
		p.shelf.add(seg)
		p.puller.release()
	})
}

// Notify implements [ledger.Host].
func (p *process) Notify(n stream.Notice) {
	p.shelf.edition.Notice = n
	p.news = append(p.news, func(clock mesh.Time) { p.core.Notify(clock, n) })
}

// Post implements [ledger.Host].
func (p *process) Post(b stream.Bulletin) {
	p.shelf.post(b)
	p.listed = true
	p.news = append(p.news, func(clock mesh.Time) { p.core.Post(clock, b) })
}
