package replica

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
)

// witness notes the time that it is told.
type witness struct {
	mesh.Machine
	told *mesh.Time
}

func (w witness) Receive(now mesh.Time, _ mesh.Addr, _ mesh.Frame) { *w.told = now }

func TestAReplicaTellsTheOriginsTime(t *testing.T) {
	var told mesh.Time
	starts, now := 0, 1000*time.Hour
	m := machine{start: func(mesh.Time) mesh.Machine { starts++; return witness{told: &told} }}
	check := func(when string, ahead time.Duration, wantStarts int) {
		t.Helper()
		if m.Receive(now, 100, mesh.Frame{}); (told-now-ahead).Abs() > 10*time.Millisecond || starts != wantStarts {
			t.Errorf("%s it was %v ahead after %d starts; want %v after %d", when, told-now, starts, ahead, wantStarts)
		}
	}
	pings := func(n int, ahead time.Duration) {
		for range n {
			now += time.Second
			m.read(now, now+ahead)
		}
	}
	check("before it knew", -now, 0)
	pings(1, time.Hour)
	check("at first", time.Hour, 1)
	pings(1, time.Hour-2*time.Second)
	check("after one delayed ping", time.Hour, 1)
	pings(30, time.Hour-100*time.Millisecond)
	check("after some drift", time.Hour-100*time.Millisecond, 1)
	pings(leapReadings, -time.Minute)
	check("after the origin came back on another clock", -time.Minute, 2)
}
