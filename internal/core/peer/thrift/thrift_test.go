package thrift

import (
	"testing"
	"time"
)

func TestSpendingAllThatIsLeftKeepsThePromise(t *testing.T) {
	for _, playing := range []int64{0, 20_000, 500_000} { // bytes a second
		var totals Totals
		a := New(0, totals)
		for now := time.Second; now <= time.Minute; now += time.Second {
			totals.Played += playing
			totals.Sent += int64(a.Left(now, totals))
		}
		if promised := totals.Played*15/100 + 60*50_000/8; totals.Sent > promised || totals.Sent < promised*3/4 {
			t.Errorf("playing %d bytes a second, it may send %d in a minute, where the promise is %d", playing, totals.Sent, promised)
		}
	}
}

func TestADebtIsPaidOffByWaiting(t *testing.T) {
	a, spent := New(0, Totals{}), Totals{Sent: advance + 2*dialShare*stipend}
	if early, late := a.Left(time.Second, spent), a.Left(3*time.Second, spent); early >= 0 || late <= 0 {
		t.Errorf("two seconds in debt, it has %.0f left after one and %.0f after three", early, late)
	}
}

func TestWhatWentBeforeTheChoiceDoesNotCount(t *testing.T) {
	shared := Totals{Sent: 1e9, Played: 1e8}
	if left := New(time.Hour, shared).Left(time.Hour, shared); left != advance {
		t.Errorf("it starts with %.0f", left)
	}
}

func TestHandshakesStrainOnlyANewcomer(t *testing.T) {
	a := New(0, Totals{})
	for now, want := range map[time.Duration]bool{time.Second: true, 10 * time.Second: false, time.Hour: false} {
		if spent := (Totals{Sent: int64(a.Left(now, Totals{}))}); a.Strained(now, spent) != want {
			t.Errorf("with all spent on handshakes after %v, strained is %v", now, !want)
		}
	}
}
