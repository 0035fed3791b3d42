package ledger_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"layermesh/internal/ledger"
	"layermesh/internal/network/programme"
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
func (w *world) wantWholeMatch(t *testing.T) { w.wantShownTwice(t, 1) }

func (w *world) wantShownTwice(t *testing.T, most int) {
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
		if index != int(seq)-1-twice || twice > most {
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

func TestEncodersOfOneSourceTakeOverExactlyHoweverFarApart(t *testing.T) {
	for lag := 300 * ms; lag < 5*sec; lag += sec {
		w, first, second := twins(lag)
		first.source, second.source = "playlist", "playlist"
		w.run(2 * sec)
		first.stalled = w.now + 7*sec
		if w.run(20 * sec); second.receipt.Seq == 0 {
			t.Fatal("the standby has not taken over")
		}
		second.stopped = true
		w.run(10 * sec)
		w.wantShownTwice(t, 0)
	}
}

func TestAStandbyTakesOverFromAnEncoderWhoseLineIsALittleTooSlow(t *testing.T) {
	w, first, _ := twins(300 * ms)
	for line := 200 * ms; line <= 1100*ms; line += 300 * ms {
		first.line = line
		w.run(3 * sec)
	}
	w.run(100 * sec)
	if w.wantWholeMatch(t); w.leastLead(1) < format.Delay*3/4-sec {
		t.Errorf("a segment had only %v to spread", w.leastLead(1))
	}
}

func TestAFileAtFullSpeedIsNotSpentInTheMomentThatItMustWait(t *testing.T) {
	for _, restored := range []bool{false, true} {
		w, n := quietOrigin()
		send := func(feed string) (dropped int) {
			for i := 0; i < 20; w.run(2 * ms) {
				h := ledger.Handover{Feed: feed, Index: fmt.Sprint(i), Layers: video(feed, i)}
				if _, err := n.submit(h); errors.Is(err, ledger.ErrCovered) || errors.Is(err, ledger.ErrOverdue) {
					i, dropped = i+1, dropped+1
				} else if err == nil {
					i++
				} else {
					w.run(100 * ms)
				}
			}
			return dropped
		}
		most := send("first")
		if w.run(200 * ms); restored {
			most = 3
			n.comeBack(n.disk.Copy(), 0)
			n.ask(w.order(programme.Start, ""))
		}
		if dropped := send("second"); dropped > most {
			t.Errorf("with a restore %v, %d of 20 were dropped", restored, dropped)
		}
	}
}

func TestAnEncoderThatIsBackAMomentAfterFiveEighthsOfTheDelayLosesNothing(t *testing.T) {
	w, n := quietOrigin()
	n.submit(segment(0))
	next := segment(1)
	next.Age = format.Delay*5/8 + 400*ms // for which it waits to redial
	w.run(format.Segment + next.Age)
	if got, err := n.submit(next); err != nil || got.Breaks > 0 {
		t.Errorf("it got %+v, %v", got, err)
	}
}

// Here the feed stalls when only the first encoder has finished a segment, and both then work their backlog off gradually.
func TestTwoEncodersThatAreBothCatchingUpDoNotTakeTurns(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		w := newWorld(seed, 1, format)
		w.startAll()
		stall := w.between(2*sec, 3*sec)
		for _, lag := range []time.Duration{0, 300 * ms} {
			e := w.addEncoder(time.Hour)
			for i, back := time.Duration(1), 10*sec+stall-lag; i < 24; i++ {
				ready := i*sec + lag
				if ready > 10*sec {
					ready, back = max(ready, back), back+w.between(200*ms, 700*ms)
				}
				w.after(ready, e.make)
			}
		}
		w.run(19 * sec)
		t.Run(fmt.Sprint(seed), w.wantWholeMatch)
	}
}
