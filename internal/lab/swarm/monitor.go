package swarm

import (
	"context"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/lab/emulate"
	"layermesh/internal/lab/scenario"
)

const (
	// glance is how often a host looks for faults from outside.
	glance = 100 * time.Millisecond

	// A host that gets next to no processor time for this long was frozen. One
	// that uses the time was merely behind, which is not an excuse.
	shortestFreeze = time.Second
	frozenCPU      = 0.1

	// shortestSilence is several keepalives from the origin's host.
	shortestSilence = 2 * time.Second
)

// monitor watches the host until the run ends. It returns a part that says how
// the host fared, and what was done to it from outside.
func (h *host) monitor(ctx context.Context) *part {
	p := &part{}
	looked := h.run.Now()
	g := newGauge(looked, Health{Rank: h.Rank, Address: h.Hosts[h.Rank], Origin: h.source != nil})
	cpu, silent := cpuSeconds(), false
	look := func() {
		now, used := h.run.Now(), cpuSeconds()
		if gap := now - looked; gap > shortestFreeze && used-cpu < frozenCPU*gap.Seconds() {
			p.Freezes = append(p.Freezes, scenario.Span{From: looked, To: now})
		}
		looked, cpu = now, used

		silence := h.fabric.Silence(h.origin())
		if silence > shortestSilence && !silent {
			p.Silences = append(p.Silences, scenario.Span{From: now - silence})
		}
		if silent = silence > shortestSilence; silent {
			p.Silences[len(p.Silences)-1].To = now
		}
		if now-g.sampled >= time.Second {
			h.sample(now, g)
		}
	}
	every(ctx, glance, look)
	look()
	h.sample(looked, g)
	g.ClockErrorMs = millis(h.run.ClockError())
	p.Health = g.finish()
	return p
}

// sample adds to the host's health, and brings its news up to date.
func (h *host) sample(now time.Duration, g *gauge) {
	var n news
	h.eachViewer(func(v *emulate.Viewer) {
		if v.Peer == nil {
			return
		}
		stats := v.Peer.Stats()
		n.Viewers++
		n.Skipped += stats.Skipped
		if stats.State == mesh.Playing || stats.State == mesh.BaseOnly {
			n.Playing++
			n.Layers += stats.Layers
		}
	})
	if s := h.source; s != nil && h.Rank != h.origin() {
		s.worker.mu.Lock()
		n.Leads = s.Leader() >= 0
		s.worker.mu.Unlock()
	}
	var l lags
	for _, w := range h.workers {
		w.takeLags(&l)
	}
	n.Cores = g.sample(now, now.Seconds() > h.Scenario.ScoreFromS, n.Viewers, &l, h.fabric.Stats())
	n.TimerLag, n.PacketLag = l.timers.lag().P99, l.packets.lag().P99
	h.news.Store(&n)
}
