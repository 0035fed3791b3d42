package downlink_test

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/downlink"
)

// Slices come at 1.2 times the base. A buffer that overflows holds most of them up a little, and loses the rest.
func TestOnlyLossesBesideASlightQueueSetAPace(t *testing.T) {
	const slice, every, repair = 1080, 18 * ms, 300 * ms
	for story, c := range map[string]struct {
		queue     time.Duration
		lostEvery int
		paced     bool
	}{
		"a short buffer overflows":   {20 * ms, 5, true},
		"it is full, but loses few":  {20 * ms, 50, false},
		"the losses are on the path": {0, 5, false},
	} {
		now := mesh.Time(time.Hour)
		d := downlink.New(now, 0)
		d.Open(format)
		for i := 1; i <= int(10*time.Second/every); i++ {
			now += every
			late := c.queue
			if i%c.lostEvery == 0 {
				late = repair
			}
			d.Arrived(now, mesh.Frame{Body: make([]byte, slice)})
			d.Delayed(now, late, 0)
			d.Answered(trip+repair, repair)
		}
		bases := d.Pace() / format.Rate(1)
		if paced := bases > 0; paced != c.paced || paced && (bases < 1.05 || bases > 1.5) {
			t.Errorf("%s: the pace is %.2f times the base", story, bases)
		}
	}
}
