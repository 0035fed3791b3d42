package origin

import (
	"slices"
	"sync"
	"testing"
	"time"
)

// A viewer has half a segment in which to hand one over, and must skip it if it gets no CPU for that long.
const leastStall = 100 * time.Millisecond

// stalls notes when this process has had no CPU for leastStall. It asks nothing of the product.
type stalls struct {
	mu    sync.Mutex
	ended []time.Time
}

func noteStalls(t *testing.T) *stalls {
	s, ctx := new(stalls), t.Context()
	go func() {
		for last := time.Now(); ctx.Err() == nil; time.Sleep(leastStall / 20) {
			now := time.Now()
			if now.Sub(last) > leastStall {
				s.mu.Lock()
				s.ended = append(s.ended, now)
				s.mu.Unlock()
			}
			last = now
		}
	}()
	return s
}

// endedAt reports whether one ended at about a time.
func (s *stalls) endedAt(at time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(s.ended, func(end time.Time) bool { return at.Sub(end).Abs() < leastStall/2 })
}
