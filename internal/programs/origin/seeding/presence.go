package seeding

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"layermesh/internal/core/ladder"
	"layermesh/internal/core/member"
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/seeder"
	"layermesh/internal/core/servers"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/tracker"
	"layermesh/internal/core/wire"
	"layermesh/internal/ledger"
	"layermesh/internal/ledger/keeper"
	"layermesh/internal/network/node"
	"layermesh/internal/network/recall"
	"layermesh/internal/network/rtc"
	"layermesh/internal/network/transport"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/programs/origin/seat"
)

// paced is the part of the upload limit that the seeder aims for. It hears of resends, acknowledgements and
// visitors' bytes only after they have left, so aiming for the limit itself would pass it now and then.
const paced = 0.985

// presence is a seeder and a tracker, from when they join the mesh until they leave it. Its loop keeps the broadcast's time.
type presence struct {
	loop     *node.Loop
	children *recall.Keeper
	socket   http.Handler // of its tracker, if viewers can reach that
	advice   atomic.Pointer[ladder.Status]

	// These belong to the loop.
	*member.Member
	site     *transport.Site
	endpoint *transport.Endpoint
	board    *transport.SignalServer // or nil
	limiter  *node.Limiter
	share    float64        // of the origin's upload
	upload   func() float64 // that the seeder is keeping to
	reserve  reserveGuard
	overhead overhead
	sent     int64       // by UDP, before it began
	last     stream.Mark // that the lone trackers have been told of
	members  []string    // of the group
}

// join starts the seeder and the tracker on WebRTC.
func (s *Seeding) join(st ledger.Status, ahead time.Duration, serving bool) *presence {
	cfg, id, format := s.cfg, s.cfg.Stream, ledger.WithLadder(st.Format)
	share, whole := s.claim(st, 0), cfg.Share.Whole() // the port holds the tracker to what it may use of that
	g := &presence{loop: node.NewLoop(), share: share, reserve: reserveGuard{rate: seeder.Spare(share, format)}, sent: cfg.Stack.Sent() - cfg.Stack.Resent()}
	link, relays := cfg.Link(st), cfg.RelayKeys()
	g.loop.Do(func(mesh.Time) { g.loop.SetClock(ahead, st.Clock) })
	g.loop.Do(func(now mesh.Time) {
		g.site = transport.NewSite(g.loop, link)
		g.endpoint = g.site.Endpoint(cfg.Stack, transport.Vouched(cfg.Key, mesh.Origin))
		g.endpoint.StoodStill = s.StoodStill
		g.limiter = g.loop.Limit(g.endpoint, share)
		parts := member.Config{
			Seeder:  seeder.Config{Stream: id, Format: format, Upload: paced * share, Meter: cfg.Stack.Sent, SourceOf: g.endpoint.SourceOf, StoodStill: g.endpoint.StoodStill},
			Tracker: tracker.Config{Stream: id, Upload: whole, PanelKey: panelKey(cfg.Key, id), Clock: g.loop.ClockName, Elsewhere: cfg.IsRelay},
			Ladder:  cfg.Ladder,
		}
		if s.seat.CanBeJoined() {
			parts.Tracker.Share = func(message []byte) {
				for _, other := range g.members {
					if other != s.seat.Self() {
						s.seat.ShareCensus(other, message)
					}
				}
			}
		}
		var trackerNet mesh.Network
		if cfg.OwnTracker {
			g.board, parts.Tracker.Crowded = g.site.SignalServer(0), cfg.Crowded
			g.board.Addresses, g.board.HelloRate = []string{cfg.URL}, tracker.HelloRate(whole)
			g.board.Places, parts.Tracker.PlaceOf = cfg.Places.Of, g.board.PlaceOf
			trackerNet, parts.Tracker.SourceOf, g.socket = g.board, g.board.SourceOf, rtc.Handler(g.board)
		}
		g.Member = member.New(now, parts, g.limiter, trackerNet, node.Rand())
		g.Lent = cfg.Share.Part() / share
		g.Vouch(relays)
		g.endpoint.NameRelays(relays)
		g.Tracker.Listen(cfg.Testify)
		g.Tracker.AwaitSaving(cfg.Saved)
		g.upload = func() float64 { return g.Seeder.Stats().Upload }
		if g.board != nil {
			g.board.Serve(g.Tracker)
		}
		g.endpoint.Serve(g.Member)
		g.setServing(now, serving)
	})
	g.children = recall.Start(cfg.Connections, g.loop, g.endpoint, cfg.Log)
	s.present.Store(g)
	if g.board != nil {
		cfg.Stack.Reception().Stamp(transport.StampSecret(cfg.Key, servers.Server{Role: servers.Member}))
		cfg.Stack.Reception().Host(id.Tag(), transport.TrackerSecret(cfg.Key, id, servers.Server{Role: servers.Member}), g.board)
	}
	return g
}

// ConnectionsIn returns the file in which a folder keeps its children's connections.
func ConnectionsIn(f folder.Folder) recall.File {
	boot, _ := keeper.Machine() // a disk's image has the same births, but is in another boot or place
	return recall.File{Folder: f.Path, Birth: func(name string) string { return fmt.Sprint(boot, " ", f.Path, " ", f.Birth(name)) }}
}

// Leave hangs up on every child and visitor, who then look for another member, or for this one's next process.
func (s *Seeding) Leave() { s.part(true) }

func (s *Seeding) part(ending bool) {
	g := s.present.Swap(nil)
	if g == nil {
		return
	}
	g.children.Close(ending)
	if g.board != nil {
		s.cfg.Stack.Reception().Dismiss(g.board)
		g.loop.Do(func(mesh.Time) { g.board.Close() })
	}
	g.loop.Stop()
}

func (g *presence) setServing(now mesh.Time, serving bool) {
	g.SetServing(now, serving)
	g.endpoint.SetServing(now, serving)
}

// follow takes what the ledger has signed, and how it is. It returns the manifests that have been shown since the last call.
func (g *presence) follow(news keeper.Signed, st ledger.Status, ahead time.Duration, serving bool) (shown []*stream.Manifest) {
	g.loop.Do(func(mesh.Time) {
		g.loop.SetClock(ahead, st.Clock)
		now := g.loop.Now()
		g.members = seat.Addresses(st)
		g.Tracker.SetFormat(st.Format)
		g.setServing(now, serving)
		for _, b := range news.Bulletins {
			g.Post(now, b)
			g.site.Follow(now, b)
		}
		for _, seg := range news.Segments {
			g.Announce(now, seg)
		}
		g.advise(now, st.Format)
		if st.Last != g.last {
			g.last = st.Last
			g.Tracker.Announce(st.Last, st.Jumped)
			g.endpoint.Announce(now, st.Last, st.Jumped)
		}
		for _, n := range news.Notices {
			g.Notify(now, n)
		}
		if serving {
			g.children.Recall()
		}
		shown = g.Seeder.Shown()
	})
	return shown
}

// panelKey derives a secret that lasts as long as the broadcast, and says nothing of the signing key.
func panelKey(key ed25519.PrivateKey, id stream.Identity) [wire.PanelKeyLen]byte {
	mac := hmac.New(sha256.New, key.Seed())
	fmt.Fprintf(mac, "layermesh panel %x", id.Tag())
	return [wire.PanelKeyLen]byte(mac.Sum(nil))
}
