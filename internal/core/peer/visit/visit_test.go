package visit_test

import (
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/visit"
	"layermesh/internal/lab/script"
)

const s = time.Second

type hello struct {
	at    mesh.Time
	to    mesh.Addr
	nonce uint64
}

// poll lets time pass with nothing answered, and returns the Hellos sent.
func poll(v *visit.Schedule, from, to mesh.Time, need visit.Need) (sent []hello) {
	for now := from; now < to; now += s / 10 {
		if to, nonce, send := v.Poll(now, need); send {
			sent = append(sent, hello{now, to, nonce})
		}
	}
	return sent
}

// introduced returns the schedule of a viewer that was asked at the start to come back after a wait.
func introduced(trackers int, comeBack time.Duration) *visit.Schedule {
	v := visit.New(0, trackers, 0, script.Rand(1, 2))
	_, nonce, _ := v.Poll(0, visit.Need{Wanted: true, Overdue: mesh.Never})
	v.Answered(0, nonce, comeBack)
	return v
}

func TestAViewerBeginsWithTheTrackerThatItIsGiven(t *testing.T) {
	for i := range 3 {
		v := visit.New(0, 3, 0, script.Rand(1, 2))
		v.Begin(mesh.Tracker(i))
		if sent := poll(v, 0, s, visit.Need{Wanted: true, Overdue: mesh.Never}); sent[0].to != mesh.Tracker(i) || sent[1].to != mesh.Tracker((i+1)%3) {
			t.Errorf("given tracker %d, it sent %v", i, sent)
		}
	}
}

func TestAViewerInNoNeedKeepsOnlyItsAppointment(t *testing.T) {
	if sent := poll(introduced(1, time.Minute), 0, time.Minute+s/10, visit.Need{Overdue: mesh.Never}); len(sent) != 1 || sent[0].at != time.Minute {
		t.Errorf("it sent %v", sent)
	}
}

func TestAViewerBacksOffAsFarAsItsNeedAllows(t *testing.T) {
	for longest, need := range map[time.Duration]visit.Need{
		30 * s:           {Wanted: true, Calm: true, Overdue: mesh.Never},
		4 * s:            {Wanted: true, Overdue: mesh.Never},
		s:                {Wanted: true, Overdue: s, Delay: 2 * s},
		visit.FirstRetry: {Wanted: true, Urgent: true, Overdue: mesh.Never},
	} {
		sent := poll(introduced(1, 20*time.Minute), s, 10*time.Minute, need)
		for i := 8; i < len(sent); i++ {
			if gap := sent[i].at - sent[i-1].at; gap < longest/2 || gap > longest {
				t.Fatalf("with %+v it waited %v", need, gap)
			}
		}
	}
}

func TestEveryTrackerIsAskedAtOnceWhenASegmentIsOverdue(t *testing.T) {
	sent := poll(introduced(3, 20*s), 10*s, 10*s+3*s/10, visit.Need{Wanted: true, Calm: true, Overdue: 9 * s, Delay: 8 * s})
	for i := range 3 {
		if !slices.ContainsFunc(sent, func(h hello) bool { return h.to == mesh.Tracker(i) }) {
			t.Errorf("it sent %v", sent)
		}
	}
}

func TestEachAnswerCountsOnceInAnyOrder(t *testing.T) {
	v := introduced(1, time.Minute)
	sent := poll(v, s, 10*s, visit.Need{Wanted: true, Overdue: mesh.Never})
	for _, h := range slices.Backward(sent) {
		if at, ok := v.Answered(31*s, h.nonce, time.Minute); !ok || at != h.at {
			t.Errorf("the answer to %v gave %v, %v", h, at, ok)
		}
		if _, ok := v.Answered(31*s, h.nonce, time.Minute); ok {
			t.Errorf("the answer to %v counted twice", h)
		}
	}
	// None is awaited now, so the next to be lost is the first, and is soon sent again.
	overdue := visit.Need{Wanted: true, Overdue: 0, Delay: 8 * s}
	if sent := poll(v, 40*s, 40*s+visit.FirstRetry+s/10, overdue); len(sent) < 2 {
		t.Errorf("with a segment overdue, it sent %v", sent)
	}
}

func TestInALargeAudienceACalmViewerSitsOutAShortOutage(t *testing.T) {
	for _, c := range []struct {
		away, delay, want time.Duration
		calm              bool
	}{
		{time.Minute, 8 * s, 5 * s / 2, true},
		{time.Minute, 8 * s, 0, false},
		{time.Minute, 3 * s, 0, true},
		{20 * s, 8 * s, 0, true},
	} {
		need := visit.Need{Wanted: true, Calm: c.calm, Overdue: 10*s - 1, Delay: c.delay}
		if sent := poll(introduced(1, c.away), 10*s, 15*s, need); sent[0].at != 10*s+c.want {
			t.Errorf("%+v: it first asked at %v", c, sent[0].at)
		}
	}
}
