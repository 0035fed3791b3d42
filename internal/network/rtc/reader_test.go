//go:build linux && !plainudp

package rtc

import (
	"sync/atomic"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
)

func TestFramesPassBothWaysOnTheLongBeatAndAfterIt(t *testing.T) {
	w := newWorld(t)
	ann, bob := w.viewer(), w.viewer()
	ann.meet(bob, w.tracker.addr)
	exchange := func() {
		for range 3 {
			ann.send(bob.addr, block(60_000)) // several windows, so acknowledgements must flow too
			bob.want("frame", ann.addr)
			bob.send(ann.addr, block(60_000))
			ann.want("frame", bob.addr)
		}
	}
	var enough atomic.Bool
	var beats atomic.Int64
	ended := make(chan struct{})
	bob.stack.Batch(func() time.Duration {
		if beats.Add(1); enough.Load() {
			close(ended) // which would panic if it were called again
			return 0
		}
		return mesh.LongBeat
	})
	if exchange(); beats.Load() == 0 {
		t.Fatal("there was no beat")
	}
	enough.Store(true)
	<-ended
	exchange()
}
