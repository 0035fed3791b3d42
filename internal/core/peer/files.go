package peer

// The side of a peer that faces somebody else's player, in a sliced stream. It needs [Config.Files].

import (
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/cdn"
	"layermesh/internal/core/peer/files"
	"layermesh/internal/core/stream"
)

// Files makes the part of a peer that deals in files. It comes from [FilesFor], so a page that never calls that is spared the code.
type Files func(files.Config) shelf

// FilesFor returns the one that works through a driver.
func FilesFor(driver files.Driver) Files {
	return func(cfg files.Config) shelf {
		cfg.Driver = driver
		return files.New(cfg)
	}
}

// shelf is a [files.Shelf].
type shelf interface {
	Add(now mesh.Time, m *stream.Manifest)
	Keep(seq uint32)
	Want(now mesh.Time, name string, deadline mesh.Time)
	Unwant(name string)
	Answer(now mesh.Time, to files.Range, outcome files.Outcome, body []byte)
	Round(now mesh.Time, v files.Viewer)
	NextWake() mesh.Time
	Seeds() bool
	AtEase(now mesh.Time) bool
	Stats() files.Stats
	Close()
}

// noShelf is that of a peer with no [Config.Files]. It is asked for no file.
type noShelf struct{ shelf }

func (noShelf) Add(mesh.Time, *stream.Manifest) {}
func (noShelf) Keep(uint32)                     {}
func (noShelf) NextWake() mesh.Time             { return mesh.Never }
func (noShelf) Seeds() bool                     { return false }
func (noShelf) AtEase(mesh.Time) bool           { return false }
func (noShelf) Close()                          {}

// Want begins the wait for a file, or moves its deadline: the local time by which the player needs all of it.
// The wait ends in one call of [files.Driver.Done], which may come before Want returns.
func (p *Peer) Want(now mesh.Time, name string, deadline mesh.Time) {
	p.shelf.Want(now, name, deadline)
	p.serveFiles(now)
}

// Unwant ends the wait for a file, with no result.
func (p *Peer) Unwant(_ mesh.Time, name string) { p.shelf.Unwant(name) }

// AnswerRange ends a request. The body is never written to again, so the peer may keep it.
func (p *Peer) AnswerRange(now mesh.Time, r files.Range, outcome files.Outcome, body []byte) {
	p.shelf.Answer(now, r, outcome, body)
	p.serveFiles(now)
}

func (p *Peer) serveFiles(now mesh.Time) {
	if p.cfg.Files != nil {
		p.shelf.Round(now, files.Viewer{
			Fed: p.parents.Alive(now) > 0 && p.aim() > 0, Shares: len(p.server.Children()) > 1, Upstream: p.parents.Has(mesh.Origin), Tide: p.tide.Level(),
			Leads: p.site.Leads(),
		})
	}
}

// drawn returns the viewer's dealings with a CDN, by either road.
func (p *Peer) drawn() cdn.Stats {
	s := p.Sources.parent.Stats()
	if p.cfg.Files != nil {
		s.Drawn = p.shelf.Stats().Drawn
		s.FromCDN, s.Twice = int64(s.Drawn.Base), p.shelf.Stats().Duplicate
	}
	return s
}
