package parents_test

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/parents"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

func TestTheWayDownIsRememberedThroughNewParentsOnlyIfTheyAreSlowToo(t *testing.T) {
	const trip, queue = 600 * time.Millisecond, 1500 * time.Millisecond
	for _, lasting := range []time.Duration{queue, 0} {
		table, at := parents.New(), script.Start
		advertise := func(late time.Duration, some ...int) {
			for _, i := range some {
				table.At(i).Advertised(at, &wire.Advert{Sent: wire.StampAt(at - late)})
			}
		}
		add := func(addr mesh.Addr) int { return table.Add(at, addr, 0) }
		old := []int{add(script.Ann), add(script.Bob)}
		at += trip
		advertise(0, old...)
		advertise(queue, old...)

		fresh := []int{add(script.Cat), add(script.Dan)}
		at += trip + lasting
		advertise(lasting, fresh...)
		table.Remove(old[0])
		if table.Remove(old[1]); table.WayDown() != lasting {
			t.Errorf("it takes a way down of %v for %v", lasting, table.WayDown())
		}
		if advertise(0, fresh...); table.WayDown() != 0 {
			t.Errorf("once that has gone, it takes it for %v", table.WayDown())
		}
	}
}
