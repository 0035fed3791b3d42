package ledger_test

import (
	"fmt"
	"testing"
	"time"
)

// twins returns one origin with two encoders of the same feed, so that their indexes agree. The second has it later.
func twins(lag time.Duration) (w *world, first, second *encoder) {
	w = newWorld(1, 1, format)
	w.startAll()
	first, second = w.addEncoder(sec), w.addEncoder(sec+lag)
	w.run(10950 * ms)
	return w, first, second
}

// wantWholeMatch requires that none of the feed was left out, and at most one segment was shown twice.
func (w *world) wantWholeMatch(t *testing.T) {
	t.Helper()
	w.wantKept(t, false)
	var shown []int
	twice := 0
	for seq := uint32(1); seq <= w.audit.last; seq++ {
		var feed, index int
		fmt.Sscanf(w.audit.video[seq], "feed%d/%d", &feed, &index)
		if shown = append(shown, index); seq > 1 && index == shown[seq-2] {
			twice++
		}
		if index != int(seq)-1-twice || twice > 1 {
			t.Fatalf("the feed's segments went out as %v", shown)
		}
	}
}

func TestASecondTakeOverLeavesNothingOut(t *testing.T) {
	for lag := 50 * ms; lag < 900*ms; lag += 100 * ms {
		w, first, second := twins(lag)
		first.stalled = w.now + 3*sec
		if w.run(20 * sec); w.nodes[0].status().Turn != second.name {
			t.Fatal("the standby has not taken over")
		}
		second.stopped = true
		w.run(10 * sec)
		w.wantWholeMatch(t)
	}
}

func TestAStallOfTheFeedDoesNotInterleaveTwoEncoders(t *testing.T) {
	t.Parallel()
	for stall := sec; stall < 6*sec; stall += 300 * ms {
		for lag := 50 * ms; lag < 900*ms; lag += 250 * ms {
			w, first, second := twins(lag)
			first.stalled, second.stalled = w.now+stall, w.now+stall+lag
			w.run(25 * sec)
			t.Run(fmt.Sprint(stall, lag), w.wantWholeMatch)
		}
	}
}
