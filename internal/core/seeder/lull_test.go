package seeder_test

import (
	"testing"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/lab/script"
)

// Each further child costs a manifest before the first block of every file can leave.
func TestTheLullBetweenFilesMakesNoRoomForMoreChildren(t *testing.T) {
	const usual = 12
	for lull, want := range map[time.Duration]int{1500 * time.Millisecond: usual, 4 * time.Second: usual + 1} {
		show := script.Final()
		show.Format = stream.Format{Segment: 2 * time.Second, Delay: 6 * time.Second, Ladder: stream.SlicedLadder(3000), Sliced: true}
		s := newFixtureOf(t, show, 2)
		s.crowd(usual)
		s.run(4 * time.Second)
		clear(s.children) // they take nothing more
		s.run(lull)
		s.join(ann, 100_000)
		if got := s.Stats().Children; got != want {
			t.Errorf("after a lull of %v it has %d children, want %d", lull, got, want)
		}
	}
}
