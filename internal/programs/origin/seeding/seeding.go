// Package seeding is the origin's part in the mesh. It runs the seeder and the tracker on WebRTC, hands them what the
// ledger signs, and shows the ledger what they are shown.
package seeding

import (
	"crypto/ed25519"
	"errors"
	"log/slog"
	"math"
	"net/http"
	"sync/atomic"

	"layermesh/internal/core/ladder"
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/tracker"
	"layermesh/internal/ledger"
	"layermesh/internal/ledger/keeper"
	"layermesh/internal/network/places"
	"layermesh/internal/network/recall"
	"layermesh/internal/network/rtc"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/programs/budget"
	"layermesh/internal/programs/origin/fresh"
	"layermesh/internal/programs/origin/seat"
)

// ErrNotServing says that the member has no part in the mesh, or does not have the broadcast as it stands.
var ErrNotServing = errors.New("this origin is not serving the broadcast yet, or any longer")

// Config is what the seeder and tracker are made from.
type Config struct {
	Key         ed25519.PrivateKey
	Stream      stream.Identity
	OwnTracker  bool        // viewers can reach the tracker,
	URL         string      // at this address
	Connections recall.File // of its children
	Stack       *rtc.Share
	Share       *budget.Share  // of the upload
	Port        *budget.Lender // which may use what the seeder can spare
	Crowded     func() bool    // that port is
	Places      *places.Map
	Ladder      ladder.Config
	Log         *slog.Logger

	Link      func(ledger.Status) streamlink.Link // with the servers that it is to call
	RelayKeys func() []ed25519.PublicKey          // of the operator's own
	IsRelay   func(mesh.Addr) bool
	Testify   func(tracker.Testimony) // is given what viewers say of their playback
	Saved     func() mesh.Time        // as in [tracker.Tracker.AwaitSaving], or nil
	Signed    func(keeper.Signed)     // is given what the ledger has signed, before the mesh is
	// Bulletin, if set, returns one on [stream.Tracks] that is signed elsewhere, if that is later than a version.
	Bulletin func(after uint64) (stream.Bulletin, bool)
}

// Seeding is safe for concurrent use, but for Step and Run, of which only one may run at a time.
type Seeding struct {
	cfg      Config
	seat     *seat.Seat
	follower follower
	steps    chan chan struct{} // asks Run for one, and to say when it has made it

	present    atomic.Pointer[presence] // nil while it has no part in the mesh
	serving    atomic.Bool              // it has the broadcast as it stands
	lost       atomic.Bool              // no member has a trace of it
	stoodStill atomic.Bool
	joins      atomic.Int64 // as last measured
	sentByTCP  atomic.Int64
}

// New returns one that joins the mesh at the first step at which it can.
func New(cfg Config, at *seat.Seat) *Seeding {
	return &Seeding{cfg: cfg, seat: at, steps: make(chan chan struct{}), follower: follower{bulletins: map[stream.Topic]stream.Bulletin{}}}
}

// do runs a step on the mesh's loop, if there is one.
func (s *Seeding) do(step func(*presence, mesh.Time)) {
	if g := s.present.Load(); g != nil {
		g.loop.Do(func(now mesh.Time) { step(g, now) })
	}
}

// IsPresent reports whether it has a part in the mesh.
func (s *Seeding) IsPresent() bool { return s.present.Load() != nil }

// IsLost reports whether no member has a trace of the broadcast.
func (s *Seeding) IsLost() bool { return s.lost.Load() }

// Unfit says why the member may not serve the broadcast, or returns nil.
func (s *Seeding) Unfit() error {
	if s.IsLost() {
		return ledger.ErrLost
	} else if !s.serving.Load() || !s.IsPresent() {
		return ErrNotServing
	}
	return nil
}

// ServeHTTP serves the tracker's sockets.
func (s *Seeding) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if g := s.present.Load(); g != nil {
		g.socket.ServeHTTP(w, r)
	} else {
		fresh.Unavailable(w, ErrNotServing.Error())
	}
}

// Clock reads the one that viewers are given.
func (s *Seeding) Clock() (name uint32, earliest, latest mesh.Time, known bool) {
	if s.serving.Load() {
		s.do(func(g *presence, now mesh.Time) { name, earliest, latest, known = g.loop.ClockName(), now, now, true })
	}
	return name, earliest, latest, known
}

// StoodStill notes that the clock has, by a lone tracker's or most children's. It is then given another name.
func (s *Seeding) StoodStill() { s.stoodStill.Store(true) }

// Shared takes a message from another member's tracker.
func (s *Seeding) Shared(message []byte) {
	s.do(func(g *presence, now mesh.Time) { g.Shared(now, message) })
}

// Census returns the tracker's.
func (s *Seeding) Census() (c tracker.Census) {
	s.do(func(g *presence, now mesh.Time) { c = g.Tracker.Census(now) })
	return c
}

// Claims returns what the census's viewers ask of the CDN.
func (s *Seeding) Claims() (all []tracker.Claim) {
	s.do(func(g *presence, now mesh.Time) { all = g.Tracker.Claims(now) })
	return all
}

// Figures are what the mesh has come to.
type Figures struct {
	Sent     int64   // bytes, by UDP and TCP
	Upload   float64 // that it is keeping to
	Children int
	Census   tracker.Census
}

// Measure returns them, and tells the seeder of the relays that have been found since the last call.
func (s *Seeding) Measure() Figures {
	f, relays := Figures{Sent: s.cfg.Stack.Sent() + s.sentByTCP.Load(), Upload: s.cfg.Share.Part()}, s.cfg.RelayKeys()
	s.do(func(g *presence, now mesh.Time) {
		g.Vouch(relays)
		g.endpoint.NameRelays(relays)
		f.Upload, f.Children, f.Census = math.Round(g.upload()/paced), g.Seeder.Stats().Children, g.Tracker.Census(now)
	})
	s.cfg.Port.Visited(int(max(int64(f.Census.Joins)-s.joins.Swap(int64(f.Census.Joins)), 0)))
	return f
}

// Spent charges for upload that did not come from the seeder.
func (s *Seeding) Spent(bytes int) {
	s.sentByTCP.Add(int64(bytes))
	s.do(func(g *presence, now mesh.Time) {
		bytes = g.reserve.collect(now, bytes)
		g.Seeder.Spent(now, bytes)
		g.limiter.Spent(now, bytes)
	})
}

// SpentByUDP returns what has left since the last call that was not seeding.
func (s *Seeding) SpentByUDP() (bytes int) {
	s.do(func(g *presence, _ mesh.Time) {
		bytes = g.overhead.since(s.cfg.Stack.Sent()-s.cfg.Stack.Resent()-g.sent, g.Seeder.Stats().Served)
	})
	return bytes
}
