package seeder_test

import (
	"testing"
	"time"

	"layermesh/internal/lab/script"
)

func fuzz(t *testing.T, story []byte) *fixture {
	s := newFixture(t, 4)
	s.join(ann, 100_000)
	script.Fuzzer{Scene: s.Scene, Show: s.show, Pass: s.run}.Play(story)
	return s
}

func FuzzSeeder(f *testing.F) {
	for seed := range byte(6) {
		f.Add(script.Noise(seed, 3000))
	}
	f.Fuzz(func(t *testing.T, story []byte) { fuzz(t, story) })
}

func TestALongRiotLeavesNoMark(t *testing.T) {
	s := fuzz(t, script.Noise(0, 60_000))
	s.run(10 * time.Second)
	s.join(script.Me, 100_000)
	first := s.next
	s.run(10 * time.Second)
	s.wantSeeded(first, 5, script.Me)
}
