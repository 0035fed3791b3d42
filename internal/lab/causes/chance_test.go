package causes

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestChancesAreThoseOfTheTables(t *testing.T) {
	repeat := func(x float64, n int) []float64 { return slices.Repeat([]float64{x}, n) }
	for name, c := range map[string]struct{ got, want float64 }{
		"five pairs that all rise":         {pairedChance(repeat(0, 5), []float64{1, 2, 3, 4, 5}), 1.0 / 32},
		"the least of them falls":          {pairedChance(repeat(0, 5), []float64{-1, 2, 3, 4, 5}), 2.0 / 32},
		"equal pairs say nothing":          {pairedChance(repeat(0, 5), []float64{0, 0, 0, 1, 1}), 1.0 / 4},
		"ties make it a toss of coins":     {pairedChance(repeat(0, 4), []float64{1, 1, 1, -1}), 5.0 / 16},
		"no pair differs":                  {pairedChance(repeat(1, 4), repeat(1, 4)), 1},
		"three above three":                {pooledChance([]float64{1, 2, 3}, []float64{4, 5, 6}), 1.0 / 20},
		"with one exchanged":               {pooledChance([]float64{1, 2, 4}, []float64{3, 5, 6}), 2.0 / 20},
		"two of four fail, and none of 24": {pooledChance(repeat(0, 24), []float64{0, 0, 1, 1}), 6.0 / 378},
	} {
		if math.Abs(c.got-c.want) > 1e-12 {
			t.Errorf("%s: got %v, want %v", name, c.got, c.want)
		}
	}
}

func TestLuckLooksAsUnlikelyAsItIs(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	misses := func(n int) (xs []float64) { // most runs miss nothing, and a few a lot
		for range n {
			xs = append(xs, math.Floor(math.Exp(2*rng.NormFloat64())))
		}
		return xs
	}
	const trials = 2000
	for name, test := range map[string]func(before, after []float64) float64{"paired": pairedChance, "pooled": pooledChance} {
		for _, n := range []int{16, 3 * mostExact} {
			alarms := 0
			for range trials {
				if test(misses(n), misses(n)) < 0.05 {
					alarms++
				}
			}
			if share := float64(alarms) / trials; share < 0.03 || share > 0.065 {
				t.Errorf("%s, of %d: a chance of under 0.05 came up in %.3f of the trials", name, n, share)
			}
		}
	}
}
