package relay

import (
	"testing"
	"time"

	"layermesh/internal/lab/known"
)

// callers queues newcomers for a while, and returns how many of them have called the origin.
// Any may have come while that was down, and so have found no parent, though its WebRTC works.
func callers(t *testing.T, queued int, wait time.Duration) (n int) {
	c := newCrowd(1, 1, 100)
	c.seat(1)
	began, calls := c.now, 0
	for range queued {
		c.join()
		c.pass(70 * time.Millisecond)
	}
	c.pass(wait)
	for _, g := range c.viewers[1:] {
		calls, n = calls+g.called, n+min(g.called, 1)
	}
	if calls > referBurst+referRate*int((c.now-began).Seconds()) {
		t.Errorf("%d called the origin %d times in %v", n, calls, c.now-began)
	}
	t.Log(n, "of", queued, "called the origin")
	return n
}

func TestNewcomersInTheQueueCallTheOriginButFewAtATime(t *testing.T) {
	if callers(t, 3, 8*time.Second) < 3 || callers(t, 100, time.Minute) < 30 {
		t.Error("too few looked for the mesh")
	}
}

// Two minutes allow 137 calls, which is enough for all if they take turns.
func TestEveryNewcomerInALongQueueLooksForTheMesh(t *testing.T) {
	if known.Bug(t, "base-91", `never looked for the mesh`) {
		return
	}
	if callers(t, 100, 2*time.Minute) < 100 {
		t.Error("in two minutes in the queue, some never looked for the mesh")
	}
}
