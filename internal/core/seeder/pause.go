package seeder

import (
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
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
	p.newest, p.next = newest, now+p.format.NoticeAfter()
}

// due reports whether to give notice now.
func (p *pause) due(now mesh.Time) bool {
	if now < p.next {
		return false
	}
	p.next = now + p.format.NoticeEvery()
	return true
}
