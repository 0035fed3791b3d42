// Package emulate is the nodes of an emulated broadcast: viewers who follow a plan
// and keep a record, and a broadcaster with a synthetic encoder. Each runs the
// product's own state machines behind a [link.Link].
//
// Nothing here has a clock or a goroutine, so the simulator and the swarm differ
// only in how they pass the time and carry packets. Times count from the start
// of the run.
package emulate

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer"
	"layermesh/internal/core/peer/cdn"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/hostile"
	"layermesh/internal/lab/link"
	"layermesh/internal/lab/scenario"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/network/ticket"
)

// Node is a viewer or the broadcaster. A driver makes one call at a time, with times
// that never decrease, and asks NextWake after each. Different nodes may be
// driven at once.
type Node interface {
	// Arrive hands over a packet that another node's carrier was given.
	Arrive(now mesh.Time, p *link.Packet)
	// Wake does what has fallen due. Extra calls are harmless.
	Wake(now mesh.Time)
	// NextWake returns when Wake should next be called, or [mesh.Never].
	NextWake() mesh.Time
}

// Options are what a driver may choose. The zero value suits a simulation.
type Options struct {
	// Epoch is what a right clock shows at the start of the run, in whole
	// milliseconds. The default is a fixed date.
	Epoch mesh.Time
	// Key signs the broadcast. The default follows from the plan's seed.
	Key ed25519.PrivateKey
	// Tune, if set, adjusts each peer's configuration: its scheduler, say.
	Tune func(*peer.Config)
	// Endless is for a run that leaves no record, whose lists of plays would only grow.
	Endless bool
	// Unlisted leaves out the list of servers, whose addresses are made up, so that real viewers who join do not call them.
	Unlisted bool
	// TicketLife, if set, has viewers show tickets that last so long, and renew them.
	TicketLife time.Duration
	// Sources, if set, are the names under which viewers know the scenario's CDN.
	Sources []cdn.Source
	// Tamper, if set, may change each of its answers, but not write to their bodies. It is called for several viewers at once.
	Tamper func(now mesh.Time, r cdn.Request, a Answer) Answer
}

// defaultEpoch is late enough that no skewed clock falls before 1970.
const defaultEpoch = 1_800_000_000 * time.Second

// Env is what the nodes of one process share. It is safe for concurrent use,
// and tells no machine anything that messages have not.
type Env struct {
	Options
	*World
	Plan   *scenario.Plan
	Stream stream.Identity

	verifier *cachingVerifier
	tickets  link.Tickets
	cache    *cache
	packager *packager // nil unless the stream is sliced
}

// NewEnv prepares to run a plan.
func NewEnv(plan *scenario.Plan, o Options) *Env {
	if o.Epoch == 0 {
		o.Epoch = defaultEpoch
	}
	if o.Key == nil {
		seed := sha256.Sum256(fmt.Append(nil, "key ", plan.Seed))
		o.Key = ed25519.NewKeyFromSeed(seed[:])
	}
	id := stream.Identity{Key: o.Key.Public().(ed25519.PublicKey), Name: "lab"}
	var tickets link.Tickets
	if o.TicketLife > 0 {
		issuer := ticket.Issuer{Key: o.Key, Audience: ticket.RuleOf(streamlink.Link{Stream: id}).Audience}
		tickets = link.Tickets{Bytes: len(issuer.Ticket(id.Key, time.Unix(0, int64(o.Epoch)))), Life: o.TicketLife}
	}
	if o.Sources == nil {
		o.Sources = []cdn.Source{{Address: "https://cdn.example.org"}}
	}
	s := &Env{
		Options: o, cache: &cache{held: map[cdn.Object]cached{}}, tickets: tickets, World: NewWorld(plan), Plan: plan, Stream: id, verifier: newCachingVerifier(id, plan.Format()),
	}
	if plan.Stream.Sliced {
		s.packager = s.newPackager()
	}
	return s
}

func (s *Env) newLink(now mesh.Time, cfg link.Config) *link.Link {
	cfg.Clock += s.Epoch
	cfg.Loss, cfg.Seed, cfg.World = s.Plan.Network.LossPercent/100, uint64(s.Plan.Seed), s.World
	cfg.WebRTC = s.Plan.Network.Wire == scenario.WebRTC
	cfg.DownloadBuffer = time.Duration(s.Plan.Network.DownloadBufferMs * float64(time.Millisecond))
	cfg.Tickets, cfg.Members = s.tickets, s.Plan.Members()
	return link.New(now, cfg)
}

// Joined returns what a viewer last made of the slices of a block, or of an older one in
// its place, or nil. Nobody has vouched for it: it is only memory that equal bytes may share.
func (s *Env) Joined(ref wire.Ref) []byte {
	if block := s.verifier.joint(ref.Seq, ref.Piece).Load(); block != nil {
		return *block
	}
	return nil
}

// earlier stands for a forger's recording of the broadcaster's last show.
func (s *Env) earlier(m *stream.Manifest) []byte {
	return hostile.Lookalike(s.Key, "earlier "+s.Stream.Name, m.Format, m.Seq, m.Due)
}

// rng returns a node's own randomness, unrelated to its link's or the plan's.
func (s *Env) rng(a mesh.Addr) *rand.Rand {
	mix := rand.NewPCG(^uint64(s.Plan.Seed), uint64(a))
	return rand.New(rand.NewPCG(mix.Uint64(), mix.Uint64()))
}
