package serving_test

import (
	"testing"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/serving"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

func TestTheQueueIsTheOtherQueuedChildrenForEachThatIsWatching(t *testing.T) {
	for queued, want := range map[mesh.Addr]float64{0: 0, 1: 0, 2: 0.5, 9: 1} {
		s := newFixture(t, 0, ann, bob)
		for i := range queued {
			s.Adopt(s.Now, script.Crowd+i, wire.Subscribe{})
		}
		if got := serving.NewDemand(s.Server).Queue(); got != want {
			t.Errorf("with %d queued and two watching, it is %v", queued, got)
		}
	}
}
