package httpd

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
)

func TestWhatIsReservedGoesBeforeAnyCrowd(t *testing.T) {
	ls, promised := newLanes(1e6), new(conn)
	for source := range mesh.Source(100) {
		ls.light.turns.Push(source, turn{weight: quantum})
		ls.heavy.turns.Push(source, turn{weight: quantum})
	}
	ls.reserved.turns.Push(0, turn{conn: promised, weight: quantum})
	var first *conn
	if ls.step(func(t turn) bool { first = t.conn; return true }, nil); first != promised {
		t.Error("another went first")
	}
}

func TestAReserveIsNoMoreThanItsRate(t *testing.T) {
	for rate, want := range map[float64]int{0: 0, 1000: 4 + 10} {
		r, taken := reserve{rate: rate}, 0
		for now := time.Hour; now <= time.Hour+10*time.Second; now += time.Second {
			for r.take(now, 1000) {
				taken++
			}
		}
		if taken != want {
			t.Errorf("at %v bytes a second, it took %d thousand", rate, taken)
		}
	}
}
