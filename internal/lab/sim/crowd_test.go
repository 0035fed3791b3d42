//go:build !race

package sim

// Meshes that cannot carry everyone.

import "testing"

// When places went by the cover alone, this mesh slowly fell behind, and then put out 431 of its 500 viewers.
func TestSimulatedMeshThatIsFallingBehindLetsNobodyElseIn(t *testing.T) {
	t.Parallel()
	holdTo(t, "late-overload", 1, nobodyShort, "evicted<=0", "queued_share<=0.15")
}

// Nineteen of the thirty used to lose the picture.
func TestSimulatedCrowdOfTwiceTheAudiencePutsFewWatchersOut(t *testing.T) {
	t.Parallel()
	holdTo(t, "crowd-of-takers", 4, nobodyShort, "evicted<=8")
}

// The queue's manifests and adverts take all that this mesh has to spare.
func TestSimulatedCrowdOfTwiceTheAudiencePutsNoWatcherOut(t *testing.T) {
	stillFails(t, "base-6", `falls short: evicted`, "crowd-of-takers", 6, "evicted<=0")
}

func TestSimulatedFewWhoArriveTogetherAtATightMeshKeepTheirPictures(t *testing.T) {
	stillFails(t, "base-401", `falls short: evicted`, "unmeasured-few", 10, "evicted<=0")
}
