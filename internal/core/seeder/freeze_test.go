package seeder_test

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

func TestOnlyMostChildrenTogetherCanTellTheOriginThatItStoodStill(t *testing.T) {
	for _, c := range []struct {
		saying, want int
		apart        time.Duration
		oneSource    bool
	}{{saying: 20}, {saying: 21, want: 1}, {saying: 30, want: 1}, {saying: 30, apart: time.Second}, {saying: 24, oneSource: true}} {
		s := newFixture(t, 15)
		for i := range c.saying {
			if c.oneSource {
				s.sources[script.Crowd+mesh.Addr(i)] = 7
			}
		}
		crowd := s.crowd(30)
		s.run(time.Second)
		for _, child := range crowd[:c.saying] {
			s.Say(child, &wire.Request{Aim: 3, Upload: 100_000, LostTime: true})
			s.run(c.apart)
		}
		if s.run(5 * time.Second); s.freezes != c.want {
			t.Errorf("%+v: it found so %d times", c, s.freezes)
		}
	}
}
