// Package peer is a viewer: a [mesh.Machine] that finds neighbours, decides what
// to fetch from whom, serves its children and plays each segment when it is due.
//
// [Peer.Receive] and [Peer.Wake] are the ways in, and each concern has a file.
//
// Finding neighbours:
//
//	visit/           when to ask a tracker; introduction.go does the asking
//	contacts.go      addresses worth trying, and those to avoid
//	dial.go          opening and closing connections
//	thrift/          what one who shares nothing may spend on them
//	parents.go       what is known of each parent
//	neighbours.go    which parents to have
//	children.go      how many children to have
//
// Deciding how much to take:
//
//	tide/            what the mesh can carry
//	admission/       whether to watch or to wait
//	tide.go          the measurements that those two go by
//	quality/         how many layers to fetch; aim.go acts on it
//	helper.go        what to fetch while waiting
//	downlink/        how fast to ask
//	choke.go         an uplink too slow even for requests
//
// Fetching it, and passing it on:
//
//	window.go        who holds what
//	fetch.go         a round of requests
//	schedule.go      that round, as a problem for any scheduler
//	greedy.go        the default one: which piece to ask of which parent
//	receive.go       adverts, refusals and pieces coming in
//	slices.go        putting a block together
//	needs.go         what to tell the origin that the mesh lacks
//
// Playing it:
//
//	clock/           the origin's time
//	timetable/       how far the broadcast has got, and whether it has paused
//	congestion/      whether its own link is why it has no news
//	playout/         when to play how much; playout.go hands it to the player
//	status/          what the viewer is told, and why
//
// rules.go lets the lab put published designs in place of some of these.
// Serving is in package supply, and docs/architecture.md explains the whole.
package peer

import (
	"math/rand/v2"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/admission"
	"layermesh/internal/core/peer/clock"
	"layermesh/internal/core/peer/congestion"
	"layermesh/internal/core/peer/downlink"
	"layermesh/internal/core/peer/playout"
	"layermesh/internal/core/peer/quality"
	"layermesh/internal/core/peer/status"
	"layermesh/internal/core/peer/thrift"
	"layermesh/internal/core/peer/tide"
	"layermesh/internal/core/peer/timetable"
	"layermesh/internal/core/peer/visit"
	"layermesh/internal/core/serving"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
)

const (
	// tick is how often a peer schedules requests.
	tick = 125 * time.Millisecond
	// upkeepTicks is how many ticks pass between reviews of the neighbours and the tide.
	upkeepTicks = 4
	upkeep      = upkeepTicks * tick
)

// Config is what a viewer is told. Rates are in bytes a second.
type Config struct {
	Stream   stream.Identity
	Verifier stream.Verifier // nil for Stream itself
	Trackers int             // how many the stream's link names
	Self     mesh.Addr
	Meter    mesh.Meter

	// Upload and Download are the most to use, or 0 for whatever the peer finds
	// that the link can carry. A negative Upload shares nothing.
	Upload, Download float64

	Scheduler Scheduler // nil for [Greedy]
	Rules     Rules
}

// Player receives what a peer plays. It is called from inside the peer's
// methods, and must not block or call back.
type Player interface {
	// Play is called once for each segment, in order, from the first picture on.
	Play(now mesh.Time, p Play)
	// Status is called on each change, which may leave the state as it was. A new peer is [status.Starting].
	Status(now mesh.Time, r status.Reason)
}

// Play is a segment that has fallen due.
type Play struct {
	Seq    uint32
	Layers int // 0 for a skip
	// Segment is whole up to Layers. Its blocks may be kept, but the slice that
	// holds them is only lent. In a skip it may be empty.
	Segment stream.Segment
}

// Stats is a summary of a peer.
type Stats struct {
	State             mesh.State
	Reason            status.Reason
	Aim, Layers       int // layers aimed for, and last played
	Parents, Children int
	Upload, Download  float64 // as estimated; Download is 0 if no limit has been met
	Tide, Supply      float64 // what the mesh can play, and send, for each viewer
	Goodput           float64 // the part of Upload that can be video
	Played, Skipped   int     // segments

	// Bytes of blocks received: played, received twice or too late, or of layers
	// left unfinished.
	PlayedBytes, DuplicateBytes, UnfinishedBytes int64
	FromOrigin, FromPeers, ServedBytes           int64
	SentBytes                                    int64 // of every kind, with packet headers
}

