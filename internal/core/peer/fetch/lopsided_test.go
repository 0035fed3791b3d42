package fetch_test

import (
	"testing"

	"layermesh/internal/core/peer/fetch"
	"layermesh/internal/core/peer/parents"
)

func TestAReservedParentIsSparedALowerLayerOnlyWhileThatIsYoung(t *testing.T) {
	v := newViewer(t)
	v.add(ann, trickle, 0)
	v.add(bob, trickle, 0)
	v.Lopsided.Reserved[0] = parents.Only(v.Parents.Index(ann))
	v.offer(ann, first)
	if asked := v.round()[ann]; asked != 0 {
		t.Errorf("it asked that parent for %b", asked)
	}
	if v.ageTo(0.4); v.round()[ann] != first {
		t.Error("it went on waiting for a parent that never offered the block")
	}
}

func TestAViewerPassesOnAsManyBlocksAsItHasRoomFor(t *testing.T) {
	for _, want := range []int{0, 1, 3} {
		v := newViewer(t)
		v.Aim = 1
		v.Window.SetAim(v.seg.Seq, 1)
		v.Lopsided = fetch.Lopsided{PassOn: float64(want) * rate / 2 / blocks, Reach: 2}
		v.add(ann, plenty, 0)
		v.offer(ann, upper)
		for range blocks {
			v.serve(ann, v.round()[ann])
		}
		if got := v.have().Len(); got != want {
			t.Errorf("with room for %d blocks, it fetched %d", want, got)
		}
	}
}
