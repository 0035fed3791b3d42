package ledger_test

import (
	"flag"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/ledger"
	"layermesh/internal/ledger/store"
)

var (
	seeds     = flag.Uint64("seeds", 3000, "how many seeds the model is run on")
	firstSeed = flag.Uint64("first-seed", 1, "the first of them")
)

// trial is a world in which things fail at random.
type trial struct {
	*world
	size     int
	images   map[*node][]*store.Mem
	diskLost bool // that of an origin which is alone
	amended  bool
}

// runTrial returns the first promise that a seed breaks.
func runTrial(seed uint64, opened func(*ledger.Ledger, mesh.Time)) (err error) {
	defer func() {
		if p := recover(); p != nil {
			err = fmt.Errorf("panic: %v", p)
		}
	}()
	size := []int{1, 3, 3, 3, 3, 5}[seed%6]
	f := format
	if seed/6%3 == 0 {
		f.Segment, f.Delay = 500*ms, 3*sec
	}
	t := &trial{world: newWorld(seed, size, f), size: size, images: map[*node][]*store.Mem{}}
	t.opened, t.audit.quorum = opened, size/2+1
	t.startAll()
	for range 1 + t.rng.IntN(2) {
		t.addEncoder(t.between(0, sec)).plain = t.rng.IntN(3) == 0
	}
	t.run(2 * sec)

	slowest, lag, gap := t.between(ms, 300*ms), t.between(ms, 60*ms), t.between(200*ms, 3*sec)
	t.syncing = func() time.Duration { return t.between(0, slowest) }
	t.latency = func() time.Duration {
		if t.rng.IntN(300) == 0 {
			return t.between(0, 2*sec)
		}
		return t.between(0, lag)
	}
	t.loss = []float64{0, 0, 0.02}[t.rng.IntN(3)]
	for end := t.now + 20*sec; t.now < end; t.run(t.between(0, gap)) {
		t.strike()
	}
	return t.recover()
}

// strike makes one thing fail, or mends one.
func (t *trial) strike() {
	n := t.nodes[t.rng.IntN(len(t.nodes))]
	if leader := t.leader(); leader != nil && t.rng.IntN(2) == 0 {
		n = leader
	}
	t.images[n] = append(t.images[n], n.disk.Snapshot())
	restart := func(n *node) {
		t.after(t.between(0, []time.Duration{100 * ms, 2 * sec, 10 * sec}[t.rng.IntN(3)]), n.start)
	}
	switch t.rng.IntN(14) {
	case 0:
		n.kill()
		restart(n)
	case 1:
		n.cutPower()
		restart(n)
	case 2:
		for _, n := range t.nodes {
			n.cutPower()
			restart(n)
		}
	case 3, 4, 5:
		if t.spoil(n) {
			restart(n)
		}
	case 6:
		t.freeze(n, t.between(0, 5*sec))
	case 7, 8:
		t.isolate(n, true)
		t.after(t.between(0, 6*sec), func() { t.isolate(n, false) })
	case 9:
		t.cutSome()
	case 10:
		if t.size > 1 && t.rng.IntN(3) == 0 {
			n.steady += t.between(0, time.Minute) // as by a hypervisor's fault
		}
		if !t.diskLost { // a wrong clock and no disk is a stated limit
			n.wall = t.between(-time.Minute, time.Minute)
		}
	case 11:
		n.disk.FailOnce(t.rng.IntN(16))
	case 12:
		e := t.encoders[t.rng.IntN(len(t.encoders))]
		if !e.stopped && (!t.diskLost || t.rng.IntN(4) == 0) {
			e.stopped = true
			t.addEncoder(t.between(0, 8*sec))
		}
	case 13:
		t.amend(n)
	}
}

// spoil gives a member a blank or old disk, unless that would make half of them so.
func (t *trial) spoil(n *node) bool {
	suspects := 0
	for _, other := range t.nodes {
		if other.suspect && other != n {
			suspects++
		}
	}
	alone := t.size == 1
	if alone && (n.wall != 0 || len(t.audit.manifests) == 0) || !alone && suspects >= t.size/2 {
		return false
	}
	if n.kill(); t.rng.IntN(2) == 0 {
		n.cutPower()
	}
	old := t.images[n][t.rng.IntN(len(t.images[n]))]
	switch kind := t.rng.IntN(4); {
	case kind == 0:
		n.swapDisk(&store.Mem{})
	case kind == 1 || alone: // for one origin, an image with no witness is a stated limit
		n.swapDisk(old.Copy())
	default:
		n.swapDisk(old.Snapshot())
	}
	if alone && !t.diskLost { // until then it must go on by itself, as a group always must
		n.attend()
	}
	t.diskLost = alone
	return true
}

// freeze stops a process, or a whole machine with its clock.
func (t *trial) freeze(n *node, d time.Duration) {
	if t.now >= n.thaws && n.ledger != nil {
		if n.thaws = t.now + d; t.size > 1 && t.rng.IntN(2) == 0 {
			n.steady -= d
		}
	}
}

// cutSome cuts links at random, each in one direction, those to encoders too.
func (t *trial) cutSome() {
	var ends []string
	for _, n := range t.nodes {
		ends = append(ends, n.cfg.Self)
	}
	for _, e := range t.encoders {
		ends = append(ends, e.name)
	}
	for _, from := range ends {
		for _, to := range ends {
			if pair := [2]string{from, to}; t.rng.IntN(3) == 0 {
				t.cut[pair] = true
				t.after(t.between(0, 6*sec), func() { t.cut[pair] = false })
			}
		}
	}
}

