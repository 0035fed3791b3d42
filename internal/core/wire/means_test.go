package wire

import (
	"math"
	"testing"

	"layermesh/internal/core/mesh"
)

func TestMeansTravelToWithinAStepOrStopAtTheEnds(t *testing.T) {
	for kbps, want := range map[float64]float64{0: 0, -5: 0, 1: 100, 100: 100, 777: 777, 3100: 3100, 20_000: 20_000, 1e9: 24_500, math.Inf(1): 24_500} {
		rate := kbps * mesh.Kbps
		var got Hello
		err := got.Decode(mesh.Frame{Head: (&Hello{Means: Means{rate, rate, rate}}).Append(nil)})
		if m := got.Means; err != nil || m.Tide != m.Supply || m.Most != m.Supply || math.Abs(m.Supply/mesh.Kbps-want) > 0.011*want {
			t.Errorf("%v kbit/s came as %+v (%v)", kbps, m, err)
		}
	}
}
