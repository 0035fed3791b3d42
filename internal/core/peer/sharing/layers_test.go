package sharing

import (
	"testing"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
)

func TestASmallLimitAffordsFewerLayers(t *testing.T) {
	f := stream.Format{Ladder: []int{400, 1200, 2400}}
	for kbps, want := range map[float64]int{-1: 3, 0: 3, 500: 3, 200: 2, 100: 1, 1: 1} {
		b := New(0, &uplink{}, 0)
		if b.SetLimit(0, kbps*mesh.Kbps); b.Layers(f) != want {
			t.Errorf("a limit of %v kbit/s affords %d layers, want %d", kbps, b.Layers(f), want)
		}
	}
}
