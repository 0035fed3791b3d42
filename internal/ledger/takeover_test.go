package ledger_test

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestATakeOverBetweenErraticEncodersKeepsTheMatchWhole(t *testing.T) {
	t.Parallel()
	wantErraticTakeOvers(t, true)
}

func TestATakeOverBetweenErraticEncodersThatGiveNoDatesKeepsTheMatchWhole(t *testing.T) {
	t.Parallel()
	wantErraticTakeOvers(t, false)
}

// The feed stalls. The encoder on air then only keeps time, and dies, while the standby works its backlog off. Neither gives dates.
func TestATakeOverFromAnEncoderThatWasHeldUpLeavesNothingOut(t *testing.T) {
	for stall := 1500 * ms; stall <= 4*sec; stall += 500 * ms {
		for survives := range time.Duration(4) {
			w := newWorld(1, 1, format)
			w.startAll()
			active, standby := w.addEncoder(time.Hour), w.addEncoder(time.Hour)
			for i := time.Duration(1); i < 30; i++ {
				ready, standbyReady := i*sec, i*sec+50*ms
				if i > 10 {
					ready, standbyReady = ready+stall, max(standbyReady, 11400*ms+stall+(i-11)*400*ms)
				}
				if i <= 11+survives {
					w.after(ready, active.make)
				}
				w.after(standbyReady, standby.make)
			}
			w.run(28 * sec)
			t.Run(fmt.Sprint(stall, survives.Nanoseconds()), w.wantWholeMatch)
		}
	}
}

func wantErraticTakeOvers(t *testing.T, dated bool) {
	for seed := range uint64(60) {
		w := newWorld(seed, 1, format)
		w.startAll()
		stall := w.between(2*sec, 3*sec)
		for _, lag := range []time.Duration{0, 300 * ms} {
			e := w.addEncoder(time.Hour)
			if dated {
				e.began = w.now + lag + ms
			}
			for i, back := time.Duration(1), 10*sec+stall-lag; i < 24; i++ {
				ready := i*sec + lag + w.between(0, 500*ms)
				if i >= 10 {
					ready = max(ready, back)
					back = ready + w.between(100*ms, 1200*ms)
				}
				w.after(ready, e.make)
			}
		}
		w.run(19 * sec)
		t.Run(fmt.Sprint(seed), w.wantWholeMatch)
	}
}

// wantTakeOverAcrossClocks requires that a standby leaves nothing out, and repeats at most one segment. Both encoders have
// the same video and name the same source, but the standby's indexes, and so its timestamps, are ahead by some segments.
func wantTakeOverAcrossClocks(t *testing.T, ahead int) {
	t.Helper()
	w := newWorld(1, 1, format)
	w.startAll()
	first, second := w.addEncoder(sec), w.addEncoder(sec+300*ms)
	first.source, second.source = "playlist", "playlist"
	first.made, second.made = 100, 100+ahead
	w.run(10950 * ms)
	first.stopped = true
	w.run(30 * sec)
	var index int
	if _, err := fmt.Sscanf(w.audit.video[second.firstAfter(first.receipt.Seq)], second.name+"/%d", &index); err != nil {
		t.Fatal("the standby has not taken over:", err)
	}
	if jump := index - ahead - first.made; jump > 0 {
		t.Errorf("with a clock %d s ahead, the standby left out %d segments", ahead, jump)
	} else if jump < -1 {
		t.Errorf("with a clock %d s ahead, the standby repeated %d segments", ahead, -jump)
	}
}

// firstAfter returns the first later number that has this encoder's video, or 0.
func (e *encoder) firstAfter(seq uint32) uint32 {
	for seq++; seq <= e.w.audit.last; seq++ {
		if strings.HasPrefix(e.w.audit.video[seq], e.name+"/") {
			return seq
		}
	}
	return 0
}

func TestAMatchBeginsWithWhatReachedTheEncoderAfterItsStart(t *testing.T) {
	for _, inside := range []time.Duration{400 * ms, 3 * sec} {
		w, n := quietOrigin()
		n.obey(t, w.fixture("next"))
		w.run(10 * sec)
		first, e := w.now-inside, w.addEncoder(0)
		e.began = first - sec
		w.run(10*sec + 900*ms)
		if after := w.startMatch(t, first); after < 0 || after > sec {
			t.Errorf("with %v inside the encoder, its first picture is from %v after the start", inside, after)
		} else if live, _ := n.status().Programme.Live(); live.Lag != inside {
			t.Errorf("with %v inside the encoder, the match has a lag of %v", inside, live.Lag)
		}
	}
}

func TestTimestampsThatAreFarApartAreNotTakenForOneClock(t *testing.T) {
	for _, ahead := range []int{-21, -10, 0, 10, 21} {
		wantTakeOverAcrossClocks(t, ahead)
	}
}

func TestTakeOversDoNotAddUpToALongerDelay(t *testing.T) {
	for _, dated := range []bool{false, true} {
		w := newWorld(1, 1, format)
		w.startAll()
		for i := range 6 { // each is restarted, and so cuts its segments 200 ms later than the last
			first, e := w.now+sec, w.addEncoder(sec)
			if dated {
				e.began = w.now + ms
			}
			if w.run(5 * sec); i > 0 {
				w.encoders[i-1].stopped = true
			}
			w.run(6200 * ms)
			if lag := e.receipt.Due - e.ahead - format.Delay - first - time.Duration(e.kept[len(e.kept)-1].index)*sec; lag > format.Delay/4 {
				t.Fatalf("after %d take-overs, the broadcast is %v further behind", i, lag)
			}
		}
		w.wantKept(t, false)
	}
}

// Both encoders' requests wait in the frozen origin's sockets, and either may be read first.
func TestAFrozenOriginDoesNotTakeItsOwnSilenceForTheFeeds(t *testing.T) {
	for frozen := 1200 * ms; frozen <= 3*sec; frozen += 300 * ms {
		w := newWorld(1, 1, format)
		w.startAll()
		active := w.addEncoder(sec)
		w.run(5 * sec)
		standby := w.addEncoder(750 * ms)
		active.source, standby.source = "one", "another"
		active.stamps, standby.stamps = true, true
		for range 12 {
			w.run(5090 * ms)
			w.nodes[0].thaws = w.now + frozen
			w.run(frozen)
		}
		if seq := standby.firstAfter(0); seq != 0 {
			t.Errorf("with freezes of %v, the standby took over from a healthy encoder at %d", frozen, seq)
		}
	}
}

// The standby's copy of a playlist comes sooner, so both say that a segment took as long to make.
func TestAStandbyWhoseSourceIsAheadKeepsItsLead(t *testing.T) {
	for lead := 2; lead <= 5; lead++ {
		w := newWorld(1, 1, format)
		w.startAll()
		w.run(10 * sec)
		first := w.addEncoder(sec)
		first.source, first.began = "playlist", w.now+ms
		w.run(10 * sec)
		second := w.addEncoder(300 * ms)
		second.source, second.made = "playlist", first.made+lead
		second.began = w.now - time.Duration(second.made)*sec - 700*ms
		w.run(14950 * ms)
		first.stopped = true
		w.run(15 * sec)
		want := fmt.Sprint(second.name, "/", first.kept[len(first.kept)-1].index+1)
		if got := w.audit.video[second.firstAfter(first.receipt.Seq)]; !strings.HasPrefix(got, want) {
			t.Errorf("with a lead of %d s, the standby took over with %q, not %s", lead, got, want)
		}
	}
}
