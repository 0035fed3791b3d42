package ledger_test

import (
	"slices"
	"testing"

	"layermesh/internal/core/mesh"
	"layermesh/internal/ledger"
	"layermesh/internal/ledger/store"
)

// These two stories need five members and exact timing, so random faults seldom tell them.

// cast returns a group of five that has signed one segment: its leader, and the others.
func cast() (w *world, leader, a, b, c, d *node) {
	w = newWorld(1, 5, format)
	w.startAll()
	w.run(sec)
	leader = w.leader()
	leader.submit(segment(0))
	w.run(100 * ms)
	rest := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n == leader })
	return w, leader, rest[0], rest[1], rest[2], rest[3]
}

// only leaves the given members in touch with each other, and cuts off the rest from everyone.
func (w *world) only(together ...*node) {
	clear(w.cut)
	for _, n := range w.nodes {
		if !slices.Contains(together, n) {
			w.isolate(n, true)
		}
	}
}

func (n *node) restartBlank() {
	n.kill()
	n.swapDisk(&store.Mem{})
	n.start()
}

// offerOther has whoever leads among some members try another segment for the second place, and then requires every promise to have been kept.
func (w *world) offerOther(t *testing.T, via *node) {
	t.Helper()
	w.run(sec)
	via.submit(segment(2))
	clear(w.cut)
	w.tap = nil
	w.addEncoder(2 * sec)
	w.run(3 * sec)
	w.wantKept(t, false)
}

func TestAVoteThatWasForgottenElectsNobody(t *testing.T) {
	w, leader, candidate, forgetful, late, other := cast()
	var held []byte
	w.tap = func(from, to string, message []byte) bool {
		kind := ledger.RaftType(message)
		if kind == "MsgVote" && to == late.cfg.Self && held == nil {
			held = message
			return true
		}
		return kind == "MsgPreVote" && from != candidate.cfg.Self
	}
	for w.only(candidate, forgetful, late); held == nil; {
		w.run(ms)
	}
	w.run(50 * ms) // for one vote to arrive
	candidate.thaws, candidate.steady = w.now+sec, candidate.steady-sec

	w.only(leader, forgetful, late, other)
	forgetful.restartBlank()
	w.run(400 * ms)
	w.only(leader, forgetful, other)
	if got, err := leader.submit(segment(1)); err != nil || got.Seq != 2 {
		t.Fatalf("the old leader gave %d, %v", got.Seq, err)
	}
	w.run(candidate.thaws - w.now)
	w.only(candidate, forgetful, late)
	late.call(func(now mesh.Time) { late.ledger.Receive(now, candidate.cfg.Self, held) })
	w.offerOther(t, candidate)
}

func TestAnAcknowledgementThatWasForgottenCommitsNothingThatCanBeLost(t *testing.T) {
	w, leader, forgetful, late, c, d := cast()
	w.tap = func(_, _ string, message []byte) bool { return ledger.RaftType(message) == "MsgPreVote" }
	w.only(leader, forgetful)
	leader.call(func(now mesh.Time) { leader.ledger.Submit(now, segment(1), func(ledger.Receipt, error) {}) })
	w.run(50 * ms)
	w.only(forgetful, late, c, d)
	forgetful.restartBlank()
	w.run(200 * ms)
	w.only(leader, late)
	if w.run(200 * ms); w.audit.last != 2 {
		t.Fatal("the leader did not count the acknowledgement")
	}
	w.only(forgetful, c, d)
	w.tap = nil
	w.offerOther(t, c)
}
