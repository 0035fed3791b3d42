package ledger_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/ledger"
	"layermesh/internal/ledger/store"
)

// onAir returns a world that has been fed for ten seconds.
func onAir(seed uint64, members int) *world {
	w := newWorld(seed, members, format)
	w.audit.quorum = members/2 + 1
	w.startAll()
	w.addEncoder(sec)
	w.run(10*sec + w.between(100*ms, sec).Truncate(ms))
	return w
}

// wantKept requires every promise to have been kept, and the broadcast to be going on.
func (w *world) wantKept(t *testing.T, jumps bool) {
	t.Helper()
	before := w.audit.last
	w.run(3 * sec)
	if err := w.audit.finish(jumps); err != nil {
		t.Fatal(err)
	} else if w.audit.last < before+2 {
		t.Fatalf("the broadcast went only from %d to %d in 3 s", before, w.audit.last)
	}
}

// leastLead returns the least time that any segment from a number on had to spread.
func (w *world) leastLead(from uint32) time.Duration {
	least := mesh.Never
	for seq := from; seq <= w.audit.last; seq++ {
		least = min(least, w.audit.lead(seq))
	}
	return least
}

func (w *world) follower() *node {
	return w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool { return n.ledger != nil && n != w.leader() })]
}

// amend asks a member for a change, and returns the answer.
func (n *node) amend(a ledger.Amendment) error {
	got := errors.New("no answer")
	n.call(func(now mesh.Time) { n.ledger.Amend(now, a, func(err error) { got = err }) })
	n.w.run(ledger.LongestHold + sec)
	return errors.Join(got, n.w.audit.broken)
}

func wantProblem(t *testing.T, n *node, want error) {
	t.Helper()
	if got := n.status().Problem; !errors.Is(got, want) {
		t.Fatalf("%s says %v, want %v", n.cfg.Self, got, want)
	}
}

func TestTheLossOfTheLeaderHoldsASegmentForUnderASecond(t *testing.T) {
	for name, fault := range map[string]func(*world, *node){
		"killed":           func(_ *world, n *node) { n.kill() },
		"frozen":           func(w *world, n *node) { n.thaws = w.now + 6*sec },
		"cut off":          func(w *world, n *node) { w.isolate(n, true) },
		"its disk failing": func(_ *world, n *node) { n.disk.FailAfter(0) },
		"back blank":       func(w *world, n *node) { n.kill(); n.swapDisk(&store.Mem{}); w.after(100*ms, n.start) },
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(20) {
				w := onAir(seed, 3+2*int(seed%2))
				w.audit.quorum = 0
				name := w.leader().status().Clock
				fault(w, w.leader())
				w.run(8 * sec)
				w.wantKept(t, false)
				if lead, last := w.leastLead(2), w.audit.manifests[w.audit.last]; lead < format.Delay-sec || last.Format.Clock != name || last.Breaks > 0 {
					t.Fatalf("seed %d: a segment had %v to spread, and the last is %+v", seed, lead, last.Heading)
				}
			}
		})
	}
}

func TestMembersThatResignAreRestartedInTurnUnnoticed(t *testing.T) {
	w := onAir(1, 3)
	for range 6 {
		n := w.leader()
		n.call(n.ledger.Resign)
		if w.run(100 * ms); w.leader() == nil || w.leader() == n {
			t.Fatal("the lead was not handed over")
		}
		n.kill()
		w.after(500*ms, n.start)
		w.run(2150 * ms)
	}
	if w.wantKept(t, false); w.leastLead(2) < format.Delay-400*ms {
		t.Errorf("a segment had only %v to spread", w.leastLead(2))
	}
}

func TestWithNoMajorityNothingIsSigned(t *testing.T) {
	w := onAir(1, 3)
	left := w.leader()
	for _, n := range w.nodes {
		if n != left {
			n.kill()
		}
	}
	last := w.audit.last
	w.run(20 * sec)
	if wantProblem(t, left, ledger.ErrNoMajority); w.audit.last != last || len(w.audit.notices) > 0 {
		t.Fatalf("it went from %d to %d, with %d notices", last, w.audit.last, len(w.audit.notices))
	}
	w.startAll()
	w.run(2 * sec)
	w.wantKept(t, false)
}

