package peer_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
)

// These viewers always have fewer parents than they would like, because there are no more to be had.
func TestViewersWhoShareNothingDoNotKeepDiallingEachOther(t *testing.T) {
	for _, sharers := range []int{0, 2} {
		t.Run(fmt.Sprint(sharers, " who share"), func(t *testing.T) {
			t.Parallel()
			w := newTown(t, []int{400}, 30*mesh.Mbps)
			for range sharers {
				w.join(10 * mesh.Mbps)
			}
			for range 30 {
				w.join(-1)
				w.run(200 * time.Millisecond)
			}
			w.run(20 * time.Second)
			takers := w.viewers[sharers:]
			for _, n := range takers {
				n.dials, n.picture = 0, nil
			}
			w.run(30 * time.Second)
			for _, n := range takers {
				if played := bytes.Count(n.picture, []byte("1")); n.dials > 3 || played < 30 {
					t.Errorf("in 30 s, viewer %d dialled %d times and played %d segments", n.addr, n.dials, played)
				}
			}
		})
	}
}
