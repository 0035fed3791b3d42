package allowance

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/servers"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/tracker"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

func TestASmallAudienceAtACapSettles(t *testing.T) {
	g, a, stops, before := &governor{cap: 5}, servers.Allowance{}, 0.0, 0.0
	for step := range 20 {
		taken, panel := tracker.Drawn{OneBase: 1}, claims{}
		for v, lot := range []float64{0.1, 0.2, 0.3, 0.5, 0.51, 0.52, 0.53, 0.54, 0.7, 0.8, 0.9} {
			if lot >= a.ShutIn(v) {
				taken.Live[v], taken.Base = 1, taken.Base+1
			}
			panel = append(panel, tracker.Claim{Ward: v, Lot: lot, Rate: taken.Live[v], Waiting: taken.Live[v] == 0, Viewers: 1})
		}
		if step > 3 {
			stops += max(before-taken.Base, 0)
		}
		a, before = g.next(a, taken, steerEvery, 11, 0, panel...), taken.Base
	}
	if stops > 0 || before < 4 {
		t.Errorf("after the first minute, pictures stopped %v times, and %v are watching", stops, before)
	}
}

// Viewers who have only the CDN report to a real census, which hears of each change late. After four minutes, every second one leaves.
func TestNobodyWhomACapLetsBackIsPutOutAgain(t *testing.T) {
	const room = 5.5
	format := stream.Format{Segment: time.Second, Delay: 8 * time.Second, Ladder: []int{400}}
	for trial := range 36 {
		viewers, appetite, sources := []int{7, 12, 30}[trial%3], []float64{1.02, 1.3}[trial/3%2], []mesh.Addr{1, 1000}[trial/6%2]
		scene, show := script.NewScene(t), script.Final()
		census := tracker.New(scene.Now, tracker.Config{Stream: show.Identity, SourceOf: func(a mesh.Addr) mesh.Source { return mesh.Source(1 + a%sources) }}, scene, scene.Rand)
		census.SetFormat(format)
		scene.Machine = census
		g, hellos := &governor{cap: room * format.Rate(1)}, make([]wire.Hello, viewers)
		var a servers.Allowance
		var before tracker.Drawn
		wards := map[float64]int{}
		for step := range 32 {
			present, watching := 0, 0
			for range steerEvery / time.Second {
				scene.Run(time.Second)
				present, watching = 0, 0
				for i := 0; i < viewers; i += 1 + step/16 {
					m, addr := &hellos[i], script.Crowd+mesh.Addr(100*trial+i)
					if present++; servers.Lot(addr) >= a.ShutIn(wards[servers.Lot(addr)]) {
						m.Stream, m.State, m.Layers, m.Drawn.Base = show.Tag(), mesh.BaseOnly, 1, m.Drawn.Base+uint64(appetite*format.Rate(1))
						watching++
					} else if m.State = mesh.Queued; m.Layers > 0 && step > 2 {
						t.Fatalf("trial %d: a picture stopped at step %d", trial, step)
					} else {
						m.Layers = 0
					}
					scene.Say(addr, m)
				}
			}
			if fit := room / appetite; step%16 == 15 && (watching > int(fit) || watching < min(int((1-leastChange)*fit), present)) {
				t.Errorf("trial %d: %d of %d are watching at step %d, and %.1f fit", trial, watching, present, step, fit)
			}
			c, panel := census.Census(scene.Now), census.Claims(scene.Now)
			for _, claim := range panel {
				wards[claim.Lot] = claim.Ward
			}
			a, before = servers.DecodeAllowance(g.next(a, c.Drawn.RateSince(before, steerEvery), steerEvery, c.Audience, 0, panel...).Encode()), c.Drawn
		}
	}
}
