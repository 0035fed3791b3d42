package downlink_test

import (
	"testing"
	"time"
)

func TestALimitIsForgottenWhenASoleSourceRegainsItsLine(t *testing.T) {
	for upload, forgotten := range map[float64]bool{1.2e6: false, 4e6: true} {
		v := newViewer(600, 0)
		v.run(10 * time.Second)
		v.SoleSource(v.now, 1e6)
		v.SoleSource(v.now, upload)
		if v.Lean() == forgotten || (v.Layers(format) > 1) != forgotten {
			t.Errorf("from a megabyte a second to %v: lean is %t, and it takes %d layers", upload, v.Lean(), v.Layers(format))
		}
	}
}
