//go:build !race

package explore

import (
	"testing"

	"layermesh/internal/lab/record"
	"layermesh/internal/lab/score"
)

// Its downloads lose 1.8% of their packets, far from their parents. They were paced to a quarter of their rate.
func TestSimulatedSlicesBehindOneRepairAreNotTakenForMoreLosses(t *testing.T) {
	t.Parallel()
	replay(t, 1, func(t *testing.T, r *record.Record) {
		if e := score.Of(r).Figures["efficiency"]; e < 0.5 {
			t.Errorf("the efficiency is %.2f", e)
		}
	}, 93000150)
}
