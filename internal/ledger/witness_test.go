package ledger_test

import (
	"fmt"
	"testing"
	"time"

	"layermesh/internal/lab/known"
	"layermesh/internal/ledger"
	"layermesh/internal/ledger/store"
	"layermesh/internal/network/programme"
)

// The answer to a segment is lost with the disk, and its repeat lies for a while in a buffer.
func TestTheFirstRequestAfterALostDiskIsNotAiredAgainIfItWasHeldUp(t *testing.T) {
	w, n := quietOrigin()
	again := segment(1)
	again.Receipt, _ = n.submit(segment(0))
	w.run(sec)
	n.submit(again)
	n.comeBack(&store.Mem{}, 0)
	w.run(100 * ms)
	n.submit(ledger.Handover{Receipt: again.Receipt})
	n.release(t)
	w.run(3 * sec)
	if n.submit(again); w.audit.broken != nil {
		t.Error(w.audit.broken)
	}
}

func TestAnOriginThatWakesTakesItsBacklogBeforeItPromisesAPause(t *testing.T) {
	w, n := quietOrigin()
	n.submit(segment(0))
	n.thaws = w.now + 7*sec
	w.run(7*sec + 200*ms)
	h := segment(1)
	h.Age = 6*sec + 200*ms
	if _, err := n.submit(h); err != nil {
		t.Error(err)
	}
}

func TestAnOriginKilledAtRandomTakesEverySegment(t *testing.T) {
	for seed := range uint64(5) {
		f := format
		f.Segment = 250 * ms
		w := newWorld(seed, 1, f)
		w.startAll()
		n, e := w.nodes[0], w.addEncoder(sec)
		for range 40 {
			w.run(w.between(300*ms, 1500*ms))
			n.kill()
			w.run(w.between(0, time.Duration(seed)*sec))
			n.start()
		}
		w.wantKept(t, false)
		for seq := range w.audit.last {
			if got := w.audit.video[seq+1]; got != fmt.Sprint(e.name, "/", seq) {
				t.Fatalf("on seed %d, number %d has %q", seed, seq+1, got)
			}
		}
	}
}

// An image is taken. The next segment is signed, but its answer is lost, and the encoder drops it. HLS names a segment by its number and its run.
func TestANumberThatAnImageUsesAgainHasAnotherAddress(t *testing.T) {
	for _, dropped := range []bool{true, false} {
		w, n := quietOrigin()
		last, _ := n.submit(segment(0))
		disk := n.disk.Snapshot()
		w.run(sec)
		next := segment(1)
		next.Receipt = last
		first, _ := n.submit(next)
		signed := n.status().Time
		n.kill()
		n.restartOn(disk)
		w.run(500 * ms)
		if dropped {
			next = segment(2)
		}
		next.Receipt, next.Clock = last, signed+500*ms
		n.submit(next) // its first request is asked for again, with a fresh time
		w.run(100 * ms)
		next.Clock += 100 * ms
		again, err := n.submit(next)
		if err != nil || again.Seq != first.Seq || (again.Run.Due != first.Run.Due) != dropped {
			t.Errorf("with a segment dropped %v, %+v was followed by %+v, %v", dropped, first, again, err)
		}
	}
}

// Known issue num-5 (origin): After a rollback to a disk image, a single origin reuses numbers until an encoder, viewer or
// tracker shows it a later segment. To give them time, it makes a new encoder wait 3 s after each start. It also accepts
// `--new` with a name that has been used since. After a restore that it does notice, numbers can be reused if you give `match
// start` with no such witness, while the machine's clock is slow.

func TestAnOldDiskWithNoWitnessReusesNoNumber(t *testing.T) {
	for name, slow := range map[string]time.Duration{"an image": 0, "a copy on a slow clock": 30 * sec} {
		t.Run(name, func(t *testing.T) {
			if known.Bug(t, "num-5", "was signed twice") {
				return
			}
			w := onAir(1, 1)
			n := w.nodes[0]
			disk := n.disk.Snapshot()
			w.run(40 * sec)
			w.encoders[0].stopped, n.wall = true, -slow
			if n.cutPower(); slow > 0 {
				n.restartOn(disk.Copy())
				w.run(sec)
				n.release(t)
			} else {
				n.restartOn(disk)
			}
			w.addEncoder(0)
			w.run(10 * sec)
			w.wantKept(t, true)
		})
	}
}

func TestAnEncoderThatHasHadNoVideoSinceItsReceiptDoesNotReopenAMatch(t *testing.T) {
	w, n := inMatch(t)
	e := w.encoders[0]
	e.stopped = true
	n.obey(t, w.order(programme.End, ""))
	n.comeBack(&store.Mem{}, 20*sec)
	w.run(3 * sec)
	h := segment(0)
	h.Receipt = e.receipt
	if n.submit(h); n.status().Programme.OnAir() {
		t.Error("it is on air")
	}
}
