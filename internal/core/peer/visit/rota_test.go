package visit_test

import (
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/visit"
	"layermesh/internal/lab/script"
)

var first, second, third = mesh.Tracker(0), mesh.Tracker(1), mesh.Tracker(2)

// keepAppointments has a newcomer come back every seven seconds, to trackers that answer at once unless they are down.
func keepAppointments(v *visit.Schedule, from, to mesh.Time, down ...mesh.Addr) (sent []hello) {
	for now := from; now < to; now += s / 10 {
		if to, nonce, send := v.Poll(now, visit.Need{Wanted: v.Sent() == 0 && now < s, Overdue: mesh.Never}); send {
			if sent = append(sent, hello{now, to, nonce}); !slices.Contains(down, to) {
				v.Answered(now, nonce, 7*s)
			}
		}
	}
	return sent
}

func count(sent []hello, to mesh.Addr) int {
	return len(slices.DeleteFunc(slices.Clone(sent), func(h hello) bool { return h.to != to }))
}

func TestASilentTrackerCostsUnderHalfASecondAndABrokenOneNothing(t *testing.T) {
	wanted := visit.Need{Wanted: true, Overdue: mesh.Never}
	for seed := range uint64(20) {
		v := visit.New(0, 3, 0, script.Rand(seed, 2))
		if sent := poll(v, 0, s, wanted); len(sent) != 3 || sent[1].at > s/2 || count(sent, first) != 1 || count(sent, second) != 1 {
			t.Fatalf("with none answering, it sent %v", sent)
		}
		v = visit.New(0, 3, 0, script.Rand(seed, 2))
		to, _, _ := v.Poll(0, wanted)
		v.Lost(0, to)
		if next, _, send := v.Poll(time.Millisecond, wanted); !send || next == to {
			t.Fatalf("after its socket to %d failed, it asked %d", to, next)
		}
	}
}

func TestTrackersThatAreAllDownAreNotAskedAnyFaster(t *testing.T) {
	v, hellos := introduced(3, time.Minute), 0
	for now := s; now < time.Minute; now += s / 10 {
		if to, _, send := v.Poll(now, visit.Need{Wanted: true, Overdue: mesh.Never}); send {
			v.Lost(now, to)
			hellos++
		}
	}
	if hellos > 35 {
		t.Errorf("it sent %d Hellos in a minute", hellos)
	}
}

func TestADeadTrackerLosesItsTurnsUntilItIsBack(t *testing.T) {
	v := introduced(3, 7*s)
	sent := keepAppointments(v, s, 10*time.Minute, second)
	if vain, useful := count(sent, second), count(sent, first)+count(sent, third); vain > useful/5 || useful < 80 {
		t.Errorf("it sent %d Hellos in vain, and %d that were answered", vain, useful)
	}
	if sent = keepAppointments(v, 10*time.Minute, 20*time.Minute); count(sent, second) < len(sent)/4 {
		t.Errorf("once it was back, it had %d of %d", count(sent, second), len(sent))
	}
}

func TestASpareIsAskedOnlyWhileNoListedTrackerAnswers(t *testing.T) {
	v := introduced(1, 7*s)
	v.Use([]mesh.Addr{second, third}, []mesh.Addr{first}, nil)
	if sent := keepAppointments(v, s, time.Minute, third); count(sent, first) > 0 || count(sent, second) < 7 {
		t.Errorf("with one listed tracker up, it sent %v", sent)
	}
	// They may be the link's own tracker, under names that this viewer cannot reach.
	if sent := keepAppointments(v, time.Minute, 2*time.Minute, second, third); count(sent, first) < 7 {
		t.Errorf("with none up, it sent %v", sent)
	}
}

func TestASpareThatWasNeverAskedGetsOneAppointment(t *testing.T) {
	for _, dead := range [][]mesh.Addr{nil, {third}} {
		v := introduced(1, 7*s)
		v.Use([]mesh.Addr{first}, []mesh.Addr{third}, nil)
		if sent := keepAppointments(v, s, time.Minute, dead...); count(sent, third) != 1 || count(sent, first) < 7 {
			t.Errorf("with %v dead, it sent %v", dead, sent)
		}
	}
}
