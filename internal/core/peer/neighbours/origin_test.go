package neighbours_test

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
)

func TestAChildThatAMemberStarvesTriesAnother(t *testing.T) {
	for name, c := range map[string]struct {
		grouped, dark, leaves bool
		bases                 float64
	}{
		"crowded":         {grouped: true, dark: true, bases: 0.6, leaves: true},
		"the only member": {dark: true, bases: 0.6},
		"not skipping":    {grouped: true, bases: 0.6},
		"not crowded":     {grouped: true, dark: true, bases: 1.5},
	} {
		v := newViewer(t, fast, 0)
		v.parent(mesh.Origin, wire.Report{Upload: 1e6, Share: c.bases * format.Rate(1)}).Deliver()
		v.fares.Grouped, v.fares.Dark = c.grouped, c.dark
		v.run(time.Minute)
		if left := !v.Parents.Has(mesh.Origin) && v.dials(mesh.Origin) > 0; left != c.leaves {
			t.Errorf("%s: left is %t", name, left)
		}
	}
}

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

func TestANarrowViewerGivesASilentOriginLongerOnlyWhileTheStreamRuns(t *testing.T) {
	for _, stopped := range []bool{false, true} {
		v := newViewer(t, fast, 5)
		v.parent(mesh.Origin, usual).Deliver()
		v.silent, v.fares.Narrow, v.fares.Starved = []mesh.Addr{mesh.Origin}, true, stopped
		if v.run(1500 * time.Millisecond); (v.dials(mesh.Origin) > 0) != stopped {
			t.Errorf("stopped=%t, and it dialled %d times", stopped, v.dials(mesh.Origin))
		}
	}
}
