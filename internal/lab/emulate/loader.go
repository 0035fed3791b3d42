package emulate

// A sliced stream: the broadcaster's own packager, which feeds the CDN whether or not the origin is up, and somebody else's player.

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"strconv"
	"sync"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer"
	"layermesh/internal/core/peer/files"
	"layermesh/internal/core/peer/status"
	"layermesh/internal/core/stream"
)

const (
	// A player begins with the oldest file that has startLead to go.
	startLead = time.Second
	// A player that is woken over frozenFor late has been frozen, and skips what fell due meanwhile.
	frozenFor = 50 * time.Millisecond
)

// packager makes the files. The n'th is named n, and is the origin's segment n+1.
type packager struct {
	encoder
	mu   sync.Mutex
	made map[int]packaged
}

type packaged struct {
	bytes []byte
	crc   uint32
}

func (s *Env) newPackager() *packager {
	secret := fmt.Append(nil, "files ", s.Key)
	return &packager{encoder: encoder{format: s.Plan.Format(), stream: s.Plan.Stream, secret: secret, start: s.Plan.FirstSegment()}, made: map[int]packaged{}}
}

func (p *packager) file(n int) packaged {
	p.mu.Lock()
	defer p.mu.Unlock()
	if _, ok := p.made[n]; !ok {
		maps.DeleteFunc(p.made, func(old int, _ packaged) bool { return old < n-2*p.format.Window()-2 })
		file := slices.Concat(p.noise(n)...)
		p.made[n] = packaged{file, crc32.Checksum(file, castagnoli)}
	}
	return p.made[n]
}

func (p *packager) slices(n int) [][]byte { return p.format.Slice(p.file(n).bytes, stream.LeastTail) }

func (p *packager) due(n int) mesh.Time { return p.ready(n) + p.format.Delay }

// checksum returns that of some blocks joined, without hashing them again if they are the n'th file.
func (p *packager) checksum(n int, blocks [][]byte) uint32 {
	file := p.file(n)
	if makeUp(blocks, file.bytes) {
		return file.crc
	}
	return crc32.Checksum(bytes.Join(blocks, nil), castagnoli)
}

// loader is a player that loads one file at a time, as soon as its playlist has it, and needs each when the origin says that it is due.
// It is a [files.Driver].
type loader struct {
	*httpsClient
	*packager
	lag     time.Duration  // of its playlist, which it reads once a segment
	whole   map[int]uint32 // the checksums of the files in its buffer
	ranges  map[files.Range]*exchange
	started bool
}

func (v *Viewer) newLoader(now mesh.Time) *loader {
	l := &loader{httpsClient: v.https, packager: v.env.packager, whole: map[int]uint32{}, ranges: map[files.Range]*exchange{}}
	l.lag = time.Duration(v.env.rng(^v.Plan.Addr()).Int64N(int64(l.format.Segment)))
	first := int(max(now+startLead-l.due(0)+l.format.Segment-1, 0) / l.format.Segment)
	l.now = now
	l.load(first)
	l.at(l.due(first), func() { l.play(first) })
	return l
}

func (l *loader) load(n int) {
	l.at(max(l.now, l.ready(n)+l.lag), func() {
		if l.now >= l.due(n) {
			l.load(n + 1)
			return
		}
		l.link.Do(l.now, func(clock mesh.Time) { l.Peer.Want(clock, strconv.Itoa(n), clock+l.due(n)-l.now) })
	})
}

// play counts a file that is not whole in time as a skip, though a real player would stall for it.
func (l *loader) play(n int) {
	crc, whole := l.whole[n]
	switch delete(l.whole, n); {
	case l.env.Endless:
	case whole && l.now < l.due(n)+frozenFor:
		l.started = true
		l.recorder.State(l.now, mesh.Playing)
		l.recorder.Play(l.now, uint32(n+1), stream.Slices, crc)
	case l.started:
		l.recorder.Play(l.now, uint32(n+1), 0, 0)
	}
	l.at(l.due(n+1), func() { l.play(n + 1) })
}

// Done implements [files.Driver].
func (l *loader) Done(r files.Result) {
	n, _ := strconv.Atoi(r.Name) // it is the player's own
	loaded := func(crc uint32) {
		l.whole[n] = crc
		l.load(n + 1)
	}
	if l.now = l.link.Now(); r.Blocks != nil {
		loaded(l.checksum(n, r.Blocks))
		return
	}
	file := l.file(n)
	l.fetch(n, len(file.bytes), func(ok bool) {
		if ok {
			loaded(file.crc)
		} else {
			l.load(n)
		}
	})
}

// GetRange implements [files.Driver].
func (l *loader) GetRange(r files.Range) {
	n, _ := strconv.Atoi(r.Name)
	l.ranges[r] = l.fetch(n, r.To-r.From, func(ok bool) {
		delete(l.ranges, r)
		outcome, body := files.Failed, []byte(nil)
		if ok {
			outcome, body = files.Partial, l.file(n).bytes[r.From:r.To]
		}
		l.link.Do(l.now, func(clock mesh.Time) { l.Peer.AnswerRange(clock, r, outcome, body) })
	})
}

// Cost implements [files.Driver]. Its files are not locked.
func (*loader) Cost(r files.Range) int { return r.To - r.From }

// CancelRange implements [files.Driver].
func (l *loader) CancelRange(r files.Range) {
	l.hangUp(l.ranges[r])
	delete(l.ranges, r)
}

// fetch has so many bytes of the n'th file come from the CDN, unless that is down. The player gives up on it after a segment.
func (l *loader) fetch(n, size int, done func(ok bool)) *exchange {
	x := &exchange{}
	x.ask = func() {
		if !l.reachable(x.reaches) {
			l.at(x.reaches+l.format.Segment, func() { l.end(x, func() { done(false) }) })
			return
		}
		l.at(x.reaches+l.env.Plan.CDN.RTT()/2, func() { l.trickle(x, uint32(n+1), size, answerCost(size), func() { done(true) }) })
	}
	l.begin(x)
	return x
}

// unwatched is the [peer.Player] of a viewer whose picture is its loader's.
type unwatched struct{}

func (unwatched) Play(mesh.Time, peer.Play)       {}
func (unwatched) Status(mesh.Time, status.Reason) {}
