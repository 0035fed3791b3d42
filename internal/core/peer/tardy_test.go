package peer_test

// A viewer on a busy machine, whose timer fires late.

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/lab/script"
)

// lateTimer is a machine that is handed frames at once, but woken so long after it asked to be.
type lateTimer struct {
	mesh.Machine
	by time.Duration
}

func (m lateTimer) NextWake() mesh.Time { return m.Machine.NextWake() + m.by }

func TestAViewerWhoseTimerWaitsBehindItsFramesSkipsNothing(t *testing.T) {
	v := watching(t, ann, bob, cat, dan)
	v.Machine = lateTimer{v.Peer, 400 * time.Millisecond}
	v.run(time.Minute)
	v.wantUnbroken()
}

func TestAViewerThatIsOftenKeptWaitingHandsOverSoonEnoughForALongerWait(t *testing.T) {
	for seed := range uint64(5) {
		v, rng := watching(t, ann, bob, cat, dan), script.Rand(seed, 0)
		upto := func(d time.Duration) time.Duration { return time.Duration(rng.Int64N(int64(d))) }
		for range 20 {
			for range 10 {
				v.run(upto(2 * time.Second))
				v.Now += upto(240 * time.Millisecond)
			}
			v.run(upto(2 * time.Second))
			v.Now += 500 * time.Millisecond
		}
		v.wantUnbroken()
	}
}
