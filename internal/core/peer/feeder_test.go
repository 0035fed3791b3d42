package peer_test

import (
	"bytes"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
)

// Nobody but the origin can feed the one who shares, and everyone misses what it does. A relay is such a viewer.
func TestTheOnlyViewerWhoSharesKeepsTheBaseAsACrowdArrives(t *testing.T) {
	for _, apart := range []time.Duration{10 * time.Millisecond, 20 * time.Millisecond, 40 * time.Millisecond} {
		w := newTown(t, []int{200, 500, 1000}, 2*mesh.Mbps)
		relay := w.join(9 * mesh.Mbps)
		w.run(15 * time.Second)
		for range 30 {
			w.join(-1)
			w.run(apart)
		}
		if w.run(25 * time.Second); len(relay.picture) < 30 || bytes.Contains(relay.picture, []byte("0")) {
			t.Errorf("with arrivals %v apart, it played %s", apart, relay.picture)
		}
	}
}
