package summary

// The rates of the pictures that were shown, which change from segment to segment.

import (
	"slices"
	"sync"

	"layermesh/internal/core/ladder"
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
)

const bytesPerKbit = 125

// layouts is those of the segments that reports can still be of, oldest first. It is safe for concurrent use.
type layouts struct {
	mu  sync.Mutex
	all []layout
}

type layout struct {
	ladder.Layout
	from mesh.Time // when it came on screen
}

// Signed takes each new segment's manifest. It never waits for the disk.
func (c *Clerk) Signed(m *stream.Manifest) {
	c.runs.add(span{m.Due, m.Due + m.Length()})
	l, next := &c.layouts, layout{ladder.MadeLayout(m), m.Due}
	l.mu.Lock()
	defer l.mu.Unlock()
	if n := len(l.all); n > 0 && next.from <= l.all[n-1].from {
		return
	}
	for len(l.all) > 1 && l.all[1].from < next.from-openFor {
		l.all = l.all[1:]
	}
	l.all = append(l.all, next)
}

// shown returns the bytes of the pictures that were watched in a span. Before any segment that it has seen, it goes by the first, or else by the format.
func (l *layouts) shown(f figures, during span, format stream.Format) (bytes float64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.all) == 0 {
		return f.shownBy(ladder.Layout{Kbps: format.Ladder})
	}
	during.from = min(during.from, during.to-1)
	left := during
	for i, one := range slices.Backward(l.all) {
		if i == 0 {
			one.from = left.from
		}
		part := left.within(span{one.from, left.to})
		bytes += f.shownBy(one.Layout) * part.seconds() / during.seconds()
		left.to = min(left.to, one.from)
		if left.to <= left.from {
			break
		}
	}
	return bytes
}

func (f figures) shownBy(l ladder.Layout) (bytes float64) {
	for j, seconds := range f.Watched {
		bytes += bytesPerKbit * seconds * float64(l.Shown(j+1))
	}
	return bytes
}

// worth returns the bytes of the renditions that the viewers showed. A replay is taken to be as good as live viewing, or else to be the base.
func (f figures) worth(kbps []int) float64 {
	if len(kbps) == 0 {
		return 0
	}
	return f.Shown + f.Replayed*max(f.Shown/max(sum(f.Watched[:]), 1), bytesPerKbit*float64(kbps[0]))
}

// whole returns a group's figures. Releases up to 0.4 kept no bytes shown, but each of their layers was a rendition, at one rate for the match.
func (m *minute) whole(g *group) figures {
	f := g.figures
	if f.Shown == 0 {
		f.Shown = f.shownBy(ladder.Layout{Kbps: m.Ladder})
	}
	return f
}

// kbps returns the mean rate of some bytes, over the time for which the viewers had a picture.
func (f figures) kbps(bytes float64) float64 {
	return bytes / bytesPerKbit / max(sum(f.Watched[:])+f.Replayed, 1)
}
