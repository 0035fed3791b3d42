// The page of our own player is built without this file, and so without the lock's ciphers.

//go:build !js || loader

package viewer

import (
	"bytes"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer"
	"layermesh/internal/core/peer/files"
	"layermesh/internal/core/peer/status"
	"layermesh/internal/network/node"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/network/tracks"
	"layermesh/internal/network/transport"
)

// Loader is somebody else's player. It sees files as its CDN has them. No call may block, or call back before it returns.
type Loader interface {
	// Get begins a request by the player's own means, which is to end in [Files.Answer] unless it is cancelled.
	// If the file should end with the range, that is to be left open.
	Get(id int, name string, from, to int, last bool)
	Cancel(id int)
	// Done ends the wait for a file. With no bytes, the player is to load it by itself.
	Done(name string, verdict files.Verdict, file []byte, fromMesh int)
}

// Files is a viewer of one track, which gets files for a [Loader].
type Files struct {
	*Viewer
	locks *locks
}

// JoinForFiles is [Join] for a track's link.
func JoinForFiles(stack transport.Stack, link streamlink.Link, cfg peer.Config, loader Loader) Files {
	l := &locks{Loader: loader, keys: map[string]tracks.Key{}}
	cfg.Files = peer.FilesFor(l)
	v := &Viewer{loop: node.NewLoop(), aloof: true} // the player has a CDN of its own
	return Files{v.join(stack, link, v.following(cfg), unwatched{}, nil), l}
}

// Want begins the wait for a file, or says again how soon it is needed.
func (f Files) Want(name string, within time.Duration) {
	f.loop.Do(func(now mesh.Time) { f.peer.Want(now, name, now+within) })
}

// Unwant ends the wait, with no result.
func (f Files) Unwant(name string) {
	f.loop.Do(func(now mesh.Time) {
		f.peer.Unwant(now, name)
		delete(f.locks.keys, name)
	})
}

// Answer ends a request. It may keep the body.
func (f Files) Answer(id int, outcome files.Outcome, etag string, body []byte) {
	f.loop.Do(func(now mesh.Time) {
		f.locks.answer(id, outcome, etag, body, func(r files.Range, o files.Outcome, body []byte) { f.peer.AnswerRange(now, r, o, body) })
	})
}

type unwatched struct{}

func (unwatched) Play(mesh.Time, peer.Play)       {}
func (unwatched) Status(mesh.Time, status.Reason) {}

// locks implements [files.Driver]. The peer knows only locked bytes, and the key of each file comes with its last range: see [tracks.Key].
type locks struct {
	Loader
	open []*purchase
	keys map[string]tracks.Key // of the files that are wanted
	ids  int
}

type purchase struct {
	files.Range
	id       int
	answered bool // and waiting for its key
	body     []byte
}

func (l *locks) GetRange(r files.Range) {
	l.ids++
	l.open = append(l.open, &purchase{Range: r, id: l.ids})
	from, to, _ := tracks.Records(r.From, r.To, r.Size)
	l.Get(l.ids, r.Name, from, to, r.Last())
}

func (*locks) Cost(r files.Range) int {
	from, to, _ := tracks.Records(r.From, r.To, r.Size)
	return to - from
}

func (l *locks) CancelRange(r files.Range) {
	if p := l.remove(func(p *purchase) bool { return p.Range == r }); p != nil {
		l.Cancel(p.id)
	}
}

func (l *locks) remove(match func(*purchase) bool) (p *purchase) {
	if i := slices.IndexFunc(l.open, match); i >= 0 {
		p = l.open[i]
		l.open = slices.Delete(l.open, i, i+1)
	}
	return p
}

func (l *locks) answer(id int, outcome files.Outcome, etag string, body []byte, tell func(files.Range, files.Outcome, []byte)) {
	p := l.remove(func(p *purchase) bool { return p.id == id && !p.answered })
	if p == nil {
		return
	}
	from, to, _ := tracks.Records(p.From, p.To, p.Size)
	if outcome == files.Failed || outcome == files.Entire && (from > 0 || !p.Last()) {
		tell(p.Range, outcome, body) // the peer checks none of it
		return
	}
	tailAt := tracks.PlainOffset(p.Size - p.Tail)
	if len(body) != to-from || p.Last() && (tailAt < from || tailAt > to) {
		tell(p.Range, files.Partial, nil) // which is not as signed
		return
	}
	if p.answered, p.body, l.open = true, body, append(l.open, p); p.Last() {
		l.keys[p.Name] = tracks.File{Name: p.Name, ETag: etag, Size: to}.Key(body[tailAt-from:])
	}
	l.release(p.Name, tell)
}

// release locks the answers that a file has had, once its key is known, and passes them on.
func (l *locks) release(name string, tell func(files.Range, files.Outcome, []byte)) {
	for {
		key, known := l.keys[name]
		p := l.remove(func(p *purchase) bool { return known && p.Name == name && p.answered })
		if p == nil {
			return
		}
		from, _, spare := tracks.Records(p.From, p.To, p.Size)
		tell(p.Range, files.Partial, key.Seal(p.body, from)[spare:][:p.To-p.From])
	}
}

func (l *locks) Done(r files.Result) {
	file := bytes.Join(r.Blocks, nil)
	if r.Verdict == files.Whole {
		var err error
		if file, err = l.keys[r.Name].Open(file); err != nil {
			file, r.Verdict, r.FromMesh = nil, files.Differs, 0
		}
	}
	delete(l.keys, r.Name)
	l.Loader.Done(r.Name, r.Verdict, file, tracks.PlainOffset(r.FromMesh))
}
