package peer_test

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
)

// Nothing on the origin's machine has run on, and it has no lone tracker.
func TestAnOriginsChildrenShowItThatItWasFrozen(t *testing.T) {
	t.Parallel()
	for _, viewers := range []int{1, 3, 40} {
		for _, ladder := range [][]int{{400}, {400, 500, 700}} {
			for _, loss := range []time.Duration{0, 50 * time.Millisecond, 250 * time.Millisecond, time.Second, 1900 * time.Millisecond} {
				w := newTown(t, ladder, 8*mesh.Mbps)
				for range viewers {
					w.join(3.2 * mesh.Mbps)
				}
				w.run(20 * time.Second)
				thawed := w.now + loss
				w.nodes[mesh.Origin].thaws, w.nodes[mesh.Origin].lost = thawed, loss
				w.run(20 * time.Second)
				if told := len(w.freezes) > 0; told != (loss > 100*time.Millisecond) || told && w.freezes[0] > thawed+5*time.Second {
					t.Errorf("%d viewers of %v: it lost %v until %v, and was told at %v", viewers, ladder, loss, thawed, w.freezes)
				}
			}
		}
	}
}
