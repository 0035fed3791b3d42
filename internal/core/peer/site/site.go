// Package site makes the viewers behind one line count as one.
//
// Viewers of a site who are a short round trip apart are mates (mates.go). They serve each other by a server and a pacer of their own,
// so nothing that they do shows in what the rest of the mesh is told. One of them, the lead, is an ordinary viewer of that mesh (lead.go).
// The others follow it: they fetch from their mates, serve nobody else, and keep a few parents outside in case the site should fail them.
package site

import (
	"math/rand/v2"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/parents"
	"layermesh/internal/core/serving"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
)

const (
	// The way to the mates is taken to carry firstRate, until that is measured. It has proved local once it carries localCopies of the stream, or localRate.
	// Until then it may be only the viewer's own uplink, as behind a carrier's NAT, so the viewer does not lead.
	firstRate              = mesh.Mbps
	localCopies, localRate = 1.5, 5 * mesh.Mbps
	// A viewer leaves its mates if that way carries less, and has been under slowIdle idle for slowFor. A faster one would have shown itself.
	slowIdle = 0.5
	slowFor  = 2 * time.Second
	// A viewer that has set a limit gives its mates up to insideShare of it. Others are offered what the mates have lately left,
	// less a margin of asideMargin of the limit, which keeps the offer steady.
	insideShare = 0.6
	asideMargin = 0.05
	// The network charges up to mateCost for each byte that a pacer counts, with the acknowledgements of mates' requests.
	mateCost = 1.08
	// With crowd mates or more, a lead sends outsiders no more than exportCopies of the stream. That pays for what the site takes, with a margin.
	crowd        = 3
	exportCopies = 1.8
	// A lead is fit if its limit lets it send its mates fitCopies of the stream.
	fitCopies = 1.5
)

// Config is what a [Site] works with.
type Config struct {
	Stream uint64 // its tag
	Self   mesh.Addr
	Rand   *rand.Rand

	Network mesh.Network
	Parents *parents.Table
	Outside *serving.Server // whose cache and bulletins are served to mates too

	// Subscribe and Forget tell the fetcher of a parent, by its index.
	Subscribe func(now mesh.Time, parent int)
	Forget    func(parent int)
	// Wait returns how long a request would queue at one.
	Wait func(now mesh.Time, parent int) time.Duration
	// Claim ends any other dealings with a node that is to be a mate, and Release hangs up on one unless there are some.
	Claim   func(now mesh.Time, addr mesh.Addr)
	Release func(addr mesh.Addr)
}

// Viewer is where the viewer stands.
type Viewer struct {
	Format stream.Format // zero until there is a manifest
	Since  mesh.Time     // when it came, by the origin's clock
	Layers int           // that it expects to have; 0 if it cannot lead
	Limit  float64       // that it has set on its upload: 0 for none, and negative if it shares nothing
	Capped bool          // it has chosen not to take the best picture
	Narrow bool          // its download keeps it from that
}

// Site is one viewer's part in its site. It does nothing until it has a label.
type Site struct {
	cfg    Config
	label  wire.Label
	viewer Viewer
	mates  mates
	lead   election
	judge  judge
	led    mesh.Time // when it last followed

	uplink *serving.Uplink // nil until there has been a mate, as is server
	server *serving.Server
	limit  float64   // of that uplink
	quick  mesh.Time // when that last seemed to be a local network
	proven bool      // it has ever been
	aside  float64   // the part of the viewer's limit that is kept for mates
	buffer []byte
}

// New returns that of a viewer which has just arrived.
func New(cfg Config) *Site { return &Site{cfg: cfg} }

// Locate takes what a tracker says of where the viewer is.
func (s *Site) Locate(now mesh.Time, tracker mesh.Addr, w wire.Whereabouts) {
	if w.Site != 0 {
		s.label = w.Site
	}
	if w.Mate != 0 && s.label != 0 {
		s.mates.hearOf(name{w.Mate, tracker, true})
		s.seek(now)
	}
}

// Tick should be called several times a second.
func (s *Site) Tick(now mesh.Time, v Viewer) {
	if s.label == 0 {
		return
	}
	shared := s.shares()
	if s.viewer = v; s.server != nil {
		s.tend(now)
	}
	if s.Follows() {
		s.led = now
	}
	s.reviewMates(now)
	s.judge.weigh(now, s.offer(now), s.Follows())
	if s.elect(now) || shared != s.shares() {
		s.beat(now, 0)
	}
	s.cfg.Parents.Follow(s.Follows())
	s.seek(now)
}

// tend keeps the server and its uplink up to date.
func (s *Site) tend(now mesh.Time) {
	if limit := insideShare * max(s.viewer.Limit, 0); limit != s.limit {
		s.limit = limit
		s.uplink.SetLimit(limit)
	}
	if !s.shares() {
		for _, m := range s.mates.all {
			s.server.Forget(m.addr)
		}
	}
	if s.mates.reviewDue(now) {
		s.uplink.Review(now)
		s.server.Review(now, func(mesh.Addr) {})
	}
	if s.slow(now) {
		s.depart(now)
	}
	s.setAside()
	rate := s.uplink.Goodput()
	share := max(rate/float64(max(s.server.Taking(), 1)), rate-s.uplink.Given()) // or what it has to spare
	s.server.SetReport(wire.Report{Upload: rate, Share: share, Aim: max(s.viewer.Layers, 1)})
	s.server.Advertise(now)
}