// Peer is one viewer.
type Peer struct {
	cfg    Config
	tag    uint64
	rng    *rand.Rand
	player Player
	up     *serving.Uplink
	server *serving.Server
	down   *downlink.Downlink
	choke  choke
	signs  congestion.Signs
	heard  mesh.Time // when a parent or a tracker last was

	joined, nextTick mesh.Time
	ticks            int
	left             bool
	stats            Stats

	intro        *visit.Schedule
	clock        clock.Clock
	timetable    *timetable.Timetable
	parents      parents
	dials        []dial
	reciprocated []mesh.Addr      // neighbours that have been asked to
	dialCredit   float64          // handshakes that it can afford
	allowance    thrift.Allowance // while it shares nothing
	contacts     contacts
	tide         tide.Tide
	quality      quality.Selector
	aim          int       // layers; 0 while queued
	upset        mesh.Time // when the viewer joined, or was last cut off
	lot          float64
	nextFetch    mesh.Time
	window       window
	open         []request
	playout      *playout.Playout
	needs        needs
	gate         *admission.Gate

	// Scratch space, kept to spare the allocator.
	round   Round
	advert  wire.Advert
	request wire.Request
	refusal wire.Refusal
}

// New returns a viewer that has just arrived. It sends nothing until woken.
func New(now mesh.Time, cfg Config, net mesh.Network, player Player, rng *rand.Rand) *Peer {
	if cfg.Verifier == nil {
		cfg.Verifier = cfg.Stream
	}
	if cfg.Scheduler == nil {
		cfg.Scheduler = Greedy{}
	}
	up := serving.NewUplink(now, net, cfg.Meter, max(cfg.Upload, 0))
	server := serving.NewServer(up)
	server.InTurn, server.AdvertPeriod = cfg.Rules.InTurn, cfg.Rules.AdvertPeriod
	p := &Peer{
		cfg: cfg, tag: cfg.Stream.Tag(), rng: rng, player: player,
		up: up, server: server, down: downlink.New(now, cfg.Download),
		joined: now, nextTick: now, dialCredit: freeDials, allowance: thrift.New(now, thrift.Totals{}),
		intro:   visit.New(now, cfg.Trackers, rng),
		parents: parents{wanted: leastParents},
		gate:    admission.New(now, rng), quality: quality.New(rng.Float64()), lot: rng.Float64(), aim: 1, upset: now, nextFetch: now,
	}
	p.timetable = timetable.New(&p.clock)
	p.playout = playout.New(now, &p.clock, p.timetable, buffer{&p.window, server})
	return p
}

// Receive implements [mesh.Machine]. A node that breaks the protocol is shunned.
func (p *Peer) Receive(now mesh.Time, from mesh.Addr, f mesh.Frame) {
	if p.left {
		return
	}
	p.down.CheckTimer(now, p.nextTick)
	p.down.Arrived(now, f)
	if from.IsTracker() {
		p.heard = now
		p.onIntroduction(now, from, f)
	} else if rider, rest := wire.Dismount(f); rider.Len() > 0 && p.dispatch(now, from, rider) != nil || p.dispatch(now, from, rest) != nil {
		p.shun(now, from)
	}
}

