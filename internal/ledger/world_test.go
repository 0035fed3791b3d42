package ledger_test

import (
	"container/heap"
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/ledger"
	"layermesh/internal/ledger/store"
)

const (
	ms    = time.Millisecond
	sec   = time.Second
	epoch = 1_800_000_000 * sec // the true time at which a world begins
)

var (
	key    = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	format = stream.Format{Segment: sec, Delay: 8 * sec, Ladder: []int{400, 500}}
)

// world is some members and encoders, in virtual time.
type world struct {
	rng    *rand.Rand
	now    time.Duration // since the epoch
	events events
	format stream.Format

	nodes    []*node
	encoders []*encoder
	audit    audit

	latency func() time.Duration // of a message
	syncing func() time.Duration // of a job on a disk
	loss    float64
	cut     map[[2]string]bool
	arrival map[link]time.Duration // of the last message on each
	opened  func(*ledger.Ledger, mesh.Time)
	tap     func(from, to string, message []byte) (lose bool)
}

type link struct {
	from, to string
	lane     ledger.Lane
}

type event struct {
	at    time.Duration
	order int
	do    func()
}

type events struct {
	queue []event
	count int
}

func (e *events) Len() int      { return len(e.queue) }
func (e *events) Swap(i, j int) { e.queue[i], e.queue[j] = e.queue[j], e.queue[i] }
func (e *events) Push(x any)    { e.queue = append(e.queue, x.(event)) }
func (e *events) Less(i, j int) bool {
	a, b := e.queue[i], e.queue[j]
	return a.at < b.at || a.at == b.at && a.order < b.order
}

func (e *events) Pop() any {
	last := e.queue[len(e.queue)-1]
	e.queue = e.queue[:len(e.queue)-1]
	return last
}

// newWorld returns one with a new group, which has yet to be started.
func newWorld(seed uint64, members int, f stream.Format) *world {
	w := &world{rng: rand.New(rand.NewPCG(seed, 1)), format: f, cut: map[[2]string]bool{}, arrival: map[link]time.Duration{}}
	w.latency, w.syncing = func() time.Duration { return 10 * ms }, func() time.Duration { return 5 * ms }
	w.audit = audit{w: w, manifests: map[uint32]*stream.Manifest{}, first: map[uint32]time.Duration{}, numbers: map[string]uint32{}, video: map[uint32]string{}}
	var addresses []string
	for i := range members {
		addresses = append(addresses, fmt.Sprint("member", i))
	}
	for i := range members {
		w.addNode(addresses).cfg.New = i == members-1
	}
	return w
}

func (w *world) addNode(members []string) *node {
	n := &node{w: w, disk: &store.Mem{}, steady: w.between(0, time.Hour).Truncate(ms)}
	n.cfg = ledger.Config{Key: key, Name: "final", Format: w.format, Self: fmt.Sprint("member", len(w.nodes)), Members: members}
	w.nodes = append(w.nodes, n)
	return n
}

func (w *world) between(least, most time.Duration) time.Duration {
	return least + time.Duration(w.rng.Int64N(int64(most-least)+1))
}

func (w *world) after(d time.Duration, do func()) {
	w.events.count++
	heap.Push(&w.events, event{w.now + max(d, 0), w.events.count, do})
}

// run lets time pass, unless a promise is broken first.
func (w *world) run(d time.Duration) {
	end := w.now + d
	for w.events.Len() > 0 && w.events.queue[0].at <= end && w.audit.broken == nil {
		e := heap.Pop(&w.events).(event)
		w.now = e.at
		e.do()
	}
	w.now = end
}

func (w *world) startAll() {
	for _, n := range w.nodes {
		n.start()
	}
}

func (w *world) leader() *node {
	for _, n := range w.nodes {
		if n.ledger != nil && w.now >= n.thaws && n.status().Leads {
			return n
		}
	}
	return nil
}

// carry takes something from one place to another, in order, unless the network loses it.
func (w *world) carry(on link, deliver func()) {
	if w.cut[[2]string{on.from, on.to}] || w.rng.Float64() < w.loss {
		return
	}
	w.arrival[on] = max(w.arrival[on], w.now+w.latency())
	w.after(w.arrival[on]-w.now, deliver)
}

// isolate cuts a member off from all the others, both ways, or mends that.
func (w *world) isolate(n *node, cut bool) {
	for _, other := range w.nodes {
		w.cut[[2]string{n.cfg.Self, other.cfg.Self}], w.cut[[2]string{other.cfg.Self, n.cfg.Self}] = cut, cut
	}
}