// setAside follows what the mates take of the viewer's limit.
func (s *Site) setAside() {
	used := mateCost * s.uplink.Rate() * (1 - s.uplink.Idle())
	margin := asideMargin * max(s.viewer.Limit, 0)
	if used > s.aside || used < s.aside-3*margin {
		s.aside = used + margin
	}
}

// slow reports whether the way to the mates has proved to be no local network.
func (s *Site) slow(now mesh.Time) bool {
	rate, v := s.uplink.Rate(), s.viewer
	whole := v.Format.Rate(stream.MaxLayers)
	local := whole > 0 && rate >= min(localRate, localCopies*whole)
	// Behind a full line there is too little video to show that much.
	ample := v.Narrow && rate >= localCopies*max(v.Format.Rate(v.Layers), firstRate)
	s.proven = s.proven || local || ample
	// An idle way has yet to show its rate, unless that has fallen below the first guess. Where a lead has proved it fast, that shows only a busy computer.
	untried := s.uplink.Idle() > slowIdle && (s.proven || s.lead.follows || rate >= firstRate)
	if local || untried || len(s.mates.all) == 0 || s.limit > 0 && rate >= s.limit/2 {
		s.quick = now
	}
	return now-s.quick > slowFor
}

// depart leaves mates to whom the way is too slow.
func (s *Site) depart(now mesh.Time) {
	s.Leave(now, s.judge.absences.next(now, grudge))
	s.uplink.Guess(firstRate)
	s.proven = false
}

// open readies the server, for a first mate.
func (s *Site) open(now mesh.Time) {
	if s.server == nil {
		s.uplink = serving.NewUplink(now, s.cfg.Network, nil, 0)
		s.uplink.Guess(firstRate)
		s.server = s.cfg.Outside.Beside(s.uplink)
		s.judge = judge{lot: 1 - s.cfg.Rand.Float64()}
		s.tend(now)
	}
}

func (s *Site) shares() bool { return s.viewer.Limit >= 0 }

// Serve sends what there is room for. Gained says that the viewer has a new piece, of which its mates are told at once.
func (s *Site) Serve(now mesh.Time, gained bool) {
	if s.server == nil {
		return
	}
	if gained {
		s.server.Advertise(now)
	}
	s.server.Serve(now)
}

// NextWake returns when Serve next has something to do.
func (s *Site) NextWake() mesh.Time {
	if s.server == nil {
		return mesh.Never
	}
	return s.server.NextWake()
}

// Notify passes a notice of a pause to the mates.
func (s *Site) Notify(now mesh.Time, m wire.Notice) {
	if s.server != nil {
		s.server.Notify(now, m)
	}
}

// Receive takes in a message that is between mates and is not a parent's, and reports whether it was one. An error is the sender's doing.
func (s *Site) Receive(now mesh.Time, from mesh.Addr, f mesh.Frame) (taken bool, err error) {
	kind := wire.KindOf(f)
	if kind == wire.KindMate {
		return true, s.hear(now, from, f)
	}
	m := s.mates.find(from)
	if m == nil {
		return false, nil
	}
	m.hear(now)
	switch c := s.server.Child(from); {
	case kind == wire.KindRequest && c != nil:
		return true, s.server.Request(now, c, f)
	case kind == wire.KindSubscribe:
		return true, s.subscribed(now, from, f)
	}
	// Mates name outsiders to each other, as any neighbours do. The rest were sent before it was a mate.
	return kind != wire.KindAskContacts && (!s.cfg.Parents.Has(from) || !wire.FromParent(kind) && kind != wire.KindContacts), nil
}

func (s *Site) subscribed(now mesh.Time, from mesh.Addr, f mesh.Frame) error {
	var m wire.Subscribe
	if m.Decode(f) != nil || m.Stream != s.cfg.Stream {
		return wire.ErrMalformed
	}
	err := s.server.ChargeAnswer(now, from)
	if err == nil && s.shares() {
		s.server.Tell(now, s.server.Adopt(now, from, m))
	}
	return err
}

// OutsideLimit returns the most that the viewer may send to others than its mates, or 0 if the site sets no limit.
func (s *Site) OutsideLimit() float64 {
	if len(s.mates.all) == 0 || !s.shares() {
		return 0
	}
	limit := max(s.viewer.Limit-s.aside, (1-mateCost*insideShare)*s.viewer.Limit)
	export := exportCopies * s.viewer.Format.Rate(stream.MaxLayers)
	if len(s.mates.all) >= crowd && export > 0 && (limit == 0 || export < limit) {
		return export
	}
	return limit
}

// Stats is a summary of a viewer's part in its site.
type Stats struct {
	Mates        int
	Follows      bool  // one of the others fetches from outside for it
	Served, Sent int64 // to mates: bytes of video, and of every kind
}

// Stats returns it.
func (s *Site) Stats() Stats {
	if s.server == nil {
		return Stats{}
	}
	return Stats{len(s.mates.all), s.Follows(), s.server.Served(), s.uplink.Sent()}
}

// Sent returns the most that the network has charged for what went to mates.
func (s *Site) Sent() int64 {
	if s.uplink == nil {
		return 0
	}
	return int64(mateCost * float64(s.uplink.Sent()))
}
