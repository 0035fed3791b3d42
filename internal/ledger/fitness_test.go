package ledger_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/ledger"
	"layermesh/internal/ledger/store"
)

// stop ends a member as a signal does.
func (n *node) stop() {
	if n.ledger == nil {
		return
	}
	if n.call(n.ledger.Resign); n.w.leader() == n {
		n.w.run(100 * ms)
	}
	left := false
	for end := n.w.now + sec; !left && n.w.now < end; n.w.run(5 * ms) {
		n.call(func(now mesh.Time) { left = n.ledger.Leave(now) })
	}
	n.kill()
}

func TestMembersRestartCleanlyBesideTheDead(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		w := onAir(seed, 3+2*int(seed%2))
		for range len(w.nodes) / 2 {
			w.follower().kill()
		}
		for _, choose := range []func() *node{w.leader, w.follower, w.leader} {
			w.run(sec)
			n := choose()
			if n.stop(); seed >= 2 {
				n.cutPower()
			}
			w.run(2 * sec)
			n.start()
			w.run(2 * sec)
			w.wantKept(t, false)
		}
	}
}

// The member runs again with only one of the others, and is then put back to an image from while it was stopped, beside the other.
func TestAFarewellIsGoodForOneStart(t *testing.T) {
	t.Parallel()
	resumed := 0
	for i := range 4 {
		w := onAir(1, 3)
		n, first, second := w.nodes[2], w.nodes[i%2], w.nodes[1-i%2]
		n.stop()
		image := n.disk.Snapshot()
		w.isolate(second, i < 2) // or else both hear of this start
		n.start()
		w.run(sec)
		w.isolate(second, true)
		before := w.audit.last
		if w.run(5 * sec); w.audit.last > before+1 {
			resumed++
		}
		first.kill()
		n.kill()
		n.swapDisk(image)
		w.isolate(second, false)
		w.encoders[0].stopped = true
		w.addEncoder(0) // which has no receipt to give the disk away
		n.start()
		w.run(8 * sec)
		first.start()
		w.run(3 * sec)
		w.wantKept(t, false)
	}
	if resumed < 3 {
		t.Errorf("the member ran before it was put back in only %d of the stories", resumed)
	}
}

func TestALeaderWhoseDiskSlowsByDegreesHandsOverToTheQuickest(t *testing.T) {
	t.Parallel()
	w := onAir(1, 5)
	slow, quick := w.leader(), w.follower()
	for range 12 {
		for _, n := range w.nodes {
			if n != quick {
				n.drag += 20 * ms
			}
		}
		slow.drag += 100 * ms
		w.run(sec)
	}
	w.run(20 * sec)
	if w.wantKept(t, false); w.leader() != quick || w.leastLead(2) < format.Delay-sec {
		t.Errorf("%s leads, and a segment had %v to spread", w.leader().cfg.Self, w.leastLead(2))
	}
}

func TestMembersThatCannotSaveAreNoMajority(t *testing.T) {
	t.Parallel()
	w := onAir(1, 3)
	leader := w.leader()
	others := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n == leader })
	others[0].disk.FailAfter(0)
	others[1].drag = time.Hour
	w.run(4 * sec)
	wantProblem(t, leader, ledger.ErrNoMajority)
	others[0].disk.Heal()
	w.run(2 * sec)
	wantProblem(t, leader, nil)
	w.wantKept(t, false)
}

func TestOneThatWaitsToBeAddedKnowsWhetherItCanSave(t *testing.T) {
	t.Parallel()
	w := onAir(1, 1)
	n := w.addNode(w.nodes[0].cfg.Members)
	n.start()
	w.run(sec)
	n.disk.FailAfter(0)
	w.run(2 * sec)
	wantProblem(t, n, ledger.ErrDisk)
	n.disk.Heal()
	w.run(2 * sec)
	wantProblem(t, n, ledger.ErrOutside)
}

func TestAMemberWithAnotherDelayIsRefusedByNameAndStopsNobody(t *testing.T) {
	t.Parallel()
	for i := range 6 {
		w := newWorld(1, 3, format)
		odd := w.nodes[i%3]
		if i < 3 {
			odd.cfg.Format.Delay = 4 * sec
		}
		w.startAll()
		w.addEncoder(sec)
		w.run(5 * sec)
		odd.cfg.Format.Delay = 4 * sec
		for _, n := range w.nodes {
			n.cutPower()
		}
		w.startAll()
		w.run(2 * sec)
		if w.wantKept(t, false); w.audit.manifests[1].Format.Delay != format.Delay {
			t.Errorf("the broadcast took the delay of %s", odd.cfg.Self)
		} else if err := odd.status().Problem; !errors.Is(err, ledger.ErrFormat) || !strings.Contains(err.Error(), "delay_ms is 4000, and must be 8000") {
			t.Errorf("it says: %v", err)
		}
	}
}

func TestTheDelayOfAGroupThatHasNotBeenFedIsChangedOneMemberAtATime(t *testing.T) {
	t.Parallel()
	w := newWorld(1, 3, format)
	w.startAll()
	w.format.Delay = 4 * sec
	for _, n := range w.nodes {
		w.run(3 * sec)
		n.stop()
		n.cfg.Format = w.format
		n.start()
	}
	w.addEncoder(6 * sec)
	w.run(10 * sec)
	if w.wantKept(t, false); w.audit.manifests[1].Format.Delay != 4*sec {
		t.Errorf("the delay is %v", w.audit.manifests[1].Format.Delay)
	}
}

