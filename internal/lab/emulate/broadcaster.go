package emulate

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/cdn"
	"layermesh/internal/core/seeder"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/tracker"
	"layermesh/internal/lab/link"
	"layermesh/internal/lab/record"
	"layermesh/internal/ledger/store"
)

// groupHop is the time from one member of a group to another, or to the encoder.
const groupHop = 10 * time.Millisecond

// BroadcasterConfig describes the broadcaster's side of a run.
type BroadcasterConfig struct {
	Carrier link.Carrier
	// Disks has one for each member. A [store.Mem] loses power in each planned crash. It is nil for a member in
	// another process. The encoder, the lone trackers and the lines are with all of the members, or with none.
	Disks []store.FS
	// Secret is what the payloads are made from. No peer is given it.
	Secret []byte
	// Period, if set, makes each layer only so many random bytes, over and over.
	Period int
	// Feed, if set, gives the layers of the n'th segment in place of random ones.
	Feed func(n int) [][]byte
	// Start is when the first segment is ready.
	Start mesh.Time
	// Resume is the lines noted by an earlier process of the same run, which had
	// the same disks, secret and start.
	Resume []record.Segment
	// Note is given each segment's line as it is first announced, and its place among the
	// lines. It is given the line again whenever another member is added to its By.
	Note func(place int, line record.Segment)
}

// Broadcaster is the [Node] at [mesh.Origin] and the trackers' addresses: an encoder,
// the members of the origin, of which there may be only one, and any lone trackers.
type Broadcaster struct {
	// Err is the first failure that the plan does not explain, such as one of a real disk.
	Err error

	env *Env
	cfg BroadcasterConfig
	rng *rand.Rand // for faults
	now mesh.Time
	agenda
	encodes  bool // it is the encoder's process
	members  []*machine
	trackers []*link.Link
	feeder   feeder
	puller   puller

	lines   []notedLine // the latest
	noted   int         // lines in all
	earlier int64       // bytes sent by earlier processes
}

// notedLine is a segment's line, and its manifest if this process saw that.
type notedLine struct {
	record.Segment
	manifest []byte
}

// NewBroadcaster returns a broadcaster that starts at its first Wake.
func (s *Env) NewBroadcaster(now mesh.Time, cfg BroadcasterConfig) *Broadcaster {
	b := &Broadcaster{env: s, cfg: cfg, rng: s.rng(mesh.Tracker(0)), now: now, noted: len(cfg.Resume)}
	for i, disk := range cfg.Disks {
		b.members = append(b.members, b.newMachine(i, disk))
	}
	if s.packager != nil {
		cfg.Feed = s.packager.slices
	}
	b.feeder = feeder{Broadcaster: b, next: len(cfg.Resume), encoder: encoder{
		format: s.Plan.Format(), stream: s.Plan.Stream, secret: cfg.Secret, period: cfg.Period, feed: cfg.Feed, start: cfg.Start,
	}}
	b.feeder.resume(cfg.Resume)
	b.puller = puller{Broadcaster: b, waiting: map[cdn.Object][]mesh.Addr{}, refusals: map[cdn.Object]cached{}}
	for _, line := range cfg.Resume {
		b.lines, b.earlier = append(b.lines, notedLine{Segment: line}), line.SentBytes
	}
	if cfg.Disks[0] == nil {
		b.earlier = 0 // the members have kept count
	}
	b.planFaults()
	here := slices.DeleteFunc(slices.Clone(b.members), func(m *machine) bool { return m.far != nil })
	if b.encodes = len(here) == 0 || len(here) == len(b.members); !b.encodes {
		for _, m := range here {
			b.at(now, m.beat)
		}
		if now > cfg.Start {
			b.noted++ // so that a blank disk is not taken for a new broadcast
		}
		return b
	}
	for _, t := range s.loneTrackers() {
		b.trackers = append(b.trackers, s.startTracker(now, t.Slot, b))
	}
	b.at(now, b.feeder.step)
	return b
}

// hop has something done once a message has crossed the group's own network. One origin has none to cross.
func (b *Broadcaster) hop(do func()) {
	if len(b.members) == 1 {
		b.at(b.now, do)
	} else {
		b.at(b.now+groupHop, do)
	}
}

func (b *Broadcaster) fail(err error) {
	if b.Err == nil {
		b.Err = err
	}
}

// Carry implements [link.Carrier] for the servers' links. What they send each other in one process needs no driver, so it can begin before the run does.
func (b *Broadcaster) Carry(p link.Packet) {
	if p.To >= mesh.FirstViewer || b.linkOf(p.Host()) == nil {
		b.cfg.Carrier.Carry(p)
	} else {
		kept := p
		b.at(p.At, func() { b.Arrive(b.now, &kept) })
	}
}

