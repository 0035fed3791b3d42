//go:build !race

package sim

import (
	"flag"
	"fmt"
	"testing"

	"layermesh/internal/lab/emulate"
	"layermesh/internal/lab/scenario"
)

var deep = flag.Bool("deep", false, "also run the overloaded mesh, which takes a core a minute for each seed")

// Such a mesh used to fall a little further behind with each segment, and evict viewers long after the crowd had come.
func TestSimulatedDeepMeshThatStaysOverloadedEvictsNobody(t *testing.T) {
	if !*deep {
		t.Skip("run with -deep")
	}
	for seed := int64(1); seed <= 3; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s, err := scenario.Load("testdata/deep-overload.toml", scenario.Overrides{Seed: &seed})
			if err != nil {
				t.Fatal(err)
			}
			runToTargets(t, s, emulate.Options{}, "efficiency>=0.68")
		})
	}
}
