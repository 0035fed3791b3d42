package ladder

import (
	"slices"
	"time"

	"layermesh/internal/core/mesh"
)

const (
	// Readings are kept for memory, in which a supply that only wavers shows how low it goes.
	memory = 40 * time.Second
	// A fall is judged by the last trendOver of them.
	trendOver = 20 * time.Second

	// A plunge is a loss of leastPlunge within plungeOver. It comes of viewers who left together, and only the averaging
	// of the rest draws it out. So it is expected to go on at just plungeFade of its latest pace, and to take up to mostPlunge more.
	leastPlunge = 0.1
	plungeOver  = 3 * time.Second
	plungeFade  = 1.0 / 8
	mostPlunge  = 0.35
	// A drain is a loss of leastDrain, which is more than the supply wavers, at a steady pace: neither half of the
	// time has under leastHalf of it. It is expected to go on so, for as long as the supply is sinking, and to take up to mostDrain more.
	leastDrain = 0.055
	leastHalf  = 0.25
	mostDrain  = 0.2
	// The supply is sinking if it has lost leastSink in the last sinkOver.
	leastSink = 0.018
	sinkOver  = 8 * time.Second
)

// room is what can reach the audience, in kbit/s.
type room struct {
	mean  float64 // over all viewers
	total float64 // for one whose download is no bar
}

var boundless = room{1e9, 1e9}

func (r room) times(x float64) room { return room{x * r.mean, x * r.total} }

// history is the readings, oldest first.
type history []reading

type reading struct {
	at mesh.Time
	room
	supply float64
}

func (h *history) add(r reading) { *h = append(*h, r).last(memory) }

func (h history) now() reading { return h[len(h)-1] }

// last returns the readings of the last while.
func (h history) last(while time.Duration) history {
	return h[slices.IndexFunc(h, func(r reading) bool { return h.now().at-r.at <= while }):]
}

// least returns the least room that there was.
func (h history) least() room {
	least := h[0].room
	for _, r := range h {
		least = room{min(least.mean, r.mean), min(least.total, r.total)}
	}
	return least
}

// lost returns the part of the supply that has gone since the first reading.
func (h history) lost() float64 {
	if h.now().supply >= h[0].supply {
		return 0
	}
	return 1 - h.now().supply/h[0].supply
}

// plunging reports whether the supply is. Segments do not come to the millisecond.
func (h history) plunging() bool { return h.last(plungeOver+reviewEvery/2).lost() > leastPlunge }

// plunged reports whether the supply lately has.
func (h history) plunged() bool {
	for h = h.last(trendOver); len(h) > 1; h = h[:len(h)-1] {
		if h.plunging() {
			return true
		}
	}
	return false
}

// ahead returns the room that there will be after some time. After a plunge the tide
// dips while the mesh clears the larger segments, which a smaller ladder would come too late to help.
func (h history) ahead(by time.Duration) room {
	in := h.now().room
	if h.plunged() {
		in.total = max(in.total, in.mean)
	}
	return in.times(1 - h.loss(by))
}

// sinking reports whether the supply is.
func (h history) sinking() bool { return h.last(sinkOver).lost() > leastSink }

// pace returns the part of what is left that has gone in each second.
func (h history) pace() float64 { return h.lost() / (1 - h.lost()) / (h.now().at - h[0].at).Seconds() }

// loss returns the part of the supply that will go in some time.
func (h history) loss(by time.Duration) (part float64) {
	if h.plunging() {
		return min(h[len(h)-2:].pace()*plungeFade*by.Seconds(), mostPlunge)
	}
	if h.plunged() || !h.sinking() {
		return 0
	}
	for h = h.last(trendOver); len(h) > 2; h = h[1:] {
		half := len(h) / 2
		if h.lost() > leastDrain && min(h[:half+1].lost(), h[half:].lost()) > leastHalf*h.lost() {
			part = max(part, h.pace()*by.Seconds())
		}
	}
	return min(part, mostDrain)
}
