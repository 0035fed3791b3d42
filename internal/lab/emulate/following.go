package emulate

import (
	"slices"

	"layermesh/internal/core/ladder"
	"layermesh/internal/core/stream"
	"layermesh/internal/lab/record"
)

// change is a ladder that the encoder makes from its from'th segment on.
type change struct {
	from   int
	ladder []int
}

// ladderOf returns that of the n'th segment.
func (e *encoder) ladderOf(n int) []int {
	for _, c := range slices.Backward(e.changes) {
		if c.from <= n {
			return c.ladder
		}
	}
	return e.format.Ladder
}

// use has the segments from the n'th on made at other rates.
func (e *encoder) use(n int, rates []int) {
	if len(rates) > 0 && !slices.Equal(rates, e.ladderOf(n)) {
		e.changes = append(e.changes, change{n, rates})
	}
}

// resume takes the ladders that an earlier process made.
func (e *encoder) resume(lines []record.Segment) {
	for n, line := range lines {
		e.use(n, line.LayersKbps)
	}
}

// heed follows the origin's advice, from the first group that has yet to be begun. A real encoder is no slower.
func (f *feeder) heed(advice ladder.Rates) {
	if !f.stream.Follows() || advice.Top == 0 {
		return
	}
	n, group := max(int((f.now-f.start)/f.format.Segment)+2, f.batch.last+1), int(stream.GroupLength(f.format.Segment))
	f.use((n+group-1)/group*group, advice.Layers())
}

// advice returns what the member would tell an encoder, or nothing if it has no core yet.
func (p *process) advice() ladder.Rates {
	if p.core == nil {
		return ladder.Rates{}
	}
	return p.core.Ladder.Advice()
}

// coding returns that of the n'th segment.
func (e *encoder) coding(n int) stream.Coding {
	if !e.stream.Groups {
		return stream.Coding{}
	}
	return stream.Grouped(e.format, int64(n), 0)
}

// keyExcess is how much a key frame adds to a second's worth of video, in seconds. It is about what x264's do.
const keyExcess = 0.3

// swell returns the size of one of the n'th segment's upper layers, as a multiple of their mean.
func (e *encoder) swell(n int) float64 {
	group := e.coding(n).Group
	if group.Length == 0 {
		return 1
	}
	each := keyExcess / e.format.Segment.Seconds() / float64(group.Length)
	if group.Place == 0 {
		return 1 + each*float64(group.Length-1)
	}
	return 1 - each
}
