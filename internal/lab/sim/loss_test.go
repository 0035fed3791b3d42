//go:build !race

package sim

import "testing"

func TestSimulatedRandomLossCostsAWideDownloadNoLayers(t *testing.T) {
	t.Parallel()
	holdTo(t, "lossy", 2, nobodyShort, "efficiency>=0.975")
}

func TestSimulatedRandomLossCostsALoneViewerNoLayers(t *testing.T) {
	stillFails(t, "base-86", `falls short: efficiency`, "lossy-alone", 1, "efficiency>=0.975")
}
