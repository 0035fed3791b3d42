package neighbours_test

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/neighbours"
	"layermesh/internal/core/peer/parents"
)

func TestAFallenUplinkHangsUpOnParentsThatAreChildrenTooAndDialsThemAfresh(t *testing.T) {
	v := newViewer(t, fast, 7)
	v.NextTracker = func(mesh.Time, mesh.Addr) mesh.Addr { return mesh.Tracker(0) }
	v.Manager = neighbours.New(v.Config)
	for i, q := range v.Parents.All() {
		if i > 0 && !v.subscribe(q.Addr()) {
			t.Fatal("a parent was turned away")
		}
	}
	v.choke()
	v.Jettison(v.Now)
	if v.run(time.Second / 2); v.Parents.Len() != 1 || len(v.Server.Children()) > 0 || len(v.Dialled) > 0 {
		t.Fatalf("it has %d parents and %d children, and has dialled %v", v.Parents.Len(), len(v.Server.Children()), v.Dialled)
	}
	if v.run(time.Second); len(v.Dialled) != parents.Few {
		t.Errorf("once its connections had gone, it dialled %v", v.Dialled)
	}
}