func TestAnOldDiskAndOneThatLagsElectNobody(t *testing.T) {
	w := onAir(1, 3)
	leader, lagging := w.leader(), w.follower()
	third := w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool { return n != leader && n != lagging })]
	image := third.disk.Snapshot()
	w.isolate(lagging, true)
	w.run(3 * sec)
	leader.kill()
	third.kill()
	third.swapDisk(image)
	w.isolate(lagging, false)
	third.start()
	last := w.audit.last
	w.run(10 * sec)
	if wantProblem(t, third, ledger.ErrCatchingUp); w.audit.last != last {
		t.Fatalf("it went on from %d to %d", last, w.audit.last)
	}
	leader.start()
	w.run(2 * sec)
	w.wantKept(t, false)
}

func TestAGroupThatLosesPowerResumesOnTheEncodersTimeWhateverItsClocksSay(t *testing.T) {
	w := onAir(1, 3)
	name := w.leader().status().Clock
	for i, n := range w.nodes {
		n.cutPower()
		n.wall = time.Duration(i+1) * time.Minute
		w.after(2*sec, n.start)
	}
	w.run(6 * sec)
	w.wantKept(t, false)
	if s := w.leader().status(); s.Clock != name || (s.Time-epoch-w.now).Abs() > 100*ms || w.audit.manifests[w.audit.last].Breaks > 0 {
		t.Errorf("the clock is %v out, and is named %x after %x", s.Time-epoch-w.now, s.Clock, name)
	}
}

func TestWithNoSourceOfTheTimeMostWallClocksAreBelievedUnderANewName(t *testing.T) {
	for wrong := range 3 {
		w := onAir(1, 3)
		name := w.leader().status().Clock
		w.encoders[0].stopped, w.nodes[wrong].wall = true, time.Hour
		for _, n := range w.nodes {
			n.cutPower()
			w.after(2*sec, n.start)
		}
		w.addEncoder(4 * sec)
		w.run(6 * sec)
		w.wantKept(t, false)
		for _, n := range w.nodes {
			if s := n.status(); s.Clock == name || (s.Time-epoch-w.now).Abs() > 50*ms {
				t.Errorf("%s's clock is %v out, and is named %x after %x", n.cfg.Self, s.Time-epoch-w.now, s.Clock, name)
			}
		}
	}
}

func TestAMemberWhoseClockStandsStillOrLeapsIsPutRight(t *testing.T) {
	for _, by := range []time.Duration{-2 * sec, time.Minute} {
		w := onAir(1, 3)
		n := w.follower()
		name := n.status().Clock
		n.steady += by
		w.run(3 * sec)
		w.wantKept(t, false)
		for _, n := range w.nodes {
			if s := n.status(); s.Clock != name || (s.Time-epoch-w.now).Abs() > 50*ms {
				t.Errorf("after a step of %v, %s's clock is %v out", by, n.cfg.Self, s.Time-epoch-w.now)
			}
		}
	}
}

func TestSlowDisksAndLongPathsStillElectALeader(t *testing.T) {
	w := newWorld(1, 3, format)
	w.syncing, w.latency = func() time.Duration { return w.between(400*ms, 600*ms) }, func() time.Duration { return 75 * ms }
	w.startAll()
	w.addEncoder(15 * sec)
	w.run(30 * sec)
	w.leader().kill()
	w.run(30 * sec)
	if w.wantKept(t, false); w.audit.lead(w.audit.last) < format.Delay/2 {
		t.Errorf("the last segment had %v to spread", w.audit.lead(w.audit.last))
	}
}

