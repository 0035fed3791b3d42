package fetch_test

import (
	"testing"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/lab/script"
)

func TestAnUpperLayerWaitsLongerForNearParentsThanTheBase(t *testing.T) {
	const firstUpper = first << blocks
	for _, c := range []struct {
		piece stream.Set
		age   float64
		far   bool
	}{{first, 0.5, false}, {first, 0.7, true}, {firstUpper, 0.7, false}, {firstUpper, 0.85, true}} {
		v := newViewer(t)
		for _, addr := range []mesh.Addr{ann, bob, script.Cat} {
			v.add(addr, plenty, 1)
		}
		v.hold((base | upper) &^ v.have() &^ c.piece)
		v.ageTo(c.age)
		v.offer(script.Cat, c.piece)
		for _, near := range []mesh.Addr{ann, bob} {
			v.Parents.Bring(v.Parents.Index(near))
			v.offer(near, c.piece)
			v.busy(near)
		}
		if asked := v.round(); (asked[script.Cat] != 0) != c.far || asked[ann]|asked[bob]|asked[script.Cat] != c.piece {
			t.Errorf("for %b at an age of %v, it asked %b", c.piece, c.age, asked)
		}
	}
}
