package seeder

import (
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
)

const (
	// A notice holds for a delay, so noticesPerDelay leave room for some to be lost. The first
	// goes as long after a segment should have come, before viewers would ask a tracker.
	noticesPerDelay = 4
	// A newcomer does not know the delay, and is never left for over longestNoticeGap.
	longestNoticeGap = 2 * time.Second
)

// pause tells when to give notice that the feed has stopped. Notices spread through
// the mesh, so an audience of any size can know without asking a tracker.
type pause struct {
	format stream.Format
	newest stream.Mark
	next   mesh.Time
}

func newPause(now mesh.Time, f stream.Format) pause {
	p := pause{format: f}
	p.announced(now, stream.Mark{})
	return p
}

func (p *pause) announced(now mesh.Time, newest stream.Mark) {
	p.newest, p.next = newest, now+p.format.Segment+p.format.Delay/noticesPerDelay
}

// due reports whether to give notice now.
func (p *pause) due(now mesh.Time) bool {
	if now < p.next {
		return false
	}
	p.next = now + min(p.format.Delay/noticesPerDelay, longestNoticeGap)
	return true
}
