package ledger_test

import (
	"testing"

	"layermesh/internal/core/mesh"
	"layermesh/internal/ledger"
	"layermesh/internal/network/programme"
)

// readOften asks a member for the programme every 10 ms for a second. Each that it gives must show the end of the match, and it returns how many it gave.
func (n *node) readOften(t *testing.T) (given int) {
	t.Helper()
	for range 100 {
		n.call(func(now mesh.Time) {
			n.ledger.Confirm(now, func(err error) {
				if err != nil {
					return
				} else if given++; n.status().Programme.OnAir() {
					t.Fatalf("%s gave a programme without an order that had been confirmed", n.cfg.Self)
				}
			})
		})
		n.w.run(10 * ms)
	}
	return given
}

func TestAMemberThatWakesFromAFreezeGivesNoOldProgramme(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		w := onAir(seed, 3+2*int(seed%2))
		n := []*node{w.leader(), w.follower()}[seed/2%2]
		if n.thaws = w.now + 6*sec; seed/4%2 == 0 {
			n.steady -= 6 * sec // its whole machine is frozen, clock and all
		}
		// What is sent at first waits in its sockets. The others then give up their connections.
		w.run(sec)
		w.isolate(n, true)
		end := w.order(programme.End, "")
		w.leader().obey(t, end)
		w.run(n.thaws - w.now)
		w.after(50*ms, func() { w.isolate(n, false) })
		if n.readOften(t) == 0 {
			t.Fatalf("seed %d: it gave no programme within a second of waking", seed)
		}
	}
}

func TestEveryMemberShowsAnOrderFromTheMomentThatItIsConfirmed(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		w := onAir(seed, 3+2*int(seed%2))
		w.latency = func() mesh.Time { return w.between(0, 80*ms) }
		end := w.order(programme.End, "")
		w.awaitConfirmation(end)
		if given := w.follower().readOften(t); given < 50 {
			t.Fatalf("seed %d: it answered only %d reads of 100 in time", seed, given)
		}
	}
}

// What a member has committed is not saved until its next write, so after a power cut it has the order only in its log.
func TestAGroupThatIsBackFromAPowerCutGivesNoOldProgramme(t *testing.T) {
	t.Parallel()
	w := onAir(1, 3)
	end := w.order(programme.End, "")
	w.awaitConfirmation(end)
	for _, n := range w.nodes {
		n.cutPower()
	}
	w.startAll()
	if w.nodes[1].readOften(t) == 0 {
		t.Fatal("it gave no programme within a second of starting")
	}
}

// awaitConfirmation gives the leader an order, and runs until the moment that it is answered.
func (w *world) awaitConfirmation(a ledger.Amendment) {
	leader, answered := w.leader(), false
	leader.call(func(now mesh.Time) { leader.ledger.Amend(now, a, func(error) { answered = true }) })
	for !answered && w.audit.broken == nil {
		w.run(ms)
	}
}
