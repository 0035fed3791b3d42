package tide

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

// among returns a viewer with ten equal parents. Six are fast, and play so many layers. The rest play all, and report a lateness.
func among(fastAim int, lateness float64) *viewer {
	const supply = 400_000
	v := newViewer(0, 0, 0)
	v.Aim = 4
	for i := range mesh.Addr(10) {
		r := wire.Report{Upload: 2e5, Share: supply / 10, Supply: supply, Yield: FirstYield, Aim: 5, Lateness: lateness}
		if i < 6 {
			r.Upload, r.Aim, r.Lateness = 2e6, fastAim, 0
		}
		v.parent(script.Crowd+i, r)
	}
	return v
}

func TestUploadThatLacksTheUpperLayersDoesNotRaiseTheTide(t *testing.T) {
	even, lopsided := among(5, 0), among(3, 0)
	if up, down := even.vote(time.Minute, false).Yield, lopsided.vote(time.Minute, false).Yield; up <= FirstYield || down >= FirstYield {
		t.Errorf("told %v, it votes %v if all hold every layer, and %v if the fast do not", FirstYield, up, down)
	}
	if c := lopsided.Carriers(); c.Layers != 3 || c.Parents.Len() != 6 || even.Carriers() != (Carriers{}) {
		t.Errorf("its carriers are %+v, and %+v if all hold every layer", c, even.Carriers())
	}
}

func TestTheTideFallsAtOnceWhenThoseWhoHoldTheUpperLayersAreLate(t *testing.T) {
	calm, late := among(3, 0.4), among(3, 0.8)
	calm.vote(time.Minute, false)
	if late.vote(time.Minute, false); late.Level() > 0.8*calm.Level() {
		t.Errorf("it is %.0f, and %.0f in calm", late.Level(), calm.Level())
	}
}
