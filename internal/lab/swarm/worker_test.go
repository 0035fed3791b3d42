package swarm

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"layermesh/internal/core/mesh"
	"layermesh/internal/lab/bubble"
	"layermesh/internal/lab/fabric"
	"layermesh/internal/lab/link"
)

// punctual is a node that notes how late each packet is, and wants waking once.
type punctual struct {
	alarm mesh.Time
	late  []time.Duration
}

func (n *punctual) Arrive(now mesh.Time, p *link.Packet) { n.late = append(n.late, now-p.At) }
func (n *punctual) Wake(now mesh.Time)                   { n.late, n.alarm = append(n.late, now-n.alarm), mesh.Never }
func (n *punctual) NextWake() mesh.Time                  { return n.alarm }

func TestAWorkerIsNeverEarlyNorARoundLate(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		zero := time.Now().Add(time.Second) // hosts are at work before the run starts
		w, n := newWorker(func() time.Duration { return time.Since(zero) }), &punctual{alarm: 7 * time.Millisecond}
		w.add(n)
		const packets = 3000
		for i := range packets {
			w.post(0, &link.Packet{At: time.Duration(i+1)*777*time.Microsecond - time.Second})
		}
		ctx, stop := context.WithTimeout(t.Context(), time.Minute)
		defer stop()
		w.run(ctx)
		if len(n.late) != packets+1 || slices.Min(n.late) < 0 || slices.Max(n.late) >= round {
			t.Errorf("%d calls, from %v to %v late", len(n.late), slices.Min(n.late), slices.Max(n.late))
		}
	})
}

func TestLag(t *testing.T) {
	var h histogram
	for ms := range 1000 {
		h.add(time.Duration(ms-800) * time.Millisecond)
	}
	if got := h.lag(); got != (Lag{Mean: 19.9, P99: 189, Max: 199}) {
		t.Errorf("got %+v", got)
	}
}

func TestAFewBadSecondsAreNotHiddenByManyGoodOnes(t *testing.T) {
	g := newGauge(0, Health{})
	for second := 1; second <= 1000; second++ {
		var l lags
		if l.timers.add(time.Millisecond); second > 500 && second <= 503 {
			l.timers.add(200 * time.Millisecond)
		}
		g.sample(time.Duration(second)*time.Second, true, 1, &l, fabric.Stats{})
	}
	if h := g.finish(); h.KeptUp || !slices.Equal(h.BehindAtS, []int{501, 502, 503}) || h.TimerLag.P99 != 1 {
		t.Errorf("got %+v", h)
	}
}

func TestStolenTimeIsNotTakenForWork(t *testing.T) {
	before := procfs.CPUStat{User: 100, Idle: 900, Steal: 7}
	after := procfs.CPUStat{User: 103, System: 1, SoftIRQ: 1, Idle: 902, Iowait: 1, Steal: 9}
	if got := loadBetween(before, after); got != (Load{Busy: 0.5, Kernel: 0.2, Disk: 0.1, Stolen: 0.2}) {
		t.Errorf("got %+v", got)
	}
	if got := loadBetween(before, before); got != (Load{}) {
		t.Errorf("with no counters, got %+v", got)
	}
}

func TestProgressNamesTheLatestHost(t *testing.T) {
	sum, latest := addUp(map[int][]byte{0: []byte(`{"Viewers":3,"TimerLag":12}`), 7: []byte(`{"Viewers":4,"TimerLag":260}`), 9: []byte("null")})
	if sum != (news{Viewers: 7, TimerLag: 260}) || latest != 7 {
		t.Errorf("got %+v on host %d", sum, latest)
	}
}
