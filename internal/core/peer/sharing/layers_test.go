package sharing

import (
	"testing"
	"time"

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

func TestOneThatRanShortSavesForEachLayer(t *testing.T) {
	f := stream.Format{Delay: 8 * time.Second, Ladder: []int{400, 1200, 2400}}
	var up uplink
	b := New(0, &up, -1)
	for _, step := range []struct {
		name          string
		balance       int64
		playing, want int
	}{
		{"it has never run short", reserve + 1, 1, 3},
		{"it has now", reserve - 1, 1, 1},
		{"what it can spare would buy only part of a layer", reserve + 50_000, 1, 1},
		{"it has saved for one", reserve + 80_000, 1, 2},
		{"and keeps to it while it spends that", reserve + 1, 1, 2},
		{"it has saved for the next", reserve + 150_000, 2, 3},
	} {
		up.sent = advance - step.balance
		if got := b.Review(0, f, step.playing); got != step.want {
			t.Errorf("%s: it may aim for %d layers, want %d", step.name, got, step.want)
		}
	}
}
