package allowance

import (
	"math/rand/v2"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/servers"
	"layermesh/internal/core/tracker"
)

const (
	baseRate  = 400 * mesh.Kbps
	upperRate = 3600 * mesh.Kbps
)

// appetite is some viewers, and what each would take from the CDN.
type appetite struct{ viewers, base, upper float64 }

// govern runs a governor for a time, and returns the mean that was taken, and the last allowance.
func govern(g *governor, a servers.Allowance, d time.Duration, audience ...appetite) (mean tracker.Drawn, last servers.Allowance) {
	steps := int(d / steerEvery)
	for range steps {
		var taken tracker.Drawn
		viewers := 0
		for _, some := range audience {
			open := some.viewers * (1 - a.Shut)
			taken.Base, taken.Upper, viewers = taken.Base+open*some.base, taken.Upper+open*min(some.upper, a.Upper), viewers+int(some.viewers)
		}
		for ward := range taken.Live {
			taken.Live[ward] = taken.Base / float64(len(taken.Live))
		}
		mean.Base, mean.Upper = mean.Base+taken.Base/float64(steps), mean.Upper+taken.Upper/float64(steps)
		a = servers.DecodeAllowance(g.next(a, taken, steerEvery, viewers, upperRate).Encode())
	}
	return mean, a
}

func TestACapIsUsedAndKept(t *testing.T) {
	const limit = 1000 * mesh.Mbps
	for name, c := range map[string]struct {
		audience []appetite
		shut     bool
	}{
		"everyone wants more":        {audience: []appetite{{10_000, baseRate / 20, upperRate / 2}}},
		"a few want everything":      {audience: []appetite{{500, baseRate, upperRate}, {100_000, 0, 0}}},
		"the base alone is too much": {audience: []appetite{{10_000, baseRate, upperRate}}, shut: true},
	} {
		g := &governor{cap: limit, upper: true}
		_, a := govern(g, g.first(servers.Allowance{}), time.Minute) // before kick-off, anything is allowed
		mean, a := govern(g, a, 20*time.Minute, c.audience...)
		if used := mean.All() / limit; used < 0.9 || used > 1.02 && !c.shut || (a.Shut > 0) != c.shut || c.shut && a.Upper > 0 {
			t.Errorf("%s: %.2f of the cap was used, and the allowance is %+v", name, used, a)
		}
		if mean, _ = govern(g, a, 5*time.Minute, c.audience...); mean.All() > 1.02*limit {
			t.Errorf("%s: it settled at %.2f of the cap", name, mean.All()/limit)
		}
		if _, a = govern(g, a, 20*time.Minute, appetite{10, baseRate, upperRate}); a.Shut > 0 || a.Upper < upperRate {
			t.Errorf("%s: once most had left, the allowance was still %+v", name, a)
		}
	}
}

func TestOnlyTheOperatorAllowsUpperLayers(t *testing.T) {
	for g, want := range map[governor]float64{{}: 0, {cap: 1000 * mesh.Mbps}: 0, {upper: true}: servers.Unlimited} {
		if _, a := govern(&g, g.first(servers.Allowance{Upper: 1000, Shut: 0.5}), time.Minute, appetite{10, baseRate, upperRate}); a != (servers.Allowance{Upper: want}) {
			t.Errorf("%+v allowed %+v", g, a)
		}
	}
}

// An office and some viewers elsewhere are live, others replay, and all keep to their allowance. Demands are in caps.
func TestACapIsKeptByReplaysFirstAndThenByTheCrowdedSource(t *testing.T) {
	for _, c := range []struct{ elsewhere, office, replays float64 }{{0.5, 0, 3}, {0.3, 0.3, 1}, {0.5, 5, 1}, {0, 5, 0}, {4, 4, 4}} {
		g, a, taken := &governor{cap: 1}, servers.Allowance{}, tracker.Drawn{}
		for range 4 {
			taken = tracker.Drawn{Replayed: c.replays * (1 - a.NoReplays)}
			taken.Live[9], taken.Base = c.office, taken.Replayed
			for ward := range taken.Live {
				taken.Live[ward] = (taken.Live[ward] + c.elsewhere/float64(len(taken.Live))) * (1 - a.ShutIn(ward))
				taken.Base += taken.Live[ward]
			}
			a = servers.DecodeAllowance(g.next(a, taken, steerEvery, 1000, 0).Encode())
		}
		if taken.Base < 0.9 || taken.Base > 1 || (a.Shut > 0) != (c.elsewhere > 1) || (a.ShutIn(9) > 0) != (c.elsewhere+c.office > 1) {
			t.Errorf("%+v took %.2f of the cap, under %+v", c, taken.Base, a)
		}
	}
}

func TestACapIsKeptByAFewViewersWhoEachHaveAWard(t *testing.T) {
	for _, viewers := range []int{6, 12, 20, 60} {
		g, a := &governor{cap: 4}, servers.Allowance{}
		for step := range 10 {
			taken := tracker.Drawn{OneBase: 1}
			for v := range viewers {
				if lot := (float64(v) + 0.5) / float64(viewers); lot >= a.ShutIn(v) {
					taken.Live[v], taken.Base = 1, taken.Base+1
				}
			}
			if a = g.next(a, taken, steerEvery, viewers, 0); a.Crowded != 0 || step > 0 && (taken.Base > 4 || taken.Base < 3) {
				t.Fatalf("%d viewers took %v bases at step %d", viewers, taken.Base, step)
			}
		}
	}
}

func TestACrowdThatIsAllShutOutIsNotLetBackAtOnce(t *testing.T) {
	g, taken := &governor{cap: 5}, tracker.Drawn{OneBase: 1, Base: 4}
	copy(taken.Live[1:], []float64{1, 1, 1, 1})
	if shut := g.next(servers.Allowance{Crowded: 1, CrowdedShut: 0.95}, taken, steerEvery, 24, 0).ShutIn(0); shut < 0.8 || shut >= 0.95 {
		t.Errorf("%.2f of it is shut out, after 0.95", shut)
	}
}

// Each viewer takes a layer whole or not at all, by its lot. So an even share may give it to many more than there is room for.
func TestAFewViewersKeepACapWhateverTheirLots(t *testing.T) {
	const audiences, base, upper, limit = 1000, 305 * mesh.Kbps, 600 * mesh.Kbps, 5.5 * mesh.Mbps
	over, under, rng := 0, 0, rand.New(rand.NewPCG(1, 2))
	for range audiences {
		var lots [10]float64
		for i := range lots {
			lots[i] = rng.Float64()
		}
		g := &governor{cap: limit, upper: true}
		a, used := g.first(servers.Allowance{}), 0.0
		before := a
		for step := range 9 {
			taken := tracker.Drawn{Base: base * float64(len(lots))}
			taken.Live[0] = taken.Base
			for _, lot := range lots {
				for part, then := range map[float64]servers.Allowance{0.25: before, 0.75: a} { // an allowance takes a while to tell
					if then.Upper > 1.1*upper*(1-lot) {
						taken.Upper += part * upper
					}
				}
			}
			if step >= 3 {
				used += taken.All() / limit / 6
			}
			before, a = a, g.next(a, taken, steerEvery, len(lots)+1, upper)
		}
		if used > 1.05 {
			over++
		} else if used < 0.75 {
			under++
		}
	}
	if over+under > audiences/100 {
		t.Errorf("of %d audiences, %d took too much and %d too little", audiences, over, under)
	}
}
