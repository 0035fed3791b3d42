package visit_test

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/visit"
	"layermesh/internal/lab/script"
)

var needy = visit.Need{Wanted: true, Outside: true, Overdue: mesh.Never}

// refused lets time pass with every call refused, until the viewer knocks. It returns the Hellos sent, and the knock.
func refused(v *visit.Schedule, from, to mesh.Time, need visit.Need) (sent []hello, knock hello) {
	for now := from; now < to; now += s / 10 {
		if door := v.Knock(now, need); door != 0 {
			return sent, hello{at: now, to: door}
		}
		if tracker, nonce, send := v.Poll(now, need); send {
			sent = append(sent, hello{now, tracker, nonce})
			v.Lost(now, tracker)
		}
	}
	return sent, hello{}
}

func TestAViewerThatEveryTrackerRefusesAsksOnceAndSendsNothingUntilItsTurn(t *testing.T) {
	for _, trackers := range []int{1, 3} {
		v := visit.New(0, trackers, 0, script.Rand(1, 2))
		calls, knock := refused(v, 0, s, needy)
		if len(calls) != trackers || knock.to != calls[0].to {
			t.Fatalf("it called %v, and knocked at %v", calls, knock)
		}
		v.Told(knock.at, knock.to, time.Minute)
		turn := knock.at + time.Minute
		urgent := visit.Need{Wanted: true, Urgent: true, AtOnce: true, Overdue: s}
		if sent, again := refused(v, knock.at, turn, urgent); len(sent) > 0 || again.to != 0 || v.Turn(turn) != turn {
			t.Errorf("before its turn, it sent %v and %v", sent, again)
		}
		sent := poll(v, turn, turn+s/10, needy)
		if len(sent) != 1 || sent[0].to != knock.to {
			t.Fatalf("at its turn, it sent %v", sent)
		}
		if v.Answered(turn, sent[0].nonce, time.Minute); v.Turn(turn) != 0 {
			t.Error("it is still in line")
		}
	}
}

func TestAViewerWhoseKnockIsNotAnsweredCallsAgainInTimeToBeTold(t *testing.T) {
	v := visit.New(0, 1, 0, script.Rand(1, 2))
	_, knock := refused(v, 0, s, needy)
	if sent := poll(v, knock.at, knock.at+s+s/10, needy); len(sent) != 1 || sent[0].at < visit.FirstRetry {
		t.Errorf("it sent %v", sent)
	}
}

func TestANewcomerThatIsNeverToldCallsEverLessOften(t *testing.T) {
	v, calls := visit.New(0, 1, 0, script.Rand(1, 2)), 0
	for now := 0 * s; now < 4*time.Minute; now += s / 10 {
		if sent, _ := refused(v, now, now+s/10, needy); now >= 3*time.Minute {
			calls += len(sent)
		}
	}
	if calls < 4 || calls > 16 {
		t.Errorf("in its fourth minute it called %d times", calls)
	}
}

func TestACalmViewerTakesNoPlaceInTheQueue(t *testing.T) {
	calm := visit.Need{Wanted: true, Calm: true, Overdue: mesh.Never}
	sent, knock := refused(introduced(1, time.Minute), s, 20*s, calm)
	if knock.to != 0 || len(sent) < 2 || sent[1].at-sent[0].at < 3*s {
		t.Errorf("it called %v, and knocked at %v", sent, knock)
	}
}

func TestATurnThatWasNotAskedForStopsNobody(t *testing.T) {
	v := introduced(1, 10*s)
	if v.Told(s, mesh.Tracker(0), time.Hour); len(poll(v, s, 10*s+s/10, visit.Need{Overdue: mesh.Never})) != 1 {
		t.Error("it did not keep its appointment")
	}
}

func TestAViewerWhoseKnockWasInVainAsksAgainWhenItIsNextRefused(t *testing.T) {
	v := visit.New(0, 1, 0, script.Rand(1, 2))
	_, first := refused(v, 0, s, needy)
	if calls, second := refused(v, first.at+s/10, first.at+2*s, needy); len(calls) != 1 || second.to == 0 {
		t.Errorf("it called %v, and knocked at %v", calls, second)
	}
}
