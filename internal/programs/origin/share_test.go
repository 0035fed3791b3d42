package origin

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"layermesh/internal/core/mesh"
)

func TestTheUploadIsDividedByNeed(t *testing.T) {
	for what, c := range map[string]struct {
		demands []demand
		want    []float64
	}{
		"both are idle":                       {[]demand{{}, {}}, []float64{30, 30}},
		"both have crowds":                    {[]demand{{20, 200}, {25, 900}}, []float64{30, 30}},
		"one is between matches":              {[]demand{{20, 200}, {}}, []float64{57, 3}},
		"one has few viewers":                 {[]demand{{20, 200}, {1, 10}}, []float64{50, 10}},
		"one's base before the other's top":   {[]demand{{40, 400}, {5, 50}}, []float64{40, 20}},
		"no claim takes the other's base":     {[]demand{{900, 9000}, {25, 250}}, []float64{35, 25}},
		"nor over half of its part":           {[]demand{{900, 9000}, {5, 50}}, []float64{45, 15}},
		"the upload does not cover the bases": {[]demand{{900, 9000}, {40, 400}}, []float64{30, 30}},
		"three":                               {[]demand{{10, 100}, {}, {10, 100}}, []float64{29, 2, 29}},
	} {
		for i, d := range c.demands {
			c.demands[i] = demand{d.base * mesh.Mbps, d.all * mesh.Mbps}
		}
		got := divide(60*mesh.Mbps, c.demands)
		if !slices.EqualFunc(got, c.want, func(got, want float64) bool { return math.Abs(got/mesh.Mbps-want) < 0.001 }) {
			t.Errorf("%s: got %v bytes a second, want %v Mbps", what, got, c.want)
		}
	}
}

func TestChannelsNeverHoldMoreThanTheUploadNorNothing(t *testing.T) {
	const upload, channels = 1e6, 3
	p, rng := newPool(upload, channels), rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		if base := upload * math.Pow(rng.Float64(), 4); rng.IntN(10) > 0 {
			p.claim(rng.IntN(channels), demand{base, 10 * base})
		} else {
			p.release(rng.IntN(channels))
		}
		if sum(p.held) > upload+1 || slices.Min(p.held) < idlePart*upload/channels-1 {
			t.Fatalf("they hold %v", p.held)
		}
	}
}
