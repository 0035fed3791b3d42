package transport

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
)

func TestThePanelKeepsItsSocketsInARushButNoSourceCanParkMany(t *testing.T) {
	const size, panel, crowd = 100, 40, 5000
	for name, sourceOf := range map[string]func(int) mesh.Source{
		"apart":           func(i int) mesh.Source { return mesh.Source(i) },
		"from one source": func(i int) mesh.Source { return mesh.Source(max(i, panel)) },
	} {
		var pool Pool[int]
		var now mesh.Time
		parked, closed := map[int]int{}, map[int]bool{}
		hello := func(i int, onPanel bool) {
			now += 100 * time.Millisecond
			pool.Enter(now, sourceOf(i), i, size, func(i int) {
				closed[i] = true
				pool.Remove(i)
			})
			for k := range panel {
				if pool.stays[k].parked {
					parked[k]++
				}
			}
			pool.Overhear(i, mesh.Frame{Head: (&wire.Introduction{OnPanel: onPanel}).Append(nil)})
			if pool.Len() > size*3/2 {
				t.Fatalf("%s, it holds %d", name, pool.Len())
			}
		}
		for i := range crowd {
			if hello(i, i < panel); i > panel && i%10 == 0 && !closed[i/10%panel] {
				hello(i/10%panel, true)
			}
		}
		kept := 0
		for i := range panel {
			if !closed[i] && parked[i] > 0 {
				kept++
			}
		}
		if name == "apart" && kept < panel*9/10 || name != "apart" && kept > panel/4 {
			t.Errorf("%s, %d of %d were parked, and kept their sockets", name, kept, panel)
		}
		for i := range crowd { // even if everyone is on the panel, there is a limit
			hello(crowd+i, true)
		}
	}
}
