package relay

import (
	"crypto/ed25519"
	"math/rand/v2"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer"
	"layermesh/internal/core/peer/status"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/network/fallback"
)

const (
	crowdStep = 10 * time.Millisecond
	// A base reaches the relay so long after it is made.
	crowdLag = 1500 * time.Millisecond
)

var onlyRelay = mesh.Tracker(1)

// crowd is a relay's parent and whole viewers who have no WebRTC, in virtual time. Their sockets share one link equally.
type crowd struct {
	*parent
	now     mesh.Time
	rng     *rand.Rand
	key     ed25519.PrivateKey
	said    float64 // the upload, by the operator's word
	link    float64 // and in truth
	way     time.Duration
	paused  bool        // the feed
	outage  bool        // of the origin
	alone   bool        // no tracker answers
	made    []mesh.Time // when each segment was, that waits for it
	viewers []*guest
	flying  []flight
}

type flight struct {
	lands mesh.Time
	land  func()
}

// guest is a viewer, its network and its player.
type guest struct {
	crowd    *crowd
	addr     mesh.Addr
	peer     *peer.Peer
	machine  mesh.Machine
	download float64
	meshed   bool         // another parent brings it two segments in three
	severed  bool         // nothing passes either way, and the relay is not told
	socket   int          // counts those that have been closed
	cut      bool         // by the relay, which it has yet to notice
	waiting  []mesh.Frame // to leave the relay
	credit   float64      // bytes of the first that have

	state    mesh.State
	layers   []int  // from its first picture on
	unaware  int    // skips at which it did not say that it was queued
	pictured uint32 // the number of its last picture
	said     []status.Reason
	reported mesh.Time // when it last said Hello to the tracker
	called   int       // the real origin
}

// newCrowd takes the relay's upload in places.
func newCrowd(seed uint64, said, link float64) *crowd {
	public, key, _ := ed25519.GenerateKey(nil)
	c := &crowd{
		now: time.Hour, rng: rand.New(rand.NewPCG(seed, 0)), key: key, way: 20 * time.Millisecond,
		said: (said + 0.5) * headroom * format.Rate(1) / mostShare, link: link * format.Rate(1),
	}
	c.parent = newParent(c, newSource(stream.Identity{Key: public}), mesh.FirstViewer)
	c.pass(10 * time.Second)
	return c
}

func (c *crowd) fly(land func()) { c.flying = append(c.flying, flight{c.now + c.way, land}) }

func (c *crowd) guest(a mesh.Addr) *guest { return c.viewers[a-mesh.FirstViewer-1] }

func (c *crowd) Abort(to mesh.Addr)               { c.Hangup(to) }
func (c *crowd) Reserve(mesh.Addr, float64)       {}
func (c *crowd) SourceOf(a mesh.Addr) mesh.Source { return mesh.Source(a) }

func (c *crowd) Send(to mesh.Addr, f mesh.Frame) {
	c.guest(to).waiting = append(c.guest(to).waiting, wire.Split(slices.Concat(f.Head, f.Body)))
}

func (c *crowd) Hangup(to mesh.Addr) {
	g := c.guest(to)
	g.socket, g.waiting, g.credit, g.cut = g.socket+1, nil, 0, true
	c.fly(func() { g.cut = false; g.machine.Closed(c.now, onlyRelay) })
}

func (c *crowd) Backlog(to mesh.Addr) (bytes int) {
	for _, f := range c.guest(to).waiting {
		bytes += f.Len()
	}
	return bytes
}

func (c *crowd) join() *guest {
	g := &guest{crowd: c, addr: mesh.FirstViewer + 1 + mesh.Addr(len(c.viewers)), download: 100 * mesh.Mbps}
	f := fallback.New(c.now, g, []mesh.Addr{onlyRelay}, c.rng)
	g.peer = peer.New(c.now, peer.Config{Stream: c.source.Identity, Trackers: 1, Self: g.addr}, f, g, c.rng)
	g.machine, c.viewers = f.Wrap(g.peer), append(c.viewers, g)
	return g
}

func (c *crowd) pass(d time.Duration) {
	for end := c.now + d; c.now < end; {
		if c.now += crowdStep; c.now%format.Segment == 0 && c.paused {
			c.source.noticed(c.now, wire.Notice(stream.Notice{At: c.now, Until: c.now + format.NoticeHolds(), Newest: c.source.newest()}.Sign(c.key, "")))
		} else if c.now%format.Segment == 0 {
			c.made = append(c.made, c.now)
		}
		for ; len(c.made) > 0 && !c.outage; c.made = c.made[1:] {
			c.announce(c.made[0])
		}
		if c.now%planEvery == 0 {
			c.follow(divide(c.said, 1, demand{format: format, layers: 1, children: c.taking}))
		}
		for ; len(c.flying) > 0 && c.flying[0].lands <= c.now; c.flying = c.flying[1:] {
			c.flying[0].land()
		}
		c.Wake(c.now)
		for _, g := range c.viewers {
			if g.machine.NextWake() <= c.now {
				g.machine.Wake(c.now)
			}
		}
		c.carry()
	}
}

