package cdn

// A viewer with a quick download starts on its first base. One with a slow download would then
// have nothing in hand for a long time, so it first gets a stock.

import (
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
)

const (
	// A download is quick if it carries quickStart bases.
	quickStart = 3
	// mostStock outlasts a short silence of a source, or the move to another.
	mostStock = 4 * time.Second
)

func stock(f stream.Format) time.Duration { return min(f.Delay/2, mostStock) }

// planStart chooses where a viewer is to begin, once its first base has shown that its download is slow.
func (p *Parent) planStart(now mesh.Time) {
	f := p.Window.Format()
	if p.started || !p.unfed() {
		p.stockedAt = 0
	} else if p.stockedAt == 0 && p.gauge.measured != 0 && p.gauge.rate < min(quickStart*f.Rate(1), f.Rate(stream.MaxLayers)/climbUse) {
		p.stockedAt = p.Clock.Latest(now) + p.gauge.trip + p.gauge.time(int(stock(f).Seconds()*f.Rate(1)))
	}
}

// Stocking reports whether it is too soon for a first picture.
func (p *Parent) Stocking() bool {
	next, _ := p.Window.Span()
	first, f := p.Window.Slot(next), p.Window.Format()
	if first == nil || p.stockedAt == 0 || first.Due >= p.stockedAt+stock(f)/2 { // it does not wait for ever
		return false
	}
	for seq := next; time.Duration(seq-next)*f.Segment < stock(f); seq++ {
		if slot := p.Window.Slot(seq); slot != nil && slot.Playable(slot.Have) == 0 {
			return true
		}
	}
	return false
}
