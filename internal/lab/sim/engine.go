package sim

import (
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/lab/emulate"
	"layermesh/internal/lab/footprint"
	"layermesh/internal/lab/link"
)

// The network is a star (see emulate.World), and the engine keeps its time at the
// hub, in steps. Once every packet that passes the hub before time T is known,
// a node whose leg is d can run until T+d, and whatever it sends after that
// cannot pass the hub before T+2d. So the nodes of one step need nothing from
// each other, and a node needs a visit only every 2d: the far ones do more work
// each time that their memory is fetched.
//
// A node sees its packets in order of time and then sender, whichever worker
// ran either of them. That is all that makes a run repeatable.

const (
	// shardsPerWorker leaves a worker that finishes early something to take.
	shardsPerWorker = 4
	// With shardNodes, a shard's packets stay in cache from sorting to delivery.
	// With more than maxShards, the places to file them in would not.
	shardNodes = 128
	maxShards  = 256
	// sendAhead is how early a slow link commonly knows that a packet will leave.
	sendAhead = 50 * time.Millisecond
	// maxDays bounds the calendar when round trips differ enormously.
	maxDays = 256
)

// engine runs nodes in virtual time. Node 0 is the broadcaster, and the viewers
// follow in order of address.
type engine struct {
	world *emulate.World
	nodes int
	end   mesh.Time
	step  time.Duration
	lag   time.Duration // the hub starts this far back, so that no node starts past zero
	today int           // the step that is running

	shardBits int // node i is in shard i mod 2^shardBits, so arrivals fill all alike
	shards    []*shard
	days      int // in each worker's calendar; a power of two
	workers   []*worker
	hub       *hub

	_     [64]byte     // keeps what every frame reads off the cache line that workers fight over
	taken atomic.Int64 // shards that some worker has begun today
}

// worker files the packets that are sent while it runs a shard, so that sending
// takes no lock.
type worker struct {
	calendar [][]link.Packet // by the step that will need them, then by shard
	later    []link.Packet   // beyond the calendar
	inbox    inbox
	surveyor *footprint.Surveyor

	crossing      [][]link.Packet // those for the shared lines, by the step in which they reach them
	laterCrossing []link.Packet

	_ [64]byte // keeps two workers off one cache line
}

func addrOf(node int) mesh.Addr {
	if node == 0 {
		return mesh.Origin
	}
	return mesh.FirstViewer + mesh.Addr(node-1)
}

// nodeAt returns the node that an address names, or -1.
func (e *engine) nodeAt(a mesh.Addr) int {
	if i := a - mesh.FirstViewer; i < mesh.Addr(e.nodes-1) {
		return int(i) + 1
	}
	if a == mesh.Origin || a.IsTracker() {
		return 0
	}
	return -1
}

func log2Up(n int) int { return bits.Len(uint(n - 1)) }

// newEngine makes each node with spawn.
func newEngine(world *emulate.World, nodes, workers int, end mesh.Time, spawn func(node int, c link.Carrier) emulate.Node) *engine {
	e := &engine{world: world, nodes: nodes, end: end, step: mesh.Never}
	for i := range nodes {
		leg := world.Leg(addrOf(i))
		e.step, e.lag = min(e.step, 2*leg), max(e.lag, leg)
	}
	e.days = min(1<<log2Up(int((3*e.lag+sendAhead)/e.step)+2), maxDays)
	e.shardBits = log2Up(min(nodes/shardNodes+1, maxShards))
	if workers > 1 {
		e.shardBits = max(e.shardBits, log2Up(workers*shardsPerWorker))
	}
	for i := range 1 << e.shardBits {
		s := &shard{engine: e, index: i}
		for node := i; node < nodes; node += 1 << e.shardBits {
			leg, n := world.Leg(addrOf(node)), spawn(node, s)
			s.members = append(s.members, member{node: n, wake: n.NextWake(), leg: leg, visit: e.nextVisit(node, leg, 0), period: e.period(leg)})
		}
		e.shards = append(e.shards, s)
	}
	for range workers {
		calendar, crossing := make([][]link.Packet, e.days<<e.shardBits), make([][]link.Packet, e.days)
		e.workers = append(e.workers, &worker{calendar: calendar, crossing: crossing, surveyor: footprint.NewSurveyor()})
	}
	e.hub = &hub{engine: e}
	e.hub.lines = link.NewHub(world, e.hub)
	return e
}

// period returns the steps between a node's visits.
func (e *engine) period(leg time.Duration) int { return int(2 * leg / e.step) }

// nextVisit returns the first step, from the given one on, that visits a node.
func (e *engine) nextVisit(node int, leg time.Duration, from int) int {
	period := e.period(leg)
	return from + period - 1 - (from+node>>e.shardBits)%period
}

// file takes a packet that a node has sent.
func (e *engine) file(w *worker, p *link.Packet) {
	if e.world.Crosses(p) {
		e.fileCrossing(w, p)
	} else {
		e.post(w, p)
	}
}

// post puts a packet where the visit that needs it will look. One that would
// arrive after the end has no such visit.
func (e *engine) post(w *worker, p *link.Packet) {
	node := e.nodeAt(p.To)
	if node < 0 || p.At >= e.end {
		return
	}
	leg := e.world.Leg(p.To)
	day := e.nextVisit(node, leg, int((p.At-leg+e.lag)/e.step)+1)
	if day <= e.today {
		panic("sim: a packet travelled faster than its route allows")
	}
	list := &w.later
	if day < e.today+e.days {
		list = e.page(w, day, node&(1<<e.shardBits-1))
	}
	*list = append(*list, *p)
}

func (e *engine) page(w *worker, day, shard int) *[]link.Packet {
	return &w.calendar[day&(e.days-1)<<e.shardBits|shard]
}

// run takes every node to the end, unless between returns false. It is called
// after each step, with the time at the hub, while no node is running.
func (e *engine) run(between func(now mesh.Time) bool) {
	var working sync.WaitGroup
	begin := make(chan *worker, len(e.workers))
	defer close(begin)
	for range e.workers[1:] {
		go func() {
			for w := range begin {
				e.work(w)
				working.Done()
			}
		}()
	}
	// The longest wait for a visit is two of the longest legs.
	for ; e.now() < e.end+2*e.lag; e.today++ {
		if e.today%(e.days/2) == 0 {
			e.refile()
		}
		e.taken.Store(0)
		working.Add(len(e.workers) - 1)
		for _, w := range e.workers[1:] {
			begin <- w
		}
		e.work(e.workers[0])
		working.Wait()
		e.hub.run()
		if !between(e.now()) {
			return
		}
	}
}

func (e *engine) now() mesh.Time { return mesh.Time(e.today)*e.step - e.lag }

func (e *engine) work(w *worker) {
	for {
		i := int(e.taken.Add(1)) - 1
		if i >= len(e.shards) {
			return
		}
		e.shards[i].run(w)
	}
}

// refile moves into the calendar the packets that it now reaches.
func (e *engine) refile() {
	for _, w := range e.workers {
		later, crossing := w.later, w.laterCrossing
		w.later, w.laterCrossing = later[:0], crossing[:0]
		for i := range later {
			e.post(w, &later[i])
		}
		for i := range crossing {
			e.fileCrossing(w, &crossing[i])
		}
	}
}