func TestAMemberWhoseDiskHasAnotherLadderStarts(t *testing.T) {
	t.Parallel()
	w := onAir(1, 3)
	n := w.follower()
	n.kill()
	n.cfg.Format.Ladder = []int{300, 600}
	n.start()
	w.wantKept(t, false)
	wantProblem(t, n, nil)
}

// The others no longer call it, since it has been replaced, and its first call to them is lost.
func TestAnImageFromATimeAloneGivesWayToTheGroupThatGrewAgain(t *testing.T) {
	t.Parallel()
	w := onAir(1, 3)
	left := w.nodes[0]
	for _, n := range w.nodes {
		n.kill()
	}
	w.audit.quorum, left.cfg.Alone = 0, true
	left.start()
	w.run(12 * sec)
	image := left.disk.Snapshot()
	for _, n := range w.nodes[1:] {
		n.swapDisk(&store.Mem{})
		n.start()
		w.run(2 * sec)
		if err := left.amend(ledger.Amendment{Add: n.cfg.Self}); err != nil {
			t.Fatal(err)
		}
	}
	if err := w.nodes[1].amend(ledger.Amendment{Remove: left.cfg.Self}); err != nil {
		t.Fatal(err)
	}
	left.kill()
	w.run(10 * sec)
	left.swapDisk(image)
	w.isolate(left, true)
	left.start()
	w.isolate(left, false)
	w.run(400 * ms)
	wantProblem(t, left, ledger.ErrOutside)
}

func TestARequestThatWasHeldUpDuringARebootDoesNotPutTheClockBack(t *testing.T) {
	t.Parallel()
	for _, members := range []int{1, 3} {
		for _, wall := range []time.Duration{0, 3 * sec, -3 * sec} {
			w := onAir(1, members)
			name, e := w.leader().status().Clock, w.encoders[0]
			for _, n := range w.nodes {
				n.cutPower()
				n.wall = wall
			}
			w.run(2 * sec)
			held := e.handover(e.queue[0])
			w.run(900 * ms)
			w.startAll()
			for _, n := range w.nodes {
				n.call(func(now mesh.Time) { n.ledger.Submit(now, held, func(ledger.Receipt, error) {}) })
			}
			w.run(2 * sec)
			w.wantKept(t, false)
			if s := w.leader().status(); s.Clock != name || (s.Time-epoch-w.now).Abs() > 50*ms {
				t.Errorf("with %d members and wall clocks %v out, the clock is %v out, and is named %x after %x", members, wall, s.Time-epoch-w.now, s.Clock, name)
			}
		}
	}
}

// These trials have clean stops too, after which any image may come back.
func TestModelNoFarewellLetsAnOldDiskIn(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seeds/20; seed++ {
		size := 3 + 2*int(seed%3/2)
		trial := &trial{world: onAir(seed, size), size: size, images: map[*node][]*store.Mem{}}
		for range 20 {
			if n := trial.nodes[trial.rng.IntN(len(trial.nodes))]; trial.rng.IntN(2) == 0 {
				n.stop()
				trial.images[n] = []*store.Mem{n.disk.Snapshot()}
				trial.after(trial.between(0, 2*sec), n.start)
			} else {
				trial.strike()
			}
			trial.run(trial.between(0, 2*sec))
		}
		if err := trial.recover(); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

func TestTwoMembersThatStopCleanlyBesideADeadOneStartAgain(t *testing.T) {
	w := onAir(1, 3)
	w.nodes[2].kill()
	w.run(2 * sec)
	w.nodes[0].stop()
	w.nodes[1].stop()
	w.nodes[0].start()
	w.nodes[1].start()
	w.run(3 * sec)
	w.wantKept(t, false)
}

func TestThreeOfFiveThatStopCleanlyStartAgain(t *testing.T) {
	w := onAir(1, 5)
	w.nodes[3].kill()
	w.nodes[4].kill()
	w.run(2 * sec)
	for _, step := range []func(*node){(*node).stop, (*node).start} {
		for _, n := range w.nodes[:3] {
			step(n)
		}
	}
	w.run(3 * sec)
	w.wantKept(t, false)
}

// A and B stop together. A answers B and C for just long enough for them to go on. Then C dies, and B is put back.
func TestAJointFarewellIsGoodForOneStart(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		w := onAir(1, 3)
		a, b, c := w.nodes[0], w.nodes[1], w.nodes[2]
		c.kill()
		w.run(2 * sec)
		a.stop()
		b.stop()
		image, last := b.disk.Snapshot(), w.audit.last
		a.drag = time.Hour
		w.startAll()
		w.run(45 * ms)
		w.isolate(a, true)
		if w.run(10 * sec); w.audit.last == last {
			t.Fatal("the others did not go on")
		}
		if c.kill(); restarts {
			a.job, a.drag = nil, 0
			a.comeBack(a.disk, 0)
		}
		b.comeBack(image, sec)
		w.isolate(a, false)
		w.run(5 * sec)
		wantProblem(t, b, ledger.ErrCatchingUp)
	}
}
