package seeder_test

import (
	"testing"
	"time"

	"layermesh/internal/lab/script"
)

// At a short delay the origin grants lanes.
func fuzz(t *testing.T, short bool, story []byte) *fixture {
	show := script.Final()
	if short {
		show.Format.Delay = 3 * time.Second
	}
	s := newFixtureOf(t, show, 4)
	s.join(ann, 100_000)
	script.Fuzzer{Scene: s.Scene, Show: s.show, Pass: s.run, Packed: short}.Play(story)
	return s
}

func FuzzSeeder(f *testing.F) {
	for seed := range byte(6) {
		f.Add(seed%2 == 0, script.Noise(seed, 10_000))
	}
	f.Fuzz(func(t *testing.T, short bool, story []byte) { fuzz(t, short, story) })
}

func TestALongRiotLeavesNoMark(t *testing.T) {
	s := fuzz(t, false, script.Noise(0, 180_000))
	s.run(10 * time.Second)
	s.join(script.Me, 100_000)
	first := s.next
	s.run(10 * time.Second)
	s.wantSeeded(first, 5, script.Me)
}
