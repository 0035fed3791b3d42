package ledger_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/ledger"
)

// submit hands a member one segment, and waits for the answer.
func (n *node) submit(h ledger.Handover) (got ledger.Receipt, err error) {
	answered := false
	n.call(func(now mesh.Time) {
		n.ledger.Submit(now, h, func(r ledger.Receipt, refusal error) { got, err, answered = r, refusal, true })
	})
	for end := n.w.now + ledger.LongestHold + sec; !answered && n.w.now < end; {
		n.w.run(ms)
	}
	if !answered {
		err = errors.New("no answer")
	}
	return got, err
}

func segment(index int) ledger.Handover {
	return ledger.Handover{Feed: "own", Index: fmt.Sprint(index), Layers: video("own", index)}
}

func quietOrigin() (*world, *node) {
	w := newWorld(1, 1, format)
	w.startAll()
	w.run(sec)
	return w, w.nodes[0]
}

func TestAStandbyTakesOverWithNoDarkAndTheWholeDelay(t *testing.T) {
	for phase := time.Duration(0); phase < sec; phase += 50 * ms {
		for _, members := range []int{1, 3} {
			w := newWorld(uint64(phase), members, format)
			w.startAll()
			main, _ := w.addEncoder(sec), w.addEncoder(3*sec+phase)
			w.run(10500 * ms)
			if got := w.leader().status().Turn; got != main.name {
				t.Fatalf("at a phase of %v, it is %s's turn", phase, got)
			}
			main.stopped = true
			if members > 1 {
				w.leader().kill() // they may share a machine
			}
			w.run(5 * sec)
			w.wantKept(t, false)
			for seq := uint32(2); seq <= w.audit.last; seq++ {
				if gap := w.audit.manifests[seq].Due - w.audit.manifests[seq-1].Due; (gap - sec).Abs() > 2*ms {
					t.Fatalf("at a phase of %v, segment %d is due %v after the last", phase, seq, gap)
				}
			}
			if lead, least := w.audit.lead(w.audit.last), w.leastLead(2); lead < format.Delay-150*ms || least < format.Delay-sec {
				t.Errorf("at a phase of %v with %d members, segments have %v to spread, and one had %v", phase, members, lead, least)
			}
		}
	}
}

func TestAfterAnOutageNoLiveSegmentWaitsBehindAnOverdueOne(t *testing.T) {
	w := onAir(1, 1)
	n := w.nodes[0]
	n.kill()
	w.run(60 * sec)
	w.syncing = func() time.Duration { return 400 * ms }
	before, back := w.audit.last, w.now
	n.start()
	w.run(20 * sec)
	w.wantKept(t, false)
	voids := uint32(0)
	for seq := before + 1; w.audit.manifests[seq].Sizes[0] == 0; seq++ {
		if voids++; w.audit.lead(seq) > 0 {
			t.Errorf("place %d has no video, and was announced before it was due", seq)
		}
	}
	if took := w.audit.first[before+voids+1] - back; voids < 50 || took > 2*sec {
		t.Errorf("after %d empty places, the first video took %v", voids, took)
	}
	if got, want := w.audit.manifests[w.audit.last].Due, w.audit.manifests[1].Due+time.Duration(w.audit.last-1)*sec; (got - want).Abs() > 200*ms {
		t.Errorf("the timetable has moved by %v", got-want)
	}
}

func TestAnOverdueSegmentIsRefusedAtOnceAndUsesNoNumber(t *testing.T) {
	w, n := quietOrigin()
	n.submit(segment(0))
	n.kill()
	w.run(30 * sec)
	n.start()
	w.run(100 * ms)
	old, began := segment(1), w.now
	old.Age = 29 * sec
	if _, err := n.submit(old); !errors.Is(err, ledger.ErrOverdue) || w.now > began {
		t.Fatalf("after %v: %v", w.now-began, err)
	}
	if got, err := n.submit(segment(30)); err != nil || got.Seq != 2 {
		t.Errorf("the next got %d, %v", got.Seq, err)
	}
}

