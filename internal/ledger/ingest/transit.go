package ingest

import (
	"maps"
	"slices"
	"sync"
	"time"

	"layermesh/internal/core/mesh"
)

// A request's age is as of when it was sent, and it may since have lain in a broken line, or in the buffers of a frozen origin.
// Its encoder's clock is not ours, so that shows only beside the same feed's other requests, of which the quickest is taken to be prompt.

const (
	// mostTrips are remembered of a feed. If its clock stands still, as a paused machine's may, so many requests seem late.
	mostTrips = 4
	// tripMemory is how long a silent feed is remembered. Two clocks drift apart by only a few ms in that time.
	tripMemory = time.Minute
)

// trip is a request's way here. Its length includes the difference between the clocks.
type trip struct {
	arrived mesh.Time
	length  time.Duration
}

// transit finds how long requests were held up on their way. Its zero value is ready to use.
type transit struct {
	mu    sync.Mutex
	trips map[string][]trip // the latest of each feed
}

// delay takes a request's times, by its encoder's clock and by ours. It returns how much longer it took than its feed's recent ones.
func (t *transit) delay(feed string, sent time.Duration, arrived mesh.Time) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.trips == nil {
		t.trips = map[string][]trip{}
	}
	maps.DeleteFunc(t.trips, func(_ string, trips []trip) bool { return trips[len(trips)-1].arrived < arrived-tripMemory })

	own, trips := trip{arrived, arrived - sent}, t.trips[feed]
	quickest := own.length
	for _, earlier := range trips {
		quickest = min(quickest, earlier.length)
	}
	// Requests that were held up come out together, and count as one.
	if last := len(trips) - 1; last >= 0 && arrived < trips[last].arrived+staleFor {
		trips[last].length = min(trips[last].length, own.length)
	} else {
		t.trips[feed] = append(slices.Delete(trips, 0, max(len(trips)+1-mostTrips, 0)), own)
	}
	return own.length - quickest
}