func TestADeadMemberIsReplacedInMidMatch(t *testing.T) {
	w := onAir(1, 3)
	w.audit.quorum = 0
	dead := w.leader()
	dead.kill()
	fresh := w.addNode(dead.cfg.Members)
	w.run(2 * sec)
	add := ledger.Amendment{Add: fresh.cfg.Self}
	if err := w.follower().amend(add); !errors.Is(err, ledger.ErrInvalid) {
		t.Fatalf("adding one that is not running: %v", err)
	}
	fresh.start()
	w.run(sec)
	wantProblem(t, fresh, ledger.ErrOutside)
	if err := w.leader().amend(add); !errors.Is(err, ledger.ErrInvalid) {
		t.Fatalf("making a group of four with two running: %v", err)
	} else if err := w.leader().amend(ledger.Amendment{Remove: w.follower().cfg.Self}); !errors.Is(err, ledger.ErrInvalid) {
		t.Fatalf("leaving a group of two with one running: %v", err)
	}
	for _, a := range []ledger.Amendment{{Remove: dead.cfg.Self}, add, add} {
		if err := w.follower().amend(a); err != nil {
			t.Fatalf("%+v: %v", a, err)
		}
	}
	w.leader().kill()
	dead.start()
	w.run(3 * sec)
	wantProblem(t, dead, ledger.ErrOutside)
	if w.wantKept(t, false); w.leastLead(2) < format.Delay-sec {
		t.Errorf("a segment had only %v to spread", w.leastLead(2))
	}
}

func TestOneOriginGrowsIntoAGroupAndIsThenRetired(t *testing.T) {
	w := onAir(1, 1)
	w.audit.quorum = 0
	first := w.nodes[0]
	for range 3 {
		n := w.addNode(first.cfg.Members)
		n.start()
		w.run(sec)
		if err := first.amend(ledger.Amendment{Add: n.cfg.Self}); err != nil {
			t.Fatal(err)
		}
	}
	if err := first.amend(ledger.Amendment{Remove: first.cfg.Self}); err != nil {
		t.Fatal(err)
	}
	wantProblem(t, first, ledger.ErrOutside)
	if w.wantKept(t, false); w.leastLead(2) < format.Delay-sec {
		t.Errorf("a segment had only %v to spread", w.leastLead(2))
	}
}

func TestADiskFromBeforeThereWasAGroupSignsNothing(t *testing.T) {
	w := onAir(1, 1)
	w.audit.quorum = 0
	first := w.nodes[0]
	image := first.disk.Snapshot()
	for range 2 {
		n := w.addNode(first.cfg.Members)
		n.start()
		w.run(sec)
		if err := first.amend(ledger.Amendment{Add: n.cfg.Self}); err != nil {
			t.Fatal(err)
		}
	}
	first.kill()
	first.swapDisk(image)
	first.cfg.Members = []string{"member0", "member1", "member2"}
	w.encoders[0].stopped = true
	w.addEncoder(sec) // which has no receipt to give the disk away
	w.run(sec)
	first.start()
	w.run(3 * sec)
	if w.wantKept(t, false); len(first.status().Members) != 3 {
		t.Errorf("its members are %v", first.status().Members)
	}
}

func TestOneMemberGoesOnAloneAndPassesOverWhatTheOthersSigned(t *testing.T) {
	w := onAir(1, 3)
	w.audit.quorum = 0
	left := w.follower()
	w.isolate(left, true)
	w.run(5 * sec)
	for _, n := range w.nodes {
		n.kill()
	}
	last := w.audit.last
	w.isolate(left, false)
	left.cfg.Alone = true
	left.start()
	left.attend()
	w.run(5 * sec)
	if w.wantKept(t, true); left.status().Jumped <= last {
		t.Errorf("it jumped to %d, after %d", left.status().Jumped, last)
	}
	w.startAll()
	w.run(3 * sec)
	for _, n := range w.nodes {
		if n != left {
			wantProblem(t, n, ledger.ErrOutside)
		}
	}
	w.wantKept(t, true)
}

