package peer_test

import (
	"testing"
	"time"
)

func TestAViewerFetchesNoMoreLayersThanItHasChosen(t *testing.T) {
	v := watching(t, ann, bob)
	v.SetMostKbps(v.twoLayers())
	v.run(10 * time.Second)
	before := v.Stats()
	v.run(12 * time.Second)
	v.wantLately("222222222222")
	if s := v.Stats(); float64(s.FromPeers-before.FromPeers) > 1.05*float64(s.PlayedBytes-before.PlayedBytes) {
		t.Errorf("its figures went from %+v to %+v", before, s)
	}
	v.SetMostKbps(0)
	v.run(12 * time.Second)
	v.wantLately("333")
	v.wantUnbroken()
}

func TestAViewerThatKeepsChangingItsMindIsNotHeldBack(t *testing.T) {
	v := watching(t, ann, bob)
	v.run(20 * time.Second)
	for _, most := range []int{1, 0, v.twoLayers(), 0, 1, 0} {
		v.run(3 * time.Second)
		v.SetMostKbps(most)
	}
	v.run(12 * time.Second)
	v.wantLately("333")
}

func (v *viewer) twoLayers() int { return v.show.Format.Ladder[0] + v.show.Format.Ladder[1] }
