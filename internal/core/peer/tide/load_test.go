package tide

import (
	"slices"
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

// hurried is the format at a delay of 3 s.
func hurried() stream.Format {
	f := format
	f.Delay = 3 * time.Second
	return f
}

// loadAfter returns a load that has seen a lateness for so many rounds.
func loadAfter(l load, rounds int, lateness float64, f stream.Format) load {
	for range rounds {
		l.follow(lateness, f)
	}
	return l
}

func TestBlocksWithNoTimeForASecondTryTrimTheLoadUntilTheyAreYoungAgain(t *testing.T) {
	f := hurried()
	late := loadAfter(newLoad(), 60, 0.8, f)
	if late.trim != mostTrim || late.target() > 0.8 {
		t.Fatalf("after half a minute of old blocks, it aims for %v of the supply", late.target())
	}
	if held := loadAfter(late, 20, leastLate, f); held.trim < 0.9*mostTrim {
		t.Errorf("10 s after they are in time again, the trim is down to %v", held.trim)
	}
	if calm := loadAfter(late, 80, 0.5, f); calm.target() != use(0.5, f) {
		t.Errorf("after 40 s of young blocks, it aims for only %v", calm.target())
	}
}

func TestBlocksWithTimeLeftOrAPriceLeaveTheLoadToTheirAge(t *testing.T) {
	sliced := hurried()
	sliced.Sliced = true
	for name, c := range map[string]struct {
		stream.Format
		lateness float64
	}{
		"young ones":      {hurried(), 0.6},
		"at a long delay": {format, 0.8},
		"slices":          {sliced, 0.8},
	} {
		if l := loadAfter(newLoad(), 60, c.lateness, c.Format); l.trim != 0 {
			t.Errorf("%s: it trims %v of the supply", name, l.trim)
		}
	}
}

// The mesh is a queue, which can carry only some of what is taken for its supply. Demand follows the load 4 s late.
func TestAnOverratedSupplyEndsInASteadyLoadThatLeavesTimeForASecondTry(t *testing.T) {
	const youngest, oldest, lag = 0.55, 0.85, 8
	f := hurried()
	for _, carried := range []float64{0.85, 0.9, 0.95} {
		l, lateness, aims := newLoad(), youngest, slices.Repeat([]float64{1}, lag)
		var ages []float64
		for round := range 360 {
			lateness += (aims[round]/carried - 1) * roundSeconds / f.Delay.Seconds()
			lateness = min(max(lateness, youngest), oldest)
			l.follow(lateness, f)
			aims, ages = append(aims, l.target()), append(ages, lateness)
		}
		if least, most := slices.Min(ages[240:]), slices.Max(ages[240:]); most > 0.74 || most-least > 0.02 {
			t.Errorf("if it can carry %v, blocks are from %.3f to %.3f of the delay old in the third minute", carried, least, most)
		}
	}
}
