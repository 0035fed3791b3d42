//go:build !race

package peer_test

import (
	"testing"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/known"
)

// Known issue new-23 (hostile): In a mesh with little spare upload, dishonest viewers who become all of a viewer's parents can
// keep it from the picture.

// The cover is 1.4, and those who surround the viewer say so truly.
func TestManyCannotSurroundAViewerInATightMesh(t *testing.T) {
	if t.Parallel(); known.Bug(t, "new-23", `it played`) {
		return
	}
	for _, trick := range []string{hidesOne, sitsOnOne} {
		w := newTown(t, []int{400, 500, 700}, 4*mesh.Mbps)
		w.settle(30, 0.6)
		w.surround(t, true, trick, wire.Report{Upload: 1e5, Share: 14e3, Supply: 7e4, Yield: 0.9, Aim: 1})
	}
}
