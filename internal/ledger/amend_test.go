package ledger_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/lab/known"
	"layermesh/internal/ledger"
	"layermesh/internal/network/programme"
)

// ask asks a member for a change, and runs only until it answers.
func (n *node) ask(a ledger.Amendment) (got error) {
	answered := false
	n.call(func(now mesh.Time) { n.ledger.Amend(now, a, func(err error) { got, answered = err, true }) })
	for !answered && n.w.audit.broken == nil {
		n.w.run(ms)
	}
	return got
}

func (w *world) fixture(title string) ledger.Amendment {
	a := w.order(programme.Schedule, title)
	a.Order.Planned = epoch + w.now + 3600*sec
	return a
}

func (n *node) memberList() (all []string) {
	for _, m := range n.status().Members {
		all = append(all, m.Address)
	}
	return all
}

func TestAnOrderIsCarriedOutOnceHoweverManyComeBetween(t *testing.T) {
	w := onAir(1, 3)
	first := w.fixture("final")
	w.follower().ask(first)
	for i := range 60 {
		w.leader().ask(w.fixture(fmt.Sprint("round ", i)))
	}
	want := w.leader().status().Programme.Count
	if err := w.follower().ask(first); err != nil || want != 62 {
		t.Errorf("after %d matches, a repeat got %v", want, err)
	}
	w.run(60 * sec)
	if err := w.follower().ask(first); !errors.Is(err, ledger.ErrExpired) {
		t.Errorf("a minute later, it got %v", err)
	}
	if got := w.leader().status().Programme.Count; got != want {
		t.Errorf("there have been %d matches, and not %d", got, want)
	}
}

func TestAnOrderThatAFrozenMemberHoldsIsNotCarriedOutLate(t *testing.T) {
	for _, members := range []int{1, 3} {
		w := onAir(1, members)
		n := w.leader()
		n.thaws = w.now + 30*sec
		end := w.order(programme.End, "")
		for range 2 { // the second time, it has caught up
			if err := n.ask(end); err == nil {
				t.Errorf("with %d members, it was confirmed", members)
			}
			w.run(5 * sec)
		}
		w.wantKept(t, false)
	}
}

func TestAReplacementIsMadeWholeOrNotAtAll(t *testing.T) {
	t.Parallel()
	made := 0
	for seed := range uint64(20) {
		w := onAir(seed, 5)
		w.audit.quorum = 0
		leader, old := w.leader(), w.follower()
		before := leader.memberList()
		spare := w.addNode(append(slices.Clone(before), "member5"))
		replace := ledger.Amendment{Once: w.once(), Remove: old.cfg.Self, Add: spare.cfg.Self}
		if err := leader.ask(replace); !errors.Is(err, ledger.ErrInvalid) || !slices.Equal(leader.memberList(), before) {
			t.Fatalf("before the spare had started, it got %v, and left %v", err, leader.memberList())
		}
		spare.start()
		w.run(2 * sec)
		leader.call(func(now mesh.Time) { leader.ledger.Amend(now, replace, func(error) {}) })
		w.run(w.between(0, 40*ms))
		leader.kill() // and nobody asks again
		w.run(5 * sec)
		after := w.leader().memberList()
		if slices.Contains(after, spare.cfg.Self) {
			made++
		}
		if len(after) != len(before) {
			t.Fatalf("seed %d: the members are %v", seed, after)
		}
	}
	if made == 0 {
		t.Error("none was made")
	}
}

// shownAsNotDone reports whether a member that is asked now would say that no match has been scheduled.
func (n *node) shownAsNotDone() (shown bool) {
	n.call(func(now mesh.Time) {
		n.ledger.Confirm(now, func(err error) { shown = err == nil && n.status().Programme.Count == 0 })
	})
	n.w.run(ledger.LongestRead + sec)
	return shown
}

func TestAnOrderThatMeetsAHungDiskIsNeverShownAsNotDoneAndThenDone(t *testing.T) {
	for _, members := range []int{1, 3} {
		w := onAir(1, members)
		w.encoders[0].stopped = true
		w.run(20 * sec)
		leader := w.leader()
		w.hangDisks(40 * sec)
		if leader.ask(w.fixture("final")) == nil {
			t.Fatal("the disk has not hung")
		}
		w.run(15 * sec)
		shown := false
		for _, n := range w.nodes {
			shown, n.drag = n.shownAsNotDone() || shown, 0
		}
		w.run(40 * sec)
		if members == 1 {
			leader.cutPower()
			leader.start()
			w.run(5 * sec)
		}
		if notDone := w.leader().shownAsNotDone(); !notDone && (shown || members == 1) {
			t.Errorf("with %d members, it was carried out late, and was shown as not done: %v", members, shown)
		}
	}
}

// Known issue orders-late (origin): If most of a group's disks hang on an order, the command fails, but the order takes effect when they return.
// Reads are refused meanwhile.
func TestAnOrderThatNoDiskOfAGroupSavedInTimeIsNotCarriedOut(t *testing.T) {
	if known.Bug(t, "orders-late", `carried out late`) {
		return
	}
	w := onAir(1, 3)
	w.encoders[0].stopped = true
	w.run(20 * sec)
	w.hangDisks(40 * sec)
	if w.leader().ask(w.fixture("final")) == nil {
		t.Fatal("the disks have not hung")
	}
	for _, n := range w.nodes {
		n.drag = 0
	}
	if w.run(60 * sec); !w.leader().shownAsNotDone() {
		t.Error("it was carried out late")
	}
}

// hangDisks has each member's next save take so long.
func (w *world) hangDisks(d time.Duration) {
	for slices.ContainsFunc(w.nodes, func(n *node) bool { return n.job != nil }) {
		w.run(ms)
	}
	for _, n := range w.nodes {
		n.drag = d
	}
}
