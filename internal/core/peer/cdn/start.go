package cdn

// A newcomer gets a stock of the base before its first picture. That takes a quick download about one more round trip.

import (
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
)

const (
	// The stock is to outlast a shortSilence of a source, or the move to another, and leave time to fetch the next base.
	shortSilence = 2500 * time.Millisecond
	// However slow the download, it is no more than mostStock.
	mostStock = 4 * time.Second
)

func stock(f stream.Format) time.Duration { return min(f.Delay/2, mostStock) }

// planStart chooses where a viewer is to begin, once its first base has shown what its download carries.
func (p *Parent) planStart(now mesh.Time) {
	f := p.Window.Format()
	if p.started || !p.unfed() {
		p.stockedAt = 0
	} else if p.stockedAt == 0 && p.gauge.measured != 0 {
		p.stockedAt = p.Clock.Latest(now) + p.gauge.trip + p.gauge.time(int(stock(f).Seconds()*f.Rate(1)))
	}
}

// Stocking reports whether it is too soon for a first picture.
func (p *Parent) Stocking(now mesh.Time) bool {
	next, _ := p.Window.Span()
	first, f := p.Window.Slot(next), p.Window.Format()
	if first == nil || p.stockedAt == 0 || first.Due >= p.stockedAt+2*f.Delay { // it does not wait for ever
		return false
	} else if first.Due >= p.stockedAt+stock(f)/2 { // a relay that was too busy to give it a stock must still give it one base to spare
		second := p.Window.Slot(next + 1)
		return p.pace > 0 && second != nil && second.Playable(second.Have) == 0
	}
	until := now + shortSilence + p.gauge.trip + p.gauge.longest(first.Sizes[0], f)
	if p.pace > 0 { // a relay's viewers would all catch up at once
		until += f.Segment
	}
	for seq := next; time.Duration(seq-next)*f.Segment < stock(f); seq++ {
		slot, at := p.Window.Slot(seq), p.Clock.PlayTime(first.Due+time.Duration(seq-next)*f.Segment)
		if slot == nil && seq < p.made() && at < now+stock(f)/2 || slot != nil && slot.Playable(slot.Have) == 0 && at < until {
			return true
		}
	}
	return false
}
