package tide

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

// among returns a viewer with ten equal parents. Six are fast, and play so many layers. The rest play all, and report a lateness.
func among(fastAim int, lateness float64) *viewer {
	const supply = 400_000
	v := newViewer(0, 0, 0)
	v.Aim = 4
	for i := range mesh.Addr(10) {
		r := wire.Report{Upload: 2e5, Share: supply / 10, Supply: supply, Yield: FirstYield, Aim: 5, Lateness: lateness}
		if i < 6 {
			r.Upload, r.Aim, r.Lateness = 2e6, fastAim, 0
		}
		v.parent(script.Crowd+i, r)
	}
	return v
}

func TestUploadThatLacksTheUpperLayersDoesNotRaiseTheTide(t *testing.T) {
	even, lopsided := among(5, 0), among(3, 0)
	if up, down := even.vote(time.Minute, false).Yield, lopsided.vote(time.Minute, false).Yield; up <= FirstYield || down >= FirstYield {
		t.Errorf("told %v, it votes %v if all hold every layer, and %v if the fast do not", FirstYield, up, down)
	}
	if !lopsided.Lopsided() || even.Lopsided() {
		t.Errorf("lopsided is %t, and %t if all hold every layer", lopsided.Lopsided(), even.Lopsided())
	}
}

func TestTheFewParentsThatHoldTheTopLayerAreReservedForIt(t *testing.T) {
	top := format.Rate(4) - format.Rate(3)
	for holders, want := range map[int]int{2: 2, 8: 0} {
		v := newViewer(0, 0, 0)
		v.Aim = 4
		for i := range 10 {
			r := wire.Report{Upload: top, Share: top / 3, Supply: 10 * top / 3, Yield: FirstYield, Aim: 3}
			if i < holders {
				r.Aim = 4
			}
			v.parent(script.Crowd+mesh.Addr(i), r)
		}
		v.vote(time.Minute, false)
		if r := v.Reserved(); r[0].Len() != want || r[2] != r[0] || r[3] != 0 {
			t.Errorf("with %d parents of 10 at its aim, it reserves %b", holders, r)
		}
	}
}

func TestOneParentThatHoldsOnlyTheBaseIsNotLeftToSendAllOfIt(t *testing.T) {
	v := newViewer(0, 0, 0)
	v.Aim = 5
	for i := range 10 {
		v.parent(script.Crowd+mesh.Addr(i), wire.Report{Share: format.Rate(4) / 10, Supply: format.Rate(4), Yield: FirstYield, Aim: min(1+4*i, 5)})
	}
	if v.vote(time.Minute, false); v.Reserved() != (Reserved{}) {
		t.Errorf("it reserves %b", v.Reserved())
	}
}

func TestTheTideFallsAtOnceWhenParentsAreLateButNotFar(t *testing.T) {
	level := func(lateness float64) float64 {
		v := newViewer(0, 0, 0)
		for i := range mesh.Addr(10) {
			v.parent(script.Crowd+i, wire.Report{Share: usual / 10, Supply: usual, Yield: FirstYield, Aim: 5, Lateness: lateness})
		}
		v.vote(time.Minute, false)
		return v.Level()
	}
	if calm, late, latest := level(0.4), level(0.8), level(1); late > 0.9*calm || latest < 0.8*calm {
		t.Errorf("it is %.0f in calm, %.0f when they are late, and %.0f at the worst", calm, late, latest)
	}
}

// loadAfter returns a load that has seen a lateness for half a minute, and a miss of one round at each interval.
func loadAfter(delay time.Duration, lateness float64, every time.Duration) (load, stream.Format) {
	l, f := newLoad(), format
	f.Delay = delay
	for now := time.Second; now <= 30*time.Second; now += time.Second / 2 {
		l.follow(now, lateness, now%every == 0, f)
	}
	return l, f
}

func TestRepeatedMissesOfOldBlocksLowerTheLoadForLong(t *testing.T) {
	const late = 0.72
	l, f := loadAfter(3*time.Second, late, 5*time.Second)
	if l.use != leastCeiling || use(late, f) < 0.94 {
		t.Fatalf("it aims for %v of the supply, where the age alone calls for %v", l.use, use(late, f))
	}
	for now := 30 * time.Second; now < 4*time.Minute; now += time.Second / 2 {
		if l.follow(now, 0.4, false, f); now == 50*time.Second && l.use > 0.9 {
			t.Errorf("20 s after the last miss, it is back at %v", l.use)
		}
	}
	if l.use != use(0.4, f) {
		t.Errorf("after minutes of calm, it aims for only %v", l.use)
	}
}

func TestOtherMissesLeaveTheLoadToTheAge(t *testing.T) {
	for name, c := range map[string]struct {
		delay, every time.Duration
		lateness     float64
	}{
		"one long run, as in an outage":   {3 * time.Second, time.Second / 2, 0.72},
		"rare ones":                       {3 * time.Second, missMemory, 0.72},
		"while blocks are young":          {3 * time.Second, 5 * time.Second, 0.6},
		"with time left for a second try": {8 * time.Second, 5 * time.Second, 0.72},
	} {
		if l, f := loadAfter(c.delay, c.lateness, c.every); l.use != use(c.lateness, f) {
			t.Errorf("%s: it aims for %v of the supply, not %v", name, l.use, use(c.lateness, f))
		}
	}
}