// node is one member's machine, and its ledger's host.
type node struct {
	w      *world
	cfg    ledger.Config
	disk   *store.Mem
	ledger *ledger.Ledger // nil while it is down

	steady time.Duration // its steady count, less the world's
	wall   time.Duration // how wrong its wall clock is
	drag   time.Duration // that its disk adds to each job
	boots  int
	thaws  time.Duration // when a freeze ends
	wakeAt time.Duration
	job    func(store.FS) error // that is under way

	suspect   bool   // its disk was spoilt, and it has not caught up since
	had       uint32 // the furthest that any earlier disk of its had saved
	announced []stream.Segment
	posts     []stream.Bulletin
}

func (n *node) now() mesh.Time        { return n.w.now + n.steady }
func (n *node) status() ledger.Status { return n.ledger.Status(n.now()) }

func (n *node) start() {
	if err := n.tryStart(); err != nil {
		n.w.audit.fail("%s cannot start: %v", n.cfg.Self, err)
	}
}

func (n *node) tryStart() (err error) {
	if n.ledger != nil {
		return nil
	}
	n.cfg.Boot, n.cfg.Wall = fmt.Sprint(n.cfg.Self, n.boots), epoch-n.steady+n.wall
	n.cfg.New = n.cfg.New && len(n.w.audit.manifests) == 0 && len(n.w.audit.notices) == 0
	n.disk.Heal()
	if n.ledger, err = ledger.Open(n.now(), n.cfg, n.disk, n, rand.New(rand.NewPCG(n.w.rng.Uint64(), 2))); err != nil {
		return err
	}
	if n.w.opened != nil {
		n.w.opened(n.ledger, n.now())
	}
	n.wakeAt, n.announced, n.cfg.Alone = mesh.Never, nil, false
	n.call(n.ledger.Wake)
	return nil
}

// kill ends the process, at any step of the job that it has on the disk.
func (n *node) kill() {
	if n.job != nil {
		n.disk.FailAfter(n.w.rng.IntN(16))
		_ = n.job(n.disk)
		n.disk.Heal()
	}
	n.ledger, n.job, n.thaws = nil, nil, 0
}

func (n *node) cutPower() {
	n.kill()
	n.disk.PowerLoss(n.w.rng)
	n.boots, n.steady = n.boots+1, -n.w.now.Truncate(ms)
}

// saved returns the furthest number that its disks have held.
func (n *node) saved() uint32 {
	_, last, _ := ledger.Peek(n.disk.Snapshot(), n.cfg)
	return max(n.had, last.Seq)
}

func (n *node) swapDisk(disk *store.Mem) { n.had, n.disk, n.suspect = n.saved(), disk, true }

// call makes one call of the ledger, once the process is not frozen, unless it has died by then.
func (n *node) call(f func(mesh.Time)) {
	w, l := n.w, n.ledger
	again := func(d time.Duration, f func(mesh.Time)) {
		w.after(d, func() {
			if n.ledger == l {
				n.call(f)
			}
		})
	}
	if l == nil {
		return
	} else if w.now < n.thaws {
		again(n.thaws-w.now, f)
		return
	}
	f(n.now())
	n.suspect = n.suspect && !n.status().Serving
	if at := max(l.NextWake()-n.steady, w.now); at < n.wakeAt {
		n.wakeAt = at
		again(at-w.now, func(now mesh.Time) {
			if n.wakeAt == at {
				n.wakeAt = mesh.Never
				if l.Wake(now); l.NextWake() <= now {
					l.Wake(now)
					if l.NextWake() <= now {
						w.audit.fail("%s asks to be woken without end", n.cfg.Self)
					}
				}
			}
		})
	}
}

func (n *node) Send(to string, lane ledger.Lane, message []byte) {
	if n.w.tap != nil && n.w.tap(n.cfg.Self, to, message) {
		return
	}
	for _, other := range n.w.nodes {
		if other.cfg.Self == to {
			n.w.carry(link{n.cfg.Self, to, lane}, func() {
				other.call(func(now mesh.Time) { other.ledger.Receive(now, n.cfg.Self, message) })
			})
		}
	}
}

func (n *node) Save(job func(store.FS) error) {
	if n.job != nil {
		n.w.audit.fail("%s has two jobs on its disk", n.cfg.Self)
	}
	l := n.ledger
	n.job = job
	n.w.after(n.w.syncing()+n.drag, func() {
		if n.ledger == l {
			n.call(func(now mesh.Time) {
				n.job = nil
				l.Saved(now, job(n.disk))
			})
		}
	})
}

func (n *node) Announce(seg stream.Segment) {
	n.announced = append(n.announced, seg)
	n.w.audit.announce(seg)
}

func (n *node) Notify(notice stream.Notice) { n.w.audit.notify(notice) }
func (n *node) Post(b stream.Bulletin)      { n.posts = append(n.posts, b) }
