package footprint

import (
	"reflect"
	"slices"
	"testing"

	"layermesh/internal/lab/emulate"
	"layermesh/internal/lab/link"
	"layermesh/internal/lab/scenario"
)

type nowhere struct{}

func (nowhere) Carry(link.Packet) {}

func (f *Footprint) covers(pointer any) bool {
	at := reflect.ValueOf(pointer).Pointer()
	return slices.ContainsFunc(f.extents, func(e extent) bool { return e.from <= at && at < e.to })
}

func TestAFootprintHasAViewersOwnPartsAndNoOthers(t *testing.T) {
	s, err := scenario.Load("rtc-cup-final", scenario.Overrides{Viewers: new(2)})
	if err != nil {
		t.Fatal(err)
	}
	env := emulate.NewEnv(s.Plan(), emulate.Options{})
	join := func(i int) *emulate.Viewer {
		v := env.NewViewer(&env.Plan.Audience[i], nowhere{})
		v.Wake(v.NextWake())
		return v
	}
	viewer, other := join(0), join(1)

	var f Footprint
	surveyor := NewSurveyor()
	surveyor.Update(viewer, &f)
	f.Prefetch()
	if !f.covers(viewer) || !f.covers(viewer.Peer) {
		t.Error("the viewer or its peer was not found")
	}
	for at := range surveyor.seen {
		if at == reflect.ValueOf(env).UnsafePointer() || at == reflect.ValueOf(other.Peer).UnsafePointer() {
			t.Error("the survey read memory that another core may be changing")
		}
	}

	joined := len(f.extents)
	viewer.Finish(viewer.NextWake())
	if surveyor.Update(viewer, &f); 10*len(f.extents) > joined {
		t.Errorf("of %d extents, %d are still fetched once it has left", joined, len(f.extents))
	}
}
