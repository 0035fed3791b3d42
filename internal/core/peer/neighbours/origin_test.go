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