func TestABulletinIsTheSameAtEveryMemberAndOutlivesThem(t *testing.T) {
	w := onAir(1, 3)
	if err := w.follower().amend(ledger.Amendment{Topic: stream.Servers, Body: []byte("first")}); err != nil {
		t.Fatal(err)
	}
	second := ledger.Amendment{Topic: stream.Servers, Body: []byte("second")}
	if err := w.follower().amend(second); !errors.Is(err, ledger.ErrReplaced) {
		t.Fatalf("replacing one that was not read: %v", err)
	}
	second.Replaces = w.nodes[0].posts[0].Version
	if err := w.follower().amend(second); err != nil {
		t.Fatal(err)
	}
	want := w.nodes[0].posts[1]
	w.run(20 * sec)
	for _, n := range w.nodes {
		n.cutPower()
		n.posts = nil
	}
	w.startAll()
	w.run(sec)
	for _, n := range w.nodes {
		if fmt.Sprint(n.posts) != fmt.Sprint([]stream.Bulletin{want}) || !n.cfg.Identity().Posted(want) || want.Version <= second.Replaces {
			t.Errorf("%s posted %v, want %v", n.cfg.Self, n.posts, want)
		}
	}
}

func TestADiskFromBeforeThereWasAGroupSignsNothingThoughTheOthersAreSlowToAnswer(t *testing.T) {
	for name, restore := range map[string]func(*store.Mem) *store.Mem{"an image": (*store.Mem).Snapshot, "a backup": (*store.Mem).Copy} {
		t.Run(name, func(t *testing.T) {
			w := onAir(1, 1)
			w.audit.quorum = 0
			first := w.nodes[0]
			old := first.disk.Snapshot()
			for range 2 {
				n := w.addNode(first.cfg.Members)
				n.start()
				w.run(sec)
				if err := first.amend(ledger.Amendment{Add: n.cfg.Self}); err != nil {
					t.Fatal(err)
				}
			}
			first.cfg.Members = []string{"member0", "member1", "member2"}
			for _, n := range w.nodes {
				n.cutPower()
				w.after(10*sec, n.start)
			}
			first.swapDisk(restore(old))
			w.after(3*sec, first.start) // its machine boots sooner
			w.run(20 * sec)
			w.wantKept(t, false)
		})
	}
}

func TestALeaderWhoseClockLeapsIsPutRight(t *testing.T) {
	for seed := range uint64(100) {
		w := onAir(seed, 3)
		w.leader().steady += time.Minute
		w.run(3 * sec)
		if out := w.leader().status().Time - epoch - w.now; out.Abs() > 50*ms {
			t.Fatalf("seed %d: the clock is %v out", seed, out)
		}
	}
}

func TestAfterARebootOfAllARepeatIsAnsweredThoughNobodyHasTheTime(t *testing.T) {
	w := newWorld(1, 3, format)
	w.startAll()
	w.run(sec)
	first, _ := w.follower().submit(segment(0))
	for _, n := range w.nodes {
		n.cutPower()
	}
	w.startAll()
	w.run(500 * ms)
	began, via := w.now, w.follower()
	if again, err := via.submit(segment(0)); err != nil || again.Mark != first.Mark || w.now > began+sec || !via.status().Timed {
		t.Errorf("after %v it got %+v, %v", w.now-began, again.Mark, err)
	}
}

func TestAGroupThatHasLostEveryDiskRecoversFromAViewerAtAnyMember(t *testing.T) {
	w := onAir(1, 3)
	w.audit.quorum, w.encoders[0].stopped = 0, true
	for _, n := range w.nodes {
		n.kill()
		n.swapDisk(&store.Mem{})
	}
	w.startAll()
	w.addEncoder(0)
	w.run(3 * sec)
	wantProblem(t, w.leader(), ledger.ErrLost)
	w.follower().show(w.audit.manifests[w.audit.last])
	w.follower().attend()
	w.run(4 * sec)
	w.wantKept(t, true)
}

func TestAGroupOfOldImagesThatIsFoundOutInTimeReportsNoReuse(t *testing.T) {
	w := onAir(1, 3)
	w.audit.quorum = 0
	var images []*store.Mem
	for _, n := range w.nodes {
		images = append(images, n.disk.Snapshot())
	}
	w.run(5 * sec)
	for i, n := range w.nodes {
		n.kill()
		n.swapDisk(images[i])
	}
	w.startAll()
	w.nodes[0].attend()
	w.run(5 * sec)
	if w.wantKept(t, true); w.leader().status().Reused != 0 {
		t.Errorf("it says that %d was signed twice", w.leader().status().Reused)
	}
}
