package peer_test

// What a viewer still gets wrong about the time. README.md lists these among the known issues.

import (
	"testing"
	"time"

	"layermesh/internal/lab/known"
)

func TestANewcomerBehindAStandingQueuePlaysNoMoreThanASegmentEarly(t *testing.T) {
	if known.Bug(t, "time-6", `was played -2\.\d+s after it was due`) {
		return
	}
	v := newViewer(t, ann, bob, cat, dan)
	run := v.join(10).farFromTracker(func() (there, back time.Duration) { return 2500 * time.Millisecond, 0 })
	for range 3000 {
		v.far = 0 // time in a queue is no excuse
		run(10 * time.Millisecond)
	}
}
