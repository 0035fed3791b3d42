package neighbours_test

import (
	"testing"
	"time"

	"layermesh/internal/core/peer/neighbours"
	"layermesh/internal/core/stream"
)

func TestOnlyASlicedStreamAmidPlentyHasFewerParents(t *testing.T) {
	for _, c := range []struct {
		sliced       bool
		copies, want float64
	}{{true, 1.2, 16}, {true, 2, 13}, {true, 2.5, 10}, {true, 50, 10}, {false, 50, 16}} {
		f := stream.Format{Segment: 2 * time.Second, Delay: 3 * time.Second, Ladder: stream.SlicedLadder(3000), Sliced: c.sliced}
		if got := neighbours.UsualParents(c.copies*f.Rate(stream.MaxLayers), f); got != c.want {
			t.Errorf("%+v: it keeps %v", c, got)
		}
	}
}
