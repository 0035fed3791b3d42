//go:build !race

package sim

import (
	"flag"
	"testing"
)

var deep = flag.Bool("deep", false, "also run the overloaded mesh, which takes a core a minute for each seed")

// Such a mesh used to fall a little further behind with each segment, and evict viewers long after the crowd had come.
func TestSimulatedDeepMeshThatStaysOverloadedEvictsNobody(t *testing.T) {
	if !*deep {
		t.Skip("run with -deep")
	}
	holdTo(t, "deep-overload", 3, "efficiency>=0.68", nobodyShort, "evicted<=0")
}
