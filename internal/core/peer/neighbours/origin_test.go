package neighbours_test

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
)

func TestAFormerChildDialsTheOriginEverLessOftenAndNotWhileItWaitsForATurn(t *testing.T) {
	v := newViewer(t, fast, 3)
	v.parent(mesh.Origin, usual).Deliver()
	refused := func(d time.Duration) int {
		before := v.dials(mesh.Origin)
		for range d / tick {
			v.hangUp(mesh.Origin)
			v.run(tick)
		}
		return v.dials(mesh.Origin) - before
	}
	if n := refused(5 * time.Second); n < 20 {
		t.Errorf("it dialled only %d times while a restart was likely", n)
	}
	refused(time.Minute)
	if n := refused(10 * time.Second); n < 5 || n > 10 {
		t.Errorf("after a minute it dialled %d times in 10 s", n)
	}
	v.fares.InLine = true
	if n := refused(10 * time.Second); n > 0 {
		t.Errorf("it dialled %d times before its turn", n)
	}
}