func (c *crowd) announce(made mesh.Time) {
	base := make([]byte, int(format.Rate(1)*(0.9+0.2*c.rng.Float64())))
	seg := must(stream.Sign(c.key, "", format, c.source.newest().Seq+1, made+format.Delay-crowdLag, [][]byte{base, {2}, {3}}))
	c.source.clock.Observe(c.now, c.now, c.now)
	c.source.shelve(c.now, seg.Manifest)
	for piece := 1; piece < len(seg.Pieces); piece++ {
		c.source.Check(seg.Manifest, piece, seg.Pieces[piece])
	}
}

func (c *crowd) carry() {
	busy := slices.DeleteFunc(slices.Clone(c.viewers), func(g *guest) bool { return len(g.waiting) == 0 || g.severed })
	slices.SortStableFunc(busy, func(a, b *guest) int { return c.Backlog(a.addr) - int(a.credit) - c.Backlog(b.addr) + int(b.credit) })
	left := c.link * crowdStep.Seconds()
	for i, g := range busy {
		share := min(left/float64(len(busy)-i), g.download*crowdStep.Seconds(), float64(c.Backlog(g.addr))-g.credit)
		left -= share
		for g.credit += share; len(g.waiting) > 0 && g.credit+0.5 >= float64(g.waiting[0].Len()); g.waiting = g.waiting[1:] {
			f, socket := g.waiting[0], g.socket
			g.credit -= float64(f.Len())
			c.fly(func() {
				if g.socket == socket {
					g.machine.Receive(c.now, onlyRelay, f)
				}
			})
		}
	}
}

func (g *guest) Near(mesh.Addr) bool { return false }

func (g *guest) Dial(to, via mesh.Addr) {
	if to == mesh.Origin && via == mesh.Tracker(0) {
		g.called++
	}
}

func (g *guest) Send(to mesh.Addr, f mesh.Frame) {
	c, f := g.crowd, wire.Split(slices.Concat(f.Head, f.Body))
	var hello wire.Hello
	if to == onlyRelay && g.meshed {
		f = g.divert(f)
	}
	if lost := g.cut || g.severed; to == onlyRelay {
		c.fly(func() {
			if !lost && !g.cut {
				c.Receive(c.now, g.addr, f)
			}
		})
	} else if to.IsTracker() && !c.alone && hello.Decode(f) == nil {
		g.reported = c.now
		answer := wire.Introduction{Nonce: hello.Nonce, ComeBack: time.Minute, Newest: c.source.newest()}
		answer.SetTime(c.now, c.now)
		c.fly(func() { g.machine.Receive(c.now, to, mesh.Frame{Head: answer.Append(nil)}) })
	}
}

// divert has the mesh answer its part of a request, and returns the rest. The peer takes only
// what it has asked for, so it is given each block again in the relay's name.
func (g *guest) divert(f mesh.Frame) mesh.Frame {
	var m wire.Request
	if wire.KindOf(f) != wire.KindRequest || m.Decode(f) != nil {
		return f
	}
	c := g.crowd
	m.Wants = slices.DeleteFunc(m.Wants, func(w wire.Want) bool {
		if w.Seq%3 == 0 || w.Piece == stream.ManifestPiece {
			return false
		}
		piece := wire.Piece{Ref: w.Ref, Sent: wire.StampAt(c.now)}
		block := mesh.Frame{Head: piece.Append(nil), Body: c.source.cache.Slot(w.Seq).Pieces[w.Piece]}
		c.fly(func() {
			g.machine.Receive(c.now, g.addr+1000, block)
			g.peer.Receive(c.now, mesh.Origin, block)
		})
		return true
	})
	return mesh.Frame{Head: m.Append(nil)}
}

func (g *guest) Hangup(to mesh.Addr) {
	if c := g.crowd; to == onlyRelay {
		if g.socket++; g.severed {
			return
		}
		c.fly(func() { g.waiting, g.credit = nil, 0; c.Closed(c.now, g.addr) })
	}
}

func (g *guest) Status(_ mesh.Time, r status.Reason) {
	g.state, g.said = r.State(), append(g.said, r)
}

func (g *guest) Play(_ mesh.Time, p peer.Play) {
	if p.Layers > 0 {
		g.pictured = p.Seq
	}
	if g.layers = append(g.layers, p.Layers); p.Layers == 0 && g.state != mesh.Queued {
		g.unaware++
	}
}

func (g *guest) leave() {
	g.peer.Leave(g.crowd.now)
	g.Hangup(onlyRelay)
	g.machine = g.peer
}
