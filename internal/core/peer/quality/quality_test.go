package quality_test

import (
	"math"
	"testing"
	"time"

	"layermesh/internal/core/peer/quality"
	"layermesh/internal/core/stream"
	"layermesh/internal/lab/script"
)

var format = stream.Format{Segment: time.Second, Delay: 8 * time.Second, Ladder: []int{400, 500, 700, 1000, 1400}}

const all = 5

// choices returns the layers that viewers with every lot choose at a tide.
func choices(tide, speed float64) (layers []int) {
	for lot := 0.0005; lot < 1; lot += 0.001 {
		s := quality.New(lot)
		s.Follow(format, tide, speed, all)
		layers = append(layers, s.Layers())
	}
	return layers
}

func meanRate(layers []int) (rate float64) {
	for _, n := range layers {
		rate += format.Rate(n) / float64(len(layers))
	}
	return rate
}

func TestEveryoneHasALayerBeforeAnyoneHasTheNext(t *testing.T) {
	for n := 1; n < all; n++ {
		tide := (format.Rate(n) + format.Rate(n+1)) / 2
		for _, speed := range []float64{0, 0.5, 10} {
			for _, got := range choices(tide, speed) {
				if got != n && got != n+1 {
					t.Fatalf("between %d layers and %d, a viewer chose %d", n, n+1, got)
				}
			}
		}
	}
}

func TestAnAudienceTakesAboutTheTideAndItsFastestGoFirst(t *testing.T) {
	for n := 1; n < all; n++ {
		for _, part := range []float64{0.25, 0.5, 0.75} {
			with := format.Rate(n + 1)
			tide := format.Rate(n) + part*(with-format.Rate(n))
			slow, even, fast := meanRate(choices(tide, 0.5)), meanRate(choices(tide, 1)), meanRate(choices(tide, 2))
			if math.Abs(even/tide-1) > 0.05 || slow >= even || even >= fast {
				t.Errorf("at a tide of %.0f, the slow take %.0f, the middling %.0f and the fast %.0f", tide, slow, even, fast)
			}
		}
	}
}

func TestARipplingTideChangesAChoiceAtMostOnce(t *testing.T) {
	rng := script.Rand(1, 2)
	for range 2000 {
		lot, tide, speed := rng.Float64(), rng.Float64()*1.2*format.Rate(all), rng.Float64()*3
		s, switches := quality.New(lot), 0
		s.Follow(format, tide, speed, all)
		first := s.Layers()
		for range 100 {
			before := s.Layers()
			if s.Follow(format, tide*(0.99+0.02*rng.Float64()), speed, all); s.Layers() != before {
				switches++
			}
		}
		if switches > s.Layers()-first {
			t.Fatalf("with a lot of %v and a speed of %v, a tide near %v made %d switches", lot, speed, tide, switches)
		}
	}
}

func TestTheChoiceIsAtLeastTheBaseAndAtMostWhatIsAllowed(t *testing.T) {
	s := quality.New(0.5)
	for _, c := range []struct {
		tide       float64
		most, want int
	}{{1e9, all, all}, {1e9, 2, 2}, {1e9, stream.MaxLayers, all}, {0, all, 1}} {
		if s.Follow(format, c.tide, 1, c.most); s.Layers() != c.want {
			t.Errorf("%+v gave %d", c, s.Layers())
		}
	}
}

func TestAtAShortDelayDemandSoonFollowsATideThatHasTurned(t *testing.T) {
	f, fell := format, 0
	f.Delay = 3 * time.Second
	tide := (f.Rate(3) + f.Rate(4)) / 2
	for i := range 100 {
		s := quality.New(float64(i) / 100)
		s.Follow(f, tide, 1, all)
		before := s.Layers()
		s.Follow(f, 0.95*tide, 1, all)
		fell += before - s.Layers()
	}
	if freed := float64(fell) / 100 * (f.Rate(4) - f.Rate(3)) / tide; freed < 0.02 {
		t.Errorf("a fall of 5%% takes %.1f%% off the demand", 100*freed)
	}
}