// Arrive implements [Node].
func (b *Broadcaster) Arrive(now mesh.Time, p *link.Packet) {
	if b.now = now; p.Member == cdnMember {
		b.puller.miss(p)
	} else if p.Member == groupMember && p.To == encoderAddr {
		b.members[p.From-mesh.FirstTracker].hearFrom(p)
	} else if p.Member == groupMember {
		b.members[p.Host()].take(p)
	} else if l := b.linkOf(p.Host()); l != nil {
		l.Arrive(now, p)
	}
}

// linkOf returns that of the i'th server, or nil if this process has no such one.
func (b *Broadcaster) linkOf(i int) *link.Link {
	if i < len(b.members) && b.members[i].far == nil {
		return b.members[i].link
	} else if i -= len(b.members); i >= 0 && i < len(b.trackers) {
		return b.trackers[i]
	}
	return nil
}

// Wake implements [Node].
func (b *Broadcaster) Wake(now mesh.Time) {
	b.now = now
	b.keep(now)
	for _, m := range b.members {
		m.wake()
	}
	for _, l := range b.trackers {
		l.Wake(now)
	}
}

// NextWake implements [Node].
func (b *Broadcaster) NextWake() mesh.Time {
	next := b.soonest()
	for _, m := range b.members {
		next = min(next, m.nextWake())
	}
	for _, l := range b.trackers {
		next = min(next, l.NextWake())
	}
	return max(next, b.now)
}

// Usage returns what the members' links have been charged for.
func (b *Broadcaster) Usage() (all link.Usage) {
	for _, m := range b.members {
		use := m.link.Usage(b.now)
		all.Add(use)
		all.Buffered += use.Buffered
	}
	return all
}

// Seeding returns the sum of the figures of the seeders that are running.
func (b *Broadcaster) Seeding() (all seeder.Stats) {
	for _, m := range b.members {
		if m.process != nil && m.process.core != nil {
			one := m.process.core.Seeder.Stats()
			all.Children, all.Served, all.Upload = all.Children+one.Children, all.Served+one.Served, all.Upload+one.Upload
		}
	}
	return all
}

// Census returns the estimate of the first tracker that is running, if any is.
func (b *Broadcaster) Census(clock mesh.Time) (tracker.Census, bool) {
	for _, m := range b.members {
		if m.process != nil && m.process.core != nil {
			return m.process.core.Tracker.Census(clock), true
		}
	}
	return tracker.Census{}, false
}

// SetLine changes what the broadcaster's line carries, in bytes a second. The origin is not told.
func (b *Broadcaster) SetLine(upload float64) {
	for _, m := range b.members {
		m.link.SetRates(b.now, upload/float64(len(b.members)), 0)
	}
}

// announcement is what a member has announced.
type announcement struct {
	stream.Mark
	Raw   []byte // the manifest
	Leads bool
}

// note records that a member has announced a segment. A number that comes again with
// another manifest gets another line, so that the score finds it.
func (b *Broadcaster) note(by int, seg announcement) {
	due := record.Millis(seg.Due - b.env.Epoch)
	for i := range slices.Backward(b.lines) {
		line := &b.lines[i]
		if line.Seq != seg.Seq || line.DueMs != due || line.manifest != nil && !bytes.Equal(line.manifest, seg.Raw) {
			continue
		}
		if len(b.members) > 1 && !slices.Contains(line.By, by) && record.Millis(b.now-record.Failover) <= line.HandedMs {
			if line.By = append(slices.Clip(line.By), by); seg.Leads && b.members[by].far != nil { // its word was overtaken
				slices.Reverse(line.By)
			}
			b.cfg.Note(b.noted-len(b.lines)+i, line.Segment)
		}
		return
	}
	line, use := b.feeder.lineOf(seg.Due-b.env.Epoch), b.Usage()
	line.Seq, line.DueMs, line.AnnouncedMs, line.SentBytes = seg.Seq, due, record.Millis(b.now), b.earlier+use.Sent()-use.Buffered
	for _, m := range b.members {
		if m.far != nil {
			line.SentBytes += m.far.earlier + m.far.Sent
		}
	}
	if len(b.members) > 1 {
		line.By = []int{by}
	}
	b.cfg.Note(b.noted, line)
	b.noted++
	// A member that was frozen or cut off may announce a place again until the next entry reaches it, however old that is.
	forgotten := max(len(b.lines)-int(longestMemory/b.feeder.format.Segment), 0)
	b.lines = append(b.lines[forgotten:], notedLine{line, seg.Raw})
}

// longestMemory is how long a line is kept for that.
const longestMemory = 30 * time.Minute
