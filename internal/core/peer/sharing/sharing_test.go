package sharing

import (
	"testing"
	"time"
)

type uplink struct {
	limit float64
	sent  int64
	held  time.Duration
}

func (u *uplink) SetLimit(limit float64) { u.limit = limit }
func (u *uplink) Rate() float64          { return 1000 }
func (u *uplink) Goodput() float64       { return 900 }
func (u *uplink) Sent() int64            { return u.sent }
func (u *uplink) Hold(to time.Duration)  { u.held = to }

// spendAll shakes hands until the budget says no.
func (u *uplink) spendAll(now time.Duration, b *Budget) {
	for b.Affords(now, 100) {
		u.sent += 100
	}
}

func TestSpendingAllThatIsLeftKeepsThePromise(t *testing.T) {
	for _, playing := range []int64{0, 20_000, 500_000} { // bytes a second
		var up uplink
		b := New(0, &up, -1)
		for now := time.Second; now <= time.Minute; now += time.Second {
			b.Play(playing)
			up.spendAll(now, b)
		}
		if promised := 60*playing*15/100 + 60*50_000/8; up.sent > promised || up.sent < promised*3/4 {
			t.Errorf("playing %d bytes a second, it may send %d in a minute, where the promise is %d", playing, up.sent, promised)
		}
	}
}

func TestALimitCoversWhatLeavesByAnotherWay(t *testing.T) {
	const limit, step = 100_000, time.Millisecond
	for _, share := range []float64{0.1, 0.6} {
		var up uplink
		b, beside := New(time.Second, &up, limit), 0.0
		for now := time.Second; now < 2*time.Second; now += step {
			if now >= up.held {
				up.sent += 1000
			}
			beside += share * limit * step.Seconds()
			b.Beside(now, int64(beside))
		}
		if total := float64(up.sent) + beside; total < 0.95*limit || total > 1.05*limit {
			t.Errorf("with %v of its limit going to mates, it sent %v of it in all", share, total/limit)
		}
	}
}

func TestADebtIsPaidOffByWaiting(t *testing.T) {
	b := New(0, &uplink{sent: advance + 2*dialShare*flatRate}, -1)
	if early, late := b.Affords(time.Second, 0), b.Affords(3*time.Second, 1); early || !late {
		t.Errorf("two seconds in debt, it can spend after one: %v; after three: %v", early, late)
	}
}

func TestWhatWentBeforeTheChoiceDoesNotCount(t *testing.T) {
	b := New(0, &uplink{sent: 1e9}, 0)
	b.Play(1e8)
	if !b.Affords(time.Hour, 1e9) || b.Upload() == 0 {
		t.Error("one who shares is held back")
	}
	b.SetLimit(time.Hour, -1)
	if !b.Affords(time.Hour, advance) || b.Affords(time.Hour, advance+1) || b.Upload() != 0 || b.Goodput() != 0 {
		t.Error("it does not start with just the advance, and nothing to offer")
	}
}

func TestHandshakesStrainOnlyANewcomer(t *testing.T) {
	for now, want := range map[time.Duration]bool{time.Second: true, 10 * time.Second: false, time.Hour: false} {
		var up uplink
		b := New(0, &up, -1)
		if up.spendAll(now, b); b.Strained(now) != want {
			t.Errorf("with all spent on handshakes after %v, strained is %v", now, !want)
		}
	}
}

func TestBlocksAndHandshakesCannotSpendTheSameBytes(t *testing.T) {
	b := New(0, new(uplink), -1)
	purse, binds := b.Purse(0, 0)
	if dialling, _ := b.Purse(0, advance); !binds || purse <= 0 || dialling > 0 {
		t.Errorf("it may ask for %.0f bytes, and for %.0f with its advance promised to handshakes", purse, dialling)
	}
	b.Await(int(purse))
	if b.Affords(0, advance/2) {
		t.Error("it may shake hands with what it has promised to blocks")
	}
}
