package emulate

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/seeder"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/tracker"
	"layermesh/internal/lab/link"
	"layermesh/internal/ledger"
	"layermesh/internal/ledger/store"
)

const (
	// saveTime is how long a disk takes over a save, and saveSteps is more than the operations in one.
	saveTime  = 5 * time.Millisecond
	saveSteps = 24
)

// member is one of the origin's machines. Each has an equal part of the broadcaster's upload, which
// the others cannot use, as on real machines. Together they keep to the scenario's one bucket.
type member struct {
	*Broadcaster
	index   int
	address string
	link    *link.Link
	disk    store.FS
	rng     *rand.Rand
	process *process // nil while it is down

	off         int // the faults that are keeping it down
	frozen, cut bool
}

// process is one run of a member's program, from its start to a crash. It is its ledger's [ledger.Host].
type process struct {
	*member
	ledger *ledger.Ledger
	core   *core                   // nil until the ledger has caught up and has the time
	news   []func(clock mesh.Time) // for the core, from the ledger
	job    func(store.FS) error    // that the disk is working on
	held   []func()                // while it is frozen
}

type core struct {
	Seeder  *seeder.Seeder
	Tracker *tracker.Tracker
}

func (b *Broadcaster) newMember(i int, disk store.FS) *member {
	m := &member{Broadcaster: b, index: i, address: fmt.Sprintf("origin%d.example", i), disk: disk, rng: b.env.rng(mesh.Origin + mesh.Addr(i)<<32)}
	m.link = b.env.newLink(b.now, link.Config{
		Self: mesh.Origin, Member: i, Upload: m.upload(), Spare: seeder.Spare(m.upload(), b.env.Plan.Format()), Carrier: b.cfg.Carrier,
	})
	return m
}

func (m *member) upload() float64 { return m.env.Plan.OriginUpload() / float64(m.env.Plan.Members()) }

// steady returns the machine's steady count. It is the right time, and outlasts every crash.
func (m *member) steady() mesh.Time { return m.link.Clock(m.now) }

// reachable reports whether the encoder and the other members would get an answer from it.
func (m *member) reachable() bool { return m.process != nil && !m.frozen && !m.cut }

func (m *member) leads() bool { return m.reachable() && m.process.ledger.Status(m.steady()).Leads }

func (m *member) start() {
	if m.off > 0 || m.process != nil {
		return
	}
	s, p := m.env, &process{member: m}
	cfg := ledger.Config{Key: s.Key, Name: s.Stream.Name, Format: s.Plan.Format(), New: m.noted == 0, Self: m.address, Boot: "lab"}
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
func (m *member) crash() {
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

func (m *member) setFrozen(frozen bool) {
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

func (m *member) wake() {
	if p := m.process; p != nil && !m.frozen && p.ledger.NextWake() <= m.steady() {
		p.call(p.ledger.Wake)
	}
	m.link.Wake(m.now)
}

func (m *member) nextWake() mesh.Time {
	if m.process == nil || m.frozen {
		return mesh.Never
	}
	return min(m.link.NextWake(), m.process.ledger.NextWake()-m.env.Epoch)
}

// deliver hands the member's process something from the group's network, unless it is down or cut off.
func (m *member) deliver(do func(p *process, steady mesh.Time)) {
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
	if p.core == nil {
		if status := p.ledger.Status(p.steady()); !status.Serving || !status.Timed {
			return
		}
		p.startCore()
	}
	for _, shown := range p.core.Seeder.Shown() {
		p.ledger.Witness(p.steady(), shown)
	}
	p.link.Do(p.now, func(clock mesh.Time) {
		for _, tell := range p.news {
			tell(clock)
		}
	})
	p.news = nil
}

func (p *process) startCore() {
	s, clock := p.env, p.steady()
	name := func() uint32 {
		_, name := p.ledger.Now(p.steady())
		return name
	}
	p.core = &core{
		seeder.NewSeeder(clock, seeder.Config{Stream: s.Stream, Format: s.Plan.Format(), Upload: p.upload(), Meter: p.link.Sent}, p.link, p.rng),
		tracker.New(clock, tracker.Config{Stream: s.Stream, Upload: p.upload(), Clock: name}, p.link.TrackerNetwork(), p.rng),
	}
	p.link.Attach(p.now, p.core.Seeder, p.core.Tracker)
}

// Send implements [ledger.Host]. The group's network has no limit, so its lanes are alike.
func (p *process) Send(to string, _ ledger.Lane, message []byte) {
	if i := slices.IndexFunc(p.members, func(m *member) bool { return m.address == to }); i >= 0 && !p.cut {
		p.hop(func() {
			p.members[i].deliver(func(far *process, steady mesh.Time) { far.ledger.Receive(steady, p.address, message) })
		})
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
	p.note(p.index, seg)
	p.news = append(p.news, func(clock mesh.Time) {
		if p.core.Tracker.Announce(seg.Mark()); seg.Due > clock {
			p.core.Seeder.Announce(clock, p.env.verifier.add(seg))
		}
	})
}

// Notify implements [ledger.Host].
func (p *process) Notify(n stream.Notice) {
	p.news = append(p.news, func(clock mesh.Time) { p.core.Seeder.Notify(clock, n) })
}

// Post implements [ledger.Host].
func (p *process) Post(stream.Bulletin) {}
