package pacer_test

import (
	"testing"
	"time"

	"layermesh/internal/core/pacer"
)

func TestASenderWhoseTimersAreLateKeepsMoreWaiting(t *testing.T) {
	for late, want := range map[time.Duration]time.Duration{0: 0, 2 * ms: 6 * ms, 10 * ms: 30 * ms, 40 * ms: 45 * ms, time.Second: 0} {
		p := pacer.New(time.Hour, 0)
		p.Spend(time.Hour, 60_000)
		before := p.Next()
		for range 50 {
			p.WokenLate(late)
		}
		if more := before - p.Next(); (more - want).Abs() > ms {
			t.Errorf("woken %v late, it keeps %v more", late, more)
		}
	}
}

func TestALinkIsFoundAndKeptFullThoughEveryComputerIsLate(t *testing.T) {
	onEverySeed(t, func(l *link, _ float64) (string, any) {
		l.round = 20 * ms
		l.says = func(_ int, d time.Duration) time.Duration { return d + time.Duration(l.rng.Int64N(int64(l.round))) }
		l.run(15 * time.Second)
		if o := l.run(15 * time.Second); !o.good() {
			return "after 15 s", o
		}
		return "", nil
	})
}
