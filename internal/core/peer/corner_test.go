package peer_test

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/parents"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

// All of its parents say that the mesh has six bases for each viewer. None holds a whole base, so it has no picture.
func TestANewcomerInAPoorCornerPleadsForMoreParents(t *testing.T) {
	for share, pleads := range map[float64]bool{0.12: true, 0.6: false} {
		var addrs []mesh.Addr
		for i := range mesh.Addr(wire.MaxContacts) {
			addrs = append(addrs, script.Crowd+i)
		}
		v := newViewer(t, addrs...)
		v.cover = 6
		for _, q := range v.parents {
			q.holds = func(stream.Segment) stream.Set { return everything &^ stream.Only(1) }
			q.report = func(r *wire.Report) { r.Share = share * v.show.Format.Rate(1) }
		}
		v.join(10).run(3 * time.Second)
		asked, pleas := 0, 0
		for _, addr := range addrs {
			if said := script.Heard[*wire.Subscribe](v.Scene, addr); len(said) > 0 {
				asked++
				if said[0].Needy {
					pleas++
				}
			}
		}
		if asked <= parents.Least || (pleas > parents.Least) != pleads {
			t.Errorf("with shares of %v, it asked %d, and pleaded with %d", share, asked, pleas)
		}
	}
}