// amend replaces a member: another is added, and then it is removed. Either step may fail.
func (t *trial) amend(old *node) {
	if t.size == 1 || t.amended {
		return
	}
	t.amended, t.audit.quorum = true, 0
	fresh := t.addNode(old.cfg.Members)
	fresh.start()
	var try func(a ledger.Amendment, left int)
	try = func(a ledger.Amendment, left int) {
		via, answered := t.nodes[t.rng.IntN(len(t.nodes))], false
		via.call(func(now mesh.Time) {
			via.ledger.Amend(now, a, func(err error) {
				if answered = err == nil; answered && a.Add != "" {
					t.after(t.between(0, sec), func() { try(ledger.Amendment{Remove: old.cfg.Self}, 5) })
				}
			})
		})
		t.after(sec, func() {
			if !answered && left > 0 {
				try(a, left-1)
			}
		})
	}
	try(ledger.Amendment{Add: fresh.cfg.Self}, 5)
}

// recover mends everything, and requires the broadcast to go on by itself, with every promise kept.
func (t *trial) recover() error {
	clear(t.cut)
	t.loss, t.latency, t.syncing = 0, func() time.Duration { return 10 * ms }, func() time.Duration { return 5 * ms }
	for _, n := range t.nodes {
		n.disk.Heal()
	}
	t.startAll()
	t.addEncoder(0)
	t.run(3 * sec)
	if n := t.nodes[0]; t.diskLost && n.status().Last.Seq == 0 {
		n.call(func(now mesh.Time) { n.ledger.Witness(now, t.audit.manifests[t.audit.last]) })
	}
	var err error
	for range 10 {
		before := t.audit.last
		if t.run(2 * sec); t.audit.broken != nil {
			break
		}
		if err = t.settled(before); err == nil {
			break
		}
	}
	if err != nil {
		t.audit.fail("%v", err)
	}
	return t.audit.finish(t.diskLost)
}

// settled requires new segments since a number, and every member to have them, and the leader's time.
func (t *trial) settled(before uint32) error {
	leader := t.leader()
	if leader == nil || t.audit.last == before {
		return fmt.Errorf("the broadcast has not resumed")
	}
	want := leader.status()
	for _, n := range t.nodes {
		got := n.status()
		member := slices.ContainsFunc(want.Members, func(m ledger.Member) bool { return m.Address == n.cfg.Self })
		switch {
		case !member && got.Serving:
			return fmt.Errorf("%s is serving, and is no member", n.cfg.Self)
		case !member:
		case got.Problem != nil || got.Last.Seq <= before:
			return fmt.Errorf("%s is at %d of %d: %v", n.cfg.Self, got.Last.Seq, t.audit.last, got.Problem)
		case (got.Time-want.Time).Abs() > 100*ms || got.Clock != want.Clock:
			return fmt.Errorf("%s's clock is %v from the leader's, and named %x, not %x", n.cfg.Self, got.Time-want.Time, got.Clock, want.Clock)
		case got.Jumped != 0 && !t.diskLost:
			return fmt.Errorf("the numbers jumped to %d", got.Jumped)
		}
	}
	return nil
}

// failures runs trials on every core, until enough have failed.
func failures(first, count uint64, enough int, opened func(*ledger.Ledger, mesh.Time)) (found []string) {
	var next atomic.Uint64
	var mu sync.Mutex
	var all sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		all.Go(func() {
			for i := next.Add(1) - 1; i < count; i = next.Add(1) - 1 {
				if err := runTrial(first+i, opened); err != nil {
					mu.Lock()
					if found = append(found, fmt.Sprintf("seed %d: %v", first+i, err)); len(found) >= enough {
						next.Store(count)
					}
					mu.Unlock()
				}
			}
		})
	}
	all.Wait()
	return found
}

func TestModelNoFaultReusesANumberLeavesAGapOrLosesASegment(t *testing.T) {
	for _, failure := range failures(*firstSeed, *seeds, 20, nil) {
		t.Error(failure)
	}
}

func TestModelCatchesAMemberThatVotesTooSoon(t *testing.T) {
	for first := range uint64(20) { // about one seed in sixty shows it
		for _, failure := range failures(first*50, 50, 50, ledger.VoteAtOnce) {
			if strings.Contains(failure, "signed twice") {
				t.Log(failure)
				return
			}
		}
	}
	t.Error("no number was signed twice")
}

func TestModelRepeatsFromItsSeed(t *testing.T) {
	run := func() (signed []stream.Heading) {
		w := newWorld(7, 3, format)
		w.latency = func() time.Duration { return w.between(0, 50*ms) }
		w.startAll()
		w.addEncoder(0)
		for range 5 {
			w.run(4 * sec)
			n := w.leader()
			n.cutPower()
			w.after(sec, n.start)
		}
		for seq := range w.audit.last {
			h := w.audit.manifests[seq+1].Heading
			h.Due = w.audit.first[seq+1]
			signed = append(signed, h)
		}
		return signed
	}
	if a, b := fmt.Sprint(run()), fmt.Sprint(run()); a != b || len(a) < 100 {
		t.Errorf("one seed gave\n%s\nand then\n%s", a, b)
	}
}
