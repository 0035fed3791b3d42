package ladder

import (
	"slices"
	"time"

	"layermesh/internal/core/mesh"
)

const (
	// The supply is falling if it has lost over leastTrend since trendOver ago, which is more than it wavers. It is expected to lose no more than mostTrend.
	trendOver  = 8 * time.Second
	leastTrend = 0.06
	mostTrend  = 0.2
)

// room is what can reach the audience, in kbit/s.
type room struct {
	mean  float64 // over all viewers
	total float64 // for one whose download is no bar
}

var boundless = room{1e9, 1e9}

func (r room) times(x float64) room { return room{x * r.mean, x * r.total} }

// history is the readings of the last riseEvery, oldest first.
type history []reading

type reading struct {
	at mesh.Time
	room
	supply float64
}

func (h *history) add(r reading) {
	*h = slices.DeleteFunc(*h, func(old reading) bool { return r.at-old.at > riseEvery })
	*h = append(*h, r)
}

// least returns the least room that there was.
func (h history) least() room {
	least := h[0].room
	for _, r := range h {
		least = room{min(least.mean, r.mean), min(least.total, r.total)}
	}
	return least
}

// ahead returns the room that there will be after some time.
func (h history) ahead(by time.Duration) room { return h[len(h)-1].times(1 - h.loss(by)) }

// loss returns the part of the supply that will go in some time, if it goes on falling as it has.
func (h history) loss(by time.Duration) float64 {
	last := h[len(h)-1]
	then := h[slices.IndexFunc(h, func(r reading) bool { return last.at-r.at <= trendOver })]
	if last.supply >= (1-leastTrend)*then.supply {
		return 0
	}
	return min((1-last.supply/then.supply)*float64(by)/float64(trendOver), mostTrend)
}
