package peer_test

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
)

// Its parents were cut off with it, so they are alive and have nothing new. The door lets in only those who hold a turn.
func TestAViewerOnAnIslandTakesATurnAtAFullDoorAndNumbersItsSkips(t *testing.T) {
	const queue, step = 10 * time.Second, 100 * time.Millisecond
	for _, comeBack := range []time.Duration{10 * time.Second, 10 * time.Minute} {
		v := newViewer(t, crowd(7)...)
		v.comeBack = comeBack
		v.join(10).run(20 * time.Second)
		v.offAir, v.noTracker = v.originTime(), true
		turn := mesh.Never
		for end := v.Now + 2*time.Minute; v.Now < end && len(v.skips) == 0; {
			v.wipe()
			v.run(step)
			for _, f := range v.Sent {
				switch m := f.Message().(type) {
				case wire.Kind:
					if m == wire.KindKnock {
						turn = v.Now + queue
						v.Say(f.To, &wire.Turn{Wait: queue})
					}
				case *wire.Hello:
					if v.Now < turn {
						v.Closed(v.Now, f.To)
						continue
					}
					newest := v.show.Segment(v.show.Live(v.originTime())).Mark()
					v.Say(f.To, &wire.Introduction{Nonce: m.Nonce, Clock: v.show.Format.Clock, Time: v.originTime(), Newest: newest})
				}
			}
		}
		if len(v.skips) == 0 || len(v.skips) < len(v.missed) {
			t.Errorf("asked back every %v, it numbered %d of %d missed deadlines", comeBack, len(v.skips), len(v.missed))
		}
	}
}
