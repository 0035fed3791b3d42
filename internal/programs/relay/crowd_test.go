package relay

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer"
	"layermesh/internal/core/peer/cdn"
	"layermesh/internal/core/peer/status"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/known"
)

const (
	crowdStep = 10 * time.Millisecond
	// A base reaches the relay so long after it is made.
	crowdLag = 1500 * time.Millisecond
	// A request for what the relay lacks is held for crowdHold. Each reply has headerLen more than its body.
	crowdHold = time.Second
	headerLen = 200
)

// crowd is a relay's places and whole viewers who have no WebRTC, in virtual time. All replies share one link equally.
type crowd struct {
	places  *places
	now     mesh.Time
	rng     *rand.Rand
	key     ed25519.PrivateKey
	link    float64 // the upload, in truth
	layers  int     // that the relay fetches
	way     time.Duration
	paused  bool        // the feed
	outage  bool        // of the origin
	alone   bool        // no tracker answers
	made    []mesh.Time // when each segment was, that waits for it
	viewers []*watcher
	flying  []flight
	replies []*reply

	segments map[uint32]stream.Segment // some with no pieces
	newest   stream.Mark
	notice   stream.Notice
	clock    uint32
}

type flight struct {
	lands mesh.Time
	land  func()
}

// reply implements [transfer].
type reply struct {
	cdn.Request
	to               *watcher
	came             mesh.Time
	begun, ended     bool
	outcome          cdn.Outcome
	body             []byte
	carried, counted float64
}

// watcher is a viewer, its networks and its player.
type watcher struct {
	crowd    *crowd
	addr     mesh.Addr
	peer     *peer.Peer
	download float64
	meshed   bool // two segments in three come by another way than the relay's link
	severed  bool // nothing passes either way, and the relay is not told
	open     map[cdn.Request]*reply

	state    mesh.State
	layers   []int  // from its first picture on
	unaware  int    // skips at which it did not say that it was queued
	pictured uint32 // the number of its last picture
	said     []status.Reason
	called   int // the origin
}

// newCrowd takes the relay's upload in places: by the operator's word, and then in bases, in truth.
func newCrowd(seed uint64, said, link float64) *crowd {
	c := &crowd{
		now: time.Hour, rng: rand.New(rand.NewPCG(seed, uint64(known.Seed()-1))), key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), way: 20 * time.Millisecond,
		places: newPlaces(uploadFor(said), 1), link: link * format.Rate(1), layers: 1, segments: map[uint32]stream.Segment{},
	}
	c.pass(10 * time.Second)
	return c
}

func (c *crowd) fly(land func()) { c.flying = append(c.flying, flight{c.now + c.way, land}) }

func (c *crowd) join() *watcher {
	g := &watcher{crowd: c, addr: mesh.FirstViewer + mesh.Addr(len(c.viewers)), download: 100 * mesh.Mbps, open: map[cdn.Request]*reply{}}
	g.peer = peer.New(c.now, peer.Config{Stream: stream.Identity{Key: c.key.Public().(ed25519.PublicKey)}, Trackers: 1, Self: g.addr, HTTPS: g}, g, g, c.rng)
	g.peer.Sources.Use(c.now, []cdn.Source{{Address: "relay", Relay: true}})
	c.viewers = append(c.viewers, g)
	return g
}

func (c *crowd) pass(d time.Duration) {
	for end := c.now + d; c.now < end; {
		if c.now += crowdStep; c.now%format.Segment == 0 && c.paused {
			c.notice = stream.Notice{At: c.now, Until: c.now + format.NoticeHolds(), Newest: c.newest}.Sign(c.key, "")
		} else if c.now%format.Segment == 0 {
			c.made = append(c.made, c.now)
		}
		for ; len(c.made) > 0 && !c.outage; c.made = c.made[1:] {
			c.announce(c.made[0])
		}
		if baseLen := 0; c.now%reviewEvery == 0 {
			if !c.outage && !c.paused {
				baseLen = int(format.Rate(1))
			}
			c.places.review(c.now, demand{format: format, layers: c.layers}, baseLen)
		}
		for ; len(c.flying) > 0 && c.flying[0].lands <= c.now; c.flying = c.flying[1:] {
			c.flying[0].land()
		}
		for _, g := range c.viewers {
			if g.peer.NextWake() <= c.now {
				g.peer.Wake(c.now)
			}
		}
		c.carry()
	}
}

func (c *crowd) announce(made mesh.Time) {
	layers := [][]byte{{1}, {2}, {3}}
	for j := range c.layers {
		layers[j] = make([]byte, int((format.Rate(j+1)-format.Rate(j))*(0.9+0.2*c.rng.Float64())))
	}
	c.fetch(must(stream.Sign(c.key, "", format, c.newest.Seq+1, made+format.Delay-crowdLag, layers)), true)
}

// fetch gives the relay a segment's manifest, and perhaps its blocks.
func (c *crowd) fetch(seg stream.Segment, blocks bool) {
	if !blocks {
		seg.Pieces = nil
	}
	if c.segments[seg.Seq] = seg; seg.Seq > c.newest.Seq {
		c.newest = seg.Mark()
	}
}

