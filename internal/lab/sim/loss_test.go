//go:build !race

package sim

import "testing"

func TestSimulatedRandomLossCostsAWideDownloadNoLayers(t *testing.T) {
	t.Parallel()
	holdTo(t, "lossy", 2, nobodyShort, "efficiency>=0.975")
}