func TestAPauseIsPromisedWithoutABreakAndNeverTakenBack(t *testing.T) {
	for _, members := range []int{1, 3} {
		w := onAir(1, members)
		e := w.encoders[0]
		cut := func(is bool) {
			for _, n := range w.nodes {
				w.cut[[2]string{e.name, n.cfg.Self}] = is
			}
		}
		cut(true)
		w.run(10 * sec)
		if members > 1 {
			w.leader().kill()
		}
		w.run(10 * sec)
		promised := w.audit.manifests[w.audit.last].Due
		for _, n := range w.audit.notices {
			if n.At > promised-sec || n.Newest.Seq != w.audit.last || !w.nodes[0].cfg.Identity().Issued(n) {
				t.Fatalf("a notice came %v before the last ran out, of segment %d", promised-n.At, n.Newest.Seq)
			}
			promised = max(promised, n.Until)
		}
		if promised < epoch+w.now+sec {
			t.Fatalf("the pause is promised for only %v more", promised-epoch-w.now)
		}
		cut(false)
		w.run(2 * sec)
		w.wantKept(t, false)
	}
}

func TestAnEncoderThatIsCutOffForHalfTheDelayLosesNothing(t *testing.T) {
	w := onAir(1, 1)
	pair := [2]string{w.encoders[0].name, w.nodes[0].cfg.Self}
	w.cut[pair] = true
	w.run(format.Delay / 2)
	w.cut[pair] = false
	w.run(sec)
	if w.wantKept(t, false); len(w.audit.notices) == 0 || w.audit.manifests[w.audit.last].Breaks > 0 || len(w.audit.numbers) != w.encoders[0].made {
		t.Errorf("%d of %d went out, with %d notices", len(w.audit.numbers), w.encoders[0].made, len(w.audit.notices))
	}
}

func TestARepeatGetsItsReceiptAndOtherBytesDoNot(t *testing.T) {
	w, n := quietOrigin()
	first, _ := n.submit(segment(5))
	n.cutPower()
	n.start()
	w.run(5 * sec)
	if again, err := n.submit(segment(5)); err != nil || fmt.Sprint(again) != fmt.Sprint(first) {
		t.Errorf("a repeat got %+v, %v; want %+v", again, err, first)
	}
	for want, change := range map[error]func(*ledger.Handover){
		ledger.ErrConflict: func(h *ledger.Handover) { h.Index = "5" },
		ledger.ErrOverdue:  func(h *ledger.Handover) { h.Index = "4" },
		ledger.ErrInvalid:  func(h *ledger.Handover) { h.Ladder = []int{400, 600} },
	} {
		h := segment(6)
		change(&h)
		if _, err := n.submit(h); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
	left := segment(6)
	if left.Leftover = true; !errors.Is(second(n.submit(left)), ledger.ErrOverdue) || w.audit.last != 1 {
		t.Errorf("a leftover went out, as %d", w.audit.last)
	}
}

func second(_ ledger.Receipt, err error) error { return err }

func TestDueTimesStayEvenAndAFastFeedIsHeldBack(t *testing.T) {
	w, n := quietOrigin()
	var last ledger.Receipt
	for i := range 100 {
		at := w.now
		w.run(w.between(0, 400*ms))
		got, err := n.submit(segment(i))
		if step := got.Due - last.Due; err != nil || i > 0 && (step-sec).Abs() > 2*ms {
			t.Fatalf("segment %d is due %v after the last: %v", i, step, err)
		}
		last = got
		w.run(at + 1001*ms - w.now)
	}
	var err error
	for i := 100; err == nil && i < 104; i++ {
		_, err = n.submit(segment(i))
	}
	if lead := w.audit.lead(w.audit.last); !errors.Is(err, ledger.ErrEarly) || lead > format.Delay+format.Segment {
		t.Errorf("a fast feed got %v, and %v ahead", err, lead)
	}
}

func TestAnotherFormatOfSoundBeginsARun(t *testing.T) {
	w, n := quietOrigin()
	var counts []uint32
	for i, sound := range []string{"", "44100/2", "44100/2", "48000/2", "48000/2"} {
		h := segment(i)
		h.Sound = sound
		got, _ := n.submit(h)
		counts = append(counts, got.Run.Count)
		w.run(sec)
	}
	if fmt.Sprint(counts) != "[1 2 3 1 2]" {
		t.Errorf("the runs had %v segments", counts)
	}
}
