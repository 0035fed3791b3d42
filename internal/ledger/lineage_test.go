package ledger_test

import (
	"fmt"
	"slices"
	"testing"

	"layermesh/internal/core/mesh"
	"layermesh/internal/ledger"
	"layermesh/internal/ledger/store"
)

// afterLoss returns a group that has had some elections, has replaced a member, and has then lost every disk, and that member's machine.
func afterLoss(t *testing.T) (w *world, retired *node, members []*node) {
	w = onAir(1, 3)
	w.audit.quorum = 0
	for range 5 {
		n := w.leader()
		n.stop()
		n.start()
		w.run(sec)
	}
	retired, members = w.nodes[2], []*node{w.nodes[0], w.nodes[1], w.addNode([]string{"member0", "member1", "member3"})}
	members[2].start()
	for _, a := range []ledger.Amendment{{Remove: "member2"}, {Add: "member3"}} {
		if err := members[0].amend(a); err != nil {
			t.Fatal(err)
		}
	}
	for _, n := range members {
		n.kill()
		n.swapDisk(&store.Mem{})
		n.cfg.Members = members[2].cfg.Members
	}
	return w, retired, members
}

func TestARetiredMembersLogDoesNotRefillDisksThatWereLost(t *testing.T) {
	t.Parallel()
	w, _, members := afterLoss(t)
	w.encoders[0].stopped = true
	w.addEncoder(sec)
	w.startAll()
	w.run(5 * sec)
	for _, n := range members {
		wantProblem(t, n, ledger.ErrLost)
	}
}

func TestALogFromBeforeEveryDiskWasLostReplacesNoLaterOne(t *testing.T) {
	t.Parallel()
	for _, restored := range []bool{false, true} {
		w, retired, members := afterLoss(t)
		members[0].attend()
		retired.kill()
		for _, n := range members {
			n.start()
		}
		w.run(15 * sec)
		jumped := members[0].status().Jumped
		retired.start()
		w.run(2 * sec)
		for _, n := range members {
			n.cutPower()
		}
		if restored {
			members[0].swapDisk(retired.disk.Snapshot())
		}
		w.startAll()
		w.run(3 * sec)
		w.wantKept(t, true)
		for _, n := range members {
			if wantProblem(t, n, nil); n.status().Jumped != jumped || jumped == 0 {
				t.Errorf("%s has a log that jumped to %d, and not to %d", n.cfg.Self, n.status().Jumped, jumped)
			}
		}
	}
}

// shrunk returns a group of three from which all but the first have been retired.
func shrunk(t *testing.T) *world {
	w := onAir(1, 3)
	w.audit.quorum = 0
	for _, n := range w.nodes[1:] {
		w.nodes[0].obey(t, ledger.Amendment{Remove: n.cfg.Self})
		w.run(sec)
		n.kill()
	}
	return w
}

func TestTheLastMemberToBeRetiredDoesNotRestartAsTheOrigin(t *testing.T) {
	w := shrunk(t)
	n := w.nodes[2]
	n.cfg.Members = nil
	w.isolate(n, true)
	n.start()
	w.run(3 * sec)
	wantProblem(t, n, ledger.ErrOutside)
}

func TestARetiredMemberDoesNotStopAnOriginThatHasLostItsDisk(t *testing.T) {
	w := shrunk(t)
	n := w.nodes[0]
	n.cfg.Members = nil
	n.comeBack(&store.Mem{}, 20*sec)
	n.attend()
	w.run(3 * sec)
	w.nodes[1].start()
	w.run(3 * sec)
	w.wantKept(t, true)
}

// A program that took it for a single origin would wait for it to catch up, before it listened to anyone.
func TestAnOriginThatStopsWhileItGrowsNamesTheMemberThatItWaitsFor(t *testing.T) {
	w := onAir(1, 1)
	n := w.nodes[0]
	added := w.addNode([]string{"member0", "member1"})
	added.start()
	w.run(2500 * ms)
	n.call(func(now mesh.Time) { n.ledger.Amend(now, ledger.Amendment{Add: added.cfg.Self}, func(error) {}) })
	w.run(7 * ms)
	n.job = nil
	if n.comeBack(n.disk, sec); len(n.status().Members) != 2 {
		t.Errorf("its members are %+v", n.status().Members)
	}
	w.run(3 * sec)
	w.wantKept(t, false)
}

func TestTheOnlyOriginCanTakeARetiredMembersAddress(t *testing.T) {
	w := shrunk(t)
	n := w.nodes[0]
	n.cfg.Self, n.cfg.Members = w.nodes[2].cfg.Self, nil
	n.comeBack(n.disk, 0)
	w.run(sec)
	w.wantKept(t, false)
}

func TestABlankMemberCatchesUpThoughAllThatItsSettingsNameHaveBeenReplaced(t *testing.T) {
	t.Parallel()
	for _, powerCut := range []bool{false, true} {
		w := onAir(1, 3)
		w.audit.quorum = 0
		first := w.nodes[0]
		for _, old := range w.nodes[1:3] {
			fresh := w.addNode(append(first.memberList(), fmt.Sprint("member", len(w.nodes))))
			fresh.start()
			w.run(sec)
			if err := first.amend(ledger.Amendment{Remove: old.cfg.Self, Add: fresh.cfg.Self}); err != nil {
				t.Fatal(err)
			}
			w.run(2 * sec)
			old.kill()
		}
		first.kill()
		first.swapDisk(&store.Mem{})
		for _, n := range w.nodes[3:] {
			if powerCut {
				n.cutPower()
				n.start()
			}
		}
		first.start()
		w.run(5 * sec)
		wantProblem(t, first, nil)
		if st := first.status(); st.Doubts > 0 || !slices.Equal(first.memberList(), []string{"member0", "member3", "member4"}) {
			t.Errorf("it has %d doubts, and the members %v", st.Doubts, first.memberList())
		}
	}
}