// begin answers a request, unless it is to be held.
func (c *crowd) begin(r *reply) (cdn.Outcome, []byte, bool) {
	allowed := func(layer, bytes int, t transfer) bool {
		return r.diverted() || c.places.ask(c.now, r.to.id(), mesh.Source(r.to.addr), layer, bytes, t)
	}
	news, seg := cdn.Edition{Next: c.newest.Seq + 1, Notice: c.notice}, c.segments[r.Seq]
	var body []byte
	layer := r.Index
	switch {
	case r.Kind == cdn.News:
		return cdn.Got, news.Encode(), true
	case r.Kind > cdn.News:
		return cdn.Got, cdn.Reading{Clock: c.clock, Earliest: c.now, Latest: c.now, Newest: c.newest, Segment: format.Segment, News: news}.Encode(), true
	case r.Kind == cdn.Layer && c.now == r.came && !allowed(layer, 0, nil):
		return cdn.Full, nil, true
	case r.Kind == cdn.Manifest && seg.Manifest != nil:
		return cdn.Got, seg.Raw, true
	case seg.Pieces == nil:
		return cdn.NotYet, nil, c.now >= r.came+crowdHold
	case r.Kind == cdn.Layer:
		body = bytes.Join(seg.Layer(layer-1), nil)
	default:
		body, layer = seg.Pieces[r.Index], seg.LayerOf(r.Index)+1
	}
	if !allowed(layer, len(body), r) {
		return cdn.Full, nil, true
	}
	return cdn.Got, body, true
}

func (c *crowd) carry() {
	c.replies = slices.DeleteFunc(c.replies, func(r *reply) bool { return r.ended })
	var busy []*reply
	sharing := map[*watcher]float64{}
	for _, r := range c.replies {
		if !r.begun {
			r.outcome, r.body, r.begun = c.begin(r)
		}
		if r.begun && r.diverted() {
			r.end(r.outcome)
		} else if r.begun && !r.to.severed {
			busy = append(busy, r)
			sharing[r.to]++
		}
	}
	most := func(r *reply) float64 { return min(r.to.download*crowdStep.Seconds()/sharing[r.to], r.left()) }
	slices.SortStableFunc(busy, func(a, b *reply) int { return cmp.Compare(most(a), most(b)) })
	left := c.link * crowdStep.Seconds()
	for i, r := range busy {
		share := min(left/float64(len(busy)-i), most(r))
		if left, r.carried = left-share, r.carried+share; r.left() < 1 {
			r.end(r.outcome)
		}
	}
}

func (r *reply) left() float64 { return float64(len(r.body)+headerLen) - r.carried }

func (r *reply) diverted() bool { return r.to.meshed && r.Seq%3 != 0 }

func (r *reply) end(outcome cdn.Outcome) {
	g := r.to
	if r.ended {
		return
	}
	r.ended = true
	g.crowd.fly(func() {
		if g.open[r.Request] == r && !g.severed {
			delete(g.open, r.Request)
			g.peer.Sources.Answer(g.crowd.now, r.Request, outcome, r.body)
		}
	})
}

func (r *reply) Abort() { r.end(cdn.Failed) }

func (r *reply) Progress() (bytes int, ended bool) {
	bytes, r.counted = int(r.carried-r.counted), r.carried
	return bytes, r.ended
}

func (g *watcher) id() string { return strconv.Itoa(int(g.addr)) }

func (g *watcher) placed() bool {
	at := g.crowd.places.guests[g.id()]
	return at != nil && at.placed
}

func (g *watcher) Get(request cdn.Request, _ int) {
	c, r := g.crowd, &reply{Request: request, to: g}
	if g.open[request] = r; !g.severed {
		c.fly(func() { r.came, c.replies = c.now, append(c.replies, r) })
	}
}

func (g *watcher) Cancel(request cdn.Request) {
	r := g.open[request]
	if delete(g.open, request); r != nil && !g.severed {
		g.crowd.fly(func() { r.ended = true })
	}
}

func (g *watcher) Dial(to, _ mesh.Addr) {
	if to == mesh.Origin {
		g.called++
	}
}

func (g *watcher) Send(to mesh.Addr, f mesh.Frame) {
	var hello wire.Hello
	if c := g.crowd; to.IsTracker() && !c.alone && hello.Decode(f) == nil {
		answer := wire.Introduction{Nonce: hello.Nonce, ComeBack: time.Minute, Newest: c.newest, Contacts: []mesh.Addr{mesh.Origin}}
		answer.SetTime(c.now, c.now)
		c.fly(func() { g.peer.Receive(c.now, to, mesh.Frame{Head: answer.Append(nil)}) })
	}
}

func (g *watcher) Hangup(mesh.Addr) {}

func (g *watcher) Status(_ mesh.Time, r status.Reason) {
	g.state, g.said = r.State(), append(g.said, r)
}

func (g *watcher) Play(_ mesh.Time, p peer.Play) {
	if p.Layers > 0 {
		g.pictured = p.Seq
	}
	if g.layers = append(g.layers, p.Layers); p.Layers == 0 && g.state != mesh.Queued {
		g.unaware++
	}
}

func (g *watcher) leave() { g.peer.Leave(g.crowd.now) }
