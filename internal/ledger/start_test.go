package ledger_test

import (
	"fmt"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/ledger"
	"layermesh/internal/network/programme"
)

// startMatch gives that order, and returns how long afterwards the first picture that goes out was made.
// The last encoder must have had its first segment ready at the given time.
func (w *world) startMatch(t *testing.T, first time.Duration) time.Duration {
	t.Helper()
	given, last := w.now, w.audit.last
	w.nodes[0].obey(t, w.order(programme.Start, "next"))
	w.run(5 * sec)
	w.wantKept(t, false)
	var index time.Duration
	if _, err := fmt.Sscanf(w.audit.video[last+1], w.encoders[len(w.encoders)-1].name+"/%d", &index); err != nil {
		t.Fatal("the match's first number has no video:", err)
	}
	return first + (index-1)*w.format.Segment - given
}

func TestAMatchBeginsWithTheFirstSegmentThatWasBegunAfterItsStart(t *testing.T) {
	for _, stall := range []time.Duration{0, 3 * sec} {
		for phase := 100 * ms; phase < sec; phase += 200 * ms {
			w, n := quietOrigin()
			n.obey(t, w.fixture("next"))
			first, e := w.now, w.addEncoder(0)
			w.run(10*sec + phase)
			e.stalled = w.now + stall + 50*ms
			w.run(stall)
			if after := w.startMatch(t, first); after < 0 || after > sec {
				t.Errorf("after a stall of %v, its first picture is from %v after the start", stall, after)
			}
		}
	}
}

func TestAStartAsTheOriginReturnsAirsNoBacklogAndNumbersNoBreak(t *testing.T) {
	for _, rebooted := range []bool{false, true} {
		w, n := quietOrigin()
		first := w.now
		w.addEncoder(0)
		w.run(5 * sec)
		if n.ask(w.order(programme.End, "")); rebooted {
			w.encoders[0].stopped, first = true, w.now
			w.addEncoder(0)
			n.cutPower()
		}
		n.kill()
		w.run(30 * sec)
		n.start()
		if after := w.startMatch(t, first); after < 0 {
			t.Errorf("its first picture is from %v before the start", -after)
		}
	}
}

func TestARehearsalThatHasStoppedDoesNotBecomeALiveMatch(t *testing.T) {
	w := onAir(1, 1)
	w.encoders[0].stopped = true
	w.run(4 * sec)
	if w.nodes[0].obey(t, w.fixture("final")); w.nodes[0].status().Programme.OnAir() {
		t.Error("the channel is on air")
	}
}

func TestAnImageFromBeforeTheFirstSegmentWaitsForWitnesses(t *testing.T) {
	w, n := quietOrigin()
	image, e := n.disk.Snapshot(), w.addEncoder(0)
	w.run(10 * sec)
	e.stopped = true
	n.comeBack(image, 10*sec)
	w.addEncoder(0)
	w.run(sec)
	n.call(func(now mesh.Time) { n.ledger.Witness(now, w.audit.manifests[w.audit.last]) })
	n.attend()
	w.run(5 * sec)
	w.wantKept(t, true)
}

func TestARestoredChannelWithNoProgrammeGoesOnAtTheOperatorsWord(t *testing.T) {
	for _, members := range []int{1, 3} {
		w := onAir(1, members)
		for _, n := range w.nodes {
			n.comeBack(n.disk.Copy(), 0)
		}
		w.run(10 * sec)
		n := w.nodes[members-1]
		wantProblem(t, n, ledger.ErrDoubt)
		n.release(t)
		if w.wantKept(t, true); n.status().Programme.Count != 0 {
			t.Errorf("it has the programme %+v", n.status().Programme)
		}
	}
}

func TestSchedulingInAHiccupLeavesAChannelOnAir(t *testing.T) {
	w := onAir(1, 1)
	w.encoders[0].stalled = w.now + 4500*ms
	w.run(4 * sec)
	w.nodes[0].obey(t, w.fixture("final"))
	w.wantKept(t, false)
}

func TestARestoreDoesNotStretchAMatch(t *testing.T) {
	w, n := inMatch(t)
	backup := n.disk.Copy()
	want, _ := n.status().Programme.Live()
	n.obey(t, w.order(programme.End, ""))
	n.obey(t, w.order(programme.Start, "two"))
	n.comeBack(backup, time.Minute)
	w.run(3 * sec)
	n.obey(t, w.order(programme.End, ""))
	if got, _ := n.status().Programme.Latest(); got.End != want.End || got.Last != want.Last || got.Sealed() {
		t.Errorf("it was %+v, and is %+v", want, got)
	}
}

func TestAMatchThatStartsJustAfterTheLastHasTheWholeDelay(t *testing.T) {
	for gap := 100 * ms; gap < 3*sec; gap += 400 * ms {
		w, n := inMatch(t)
		n.call(func(now mesh.Time) { n.ledger.Amend(now, w.order(programme.End, ""), func(error) {}) })
		w.run(gap)
		n.obey(t, w.order(programme.Start, "next"))
		if w.run(4 * sec); w.audit.lead(w.audit.last) < format.Delay-100*ms {
			t.Errorf("after a break of %v, a segment has %v to spread", gap, w.audit.lead(w.audit.last))
		}
	}
}