func (p *Peer) dispatch(now mesh.Time, from mesh.Addr, f mesh.Frame) error {
	kind := wire.KindOf(f)
	if kind == wire.KindSubscribe || kind == wire.KindInvite || kind == wire.KindAskContacts {
		if err := p.server.Oblige(now, from); err != nil {
			return err
		}
	}
	switch kind {
	case wire.KindAdvert, wire.KindPiece, wire.KindRefusal:
		i := p.parents.index(from)
		if i < 0 {
			break // sent before it heard that we had parted
		}
		p.parents.all[i].heard, p.heard = now, now
		switch kind {
		case wire.KindAdvert:
			return p.onAdvert(now, i, f)
		case wire.KindPiece:
			err := p.onPiece(now, i, f)
			if p.playout.Reason() == status.NoSignal {
				p.play(now) // it may be the first sign of congestion, and only just in time
			}
			return err
		default:
			return p.onRefusal(now, i, f)
		}
	case wire.KindRequest:
		if c := p.server.Child(from); c != nil {
			return p.server.Request(now, c, f)
		}
		p.dismiss(now, from)
	case wire.KindSubscribe:
		return p.onSubscribe(now, from, f)
	case wire.KindInvite:
		return p.onInvite(now, from, f)
	case wire.KindUnsubscribe:
		p.server.Forget(from)
		p.endDial(from)
	case wire.KindDismiss:
		p.forgetParent(from)
	case wire.KindAskContacts:
		if p.related(from) {
			p.sendContacts(now, from)
		}
	case wire.KindNotice:
		if p.parents.index(from) >= 0 {
			return p.onNotice(now, f)
		}
	case wire.KindContacts:
		return p.onContacts(from, f)
	default:
		return wire.ErrMalformed
	}
	p.release(from)
	return nil
}

// NextWake implements [mesh.Machine].
func (p *Peer) NextWake() mesh.Time {
	if p.left {
		return mesh.Never
	}
	return min(p.nextTick, p.nextFetch, p.playout.NextWake(), p.server.NextWake())
}

// Wake implements [mesh.Machine].
func (p *Peer) Wake(now mesh.Time) {
	if p.left {
		return
	}
	if now >= p.playout.NextWake() {
		p.play(now)
	}
	if now >= p.nextTick {
		p.onTick(now)
	}
	if now >= p.nextFetch {
		p.fetch(now)
		p.tellNeeds(now)
		p.nextFetch = now + p.roundTime(now)
	}
	p.server.Serve(now)
}

func (p *Peer) onTick(now mesh.Time) {
	p.down.CheckTimer(now, p.nextTick)
	p.nextTick = now + tick
	p.relieve(now)
	if p.ticks%upkeepTicks == 0 {
		p.up.Review(now)
		p.saveForDials(now)
		p.reviewNeighbours(now)
		p.visitTracker(now)
		p.moveTide(now)
		p.server.SetReport(p.report())
		p.play(now)
	}
	p.findParents(now)
	p.server.Advertise(now)
	p.ticks++
}

// Leave says goodbye to every neighbour. The peer does nothing afterwards.
func (p *Peer) Leave(now mesh.Time) {
	p.dismissAll(now)
	for i := range p.parents.each() {
		p.unsubscribe(now, p.parents.all[i].addr)
	}
	for _, d := range p.dials {
		p.up.Hangup(d.addr)
	}
	p.left = true
}

// SetUpload replaces [Config.Upload].
func (p *Peer) SetUpload(now mesh.Time, limit float64) {
	if p.cfg.Upload >= 0 {
		p.allowance = thrift.New(now, p.totals())
	}
	p.cfg.Upload = limit
	p.up.SetLimit(max(limit, 0))
	if limit < 0 {
		p.dismissAll(now)
	}
}

// upload is what the peer offers the mesh.
func (p *Peer) upload() float64 {
	if p.cfg.Upload < 0 {
		return 0
	}
	return p.up.Rate()
}

func (p *Peer) goodput() float64 {
	if p.cfg.Upload < 0 {
		return 0
	}
	return p.up.Goodput()
}

// Stats returns a summary.
func (p *Peer) Stats() Stats {
	s := p.stats
	s.State, s.Reason = p.playout.Reason().State(), p.playout.Reason()
	s.Layers, s.Played, s.Skipped = p.playout.Layers(), p.playout.Played(), p.playout.Skipped()
	s.Aim, s.Tide, s.Supply, s.ServedBytes = p.aim, p.tide.Belief().Level(), p.supply(), p.server.Served()
	s.Parents, s.Children = p.parents.count(), len(p.server.Children())
	s.Goodput = p.goodput()
	s.SentBytes = p.up.Sent()
	s.Upload, s.Download = p.upload(), p.down.Rate()
	return s
}
