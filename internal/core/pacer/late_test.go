package pacer_test

import (
	"testing"
	"time"

	"layermesh/internal/core/pacer"
)

func TestASenderWhoseTimersAreLateKeepsMoreWaiting(t *testing.T) {
	const ms = time.Millisecond
	for late, want := range map[time.Duration]time.Duration{0: 0, 2 * ms: 4 * ms, 10 * ms: 10 * ms, time.Second: 0} {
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
