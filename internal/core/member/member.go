// Package member is one origin's part in the mesh, whether it is alone or in a group: a seeder, its
// tracker, and the news that the lone trackers need.
//
// Every member is [mesh.Origin] to children of its own. A viewer is the child of at most one.
package member

import (
	"crypto/ed25519"
	"math/rand/v2"
	"slices"
	"time"

	"layermesh/internal/core/ladder"
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/seeder"
	"layermesh/internal/core/servers"
	"layermesh/internal/core/serving"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/tracker"
	"layermesh/internal/core/wire"
)

// briefEvery is how often a lone tracker is told of the panel, and asked whether it has seen a further segment.
const briefEvery = time.Second

// Config is that of the two machines. [New] gives them their bulletins.
type Config struct {
	Seeder  seeder.Config
	Tracker tracker.Config
	Ladder  ladder.Config
}

// Member is the [mesh.Machine] at [mesh.Origin]. Its driver runs Tracker beside it, and calls
// Connected and Closed with the address of each lone tracker, as its socket opens and ends.
type Member struct {
	Seeder  *seeder.Seeder
	Tracker *tracker.Tracker
	Ladder  *ladder.Controller
	// Lent, if over 1, is how many times its seeder's upload the member could have by asking. It has lent the rest to other channels.
	Lent float64

	stream    stream.Identity
	net       mesh.Network
	bulletins *serving.Bulletins
	lone      []mesh.Addr
	newest    *stream.Manifest
	notice    *wire.Notice
	nextBrief mesh.Time
	nextTold  mesh.Time // when the other members next hear of a vacancy
	share     func(message []byte)
	bought    float64 // the upper layers that each viewer may take from the CDN, in bytes a second

	listed, believed []ed25519.PublicKey // of relays
}

// New returns a member that is serving, and has announced nothing. If nobody can reach its tracker, that needs no network.
func New(now mesh.Time, cfg Config, net, trackerNet mesh.Network, rng *rand.Rand) *Member {
	m := &Member{stream: cfg.Seeder.Stream, net: net, bulletins: new(serving.Bulletins), nextBrief: now, share: cfg.Tracker.Share}
	cfg.Seeder.Bulletins, cfg.Tracker.Bulletins = m.bulletins, m.bulletins
	cfg.Tracker.Steers = cfg.Ladder.MostKbps > 0
	m.Seeder, m.Tracker = seeder.NewSeeder(now, cfg.Seeder, net, rng), tracker.New(now, cfg.Tracker, trackerNet, rng)
	m.Ladder = ladder.New(now, cfg.Ladder)
	return m
}

// SetServing says whether this origin can be relied on for new segments. One that cannot takes no
// children, soon lets go of those that it has, and tells the lone trackers nothing. They still show it manifests.
func (m *Member) SetServing(now mesh.Time, serving bool) {
	if was := !m.Seeder.Withdrawn; was != serving {
		m.Seeder.Withdrawn, m.Tracker.Withdrawn = !serving, !serving
		for _, to := range m.lone {
			m.greet(now, to)
		}
	}
}

// Announce starts to seed a segment that the ledger has committed.
func (m *Member) Announce(now mesh.Time, seg stream.Segment) {
	m.Seeder.Announce(now, seg)
	m.Seeder.SetAudience(m.Tracker.Census(now).Audience)
	if m.newest == nil || seg.Seq >= m.newest.Seq {
		m.newest = seg.Manifest
		m.Tracker.Announce(seg.Mark(), seg.Jumped())
		m.tell(m.manifest(), m.lone...)
		m.steer(now)
	}
}

// steer has the ladder's controller look at the audience.
func (m *Member) steer(now mesh.Time) {
	if !m.Ladder.Due(now) {
		return
	}
	m.Ladder.Review(now, ladder.Situation{
		Made: ladder.LayoutOf(m.newest).Rates(), Segment: m.newest.Format.Segment, Voices: m.Tracker.Voices(now),
		Children: m.Seeder.Stats().Children, Upload: m.Reach(), Bought: m.bought,
	})
}

// Reach returns the upload that the ladder may count on. What the seeder holds is no guide, since a smaller ladder asks for less.
func (m *Member) Reach() float64 { return m.Seeder.Stats().Upload * max(m.Lent, 1) }

// Notify spreads a notice of a pause.
func (m *Member) Notify(now mesh.Time, n stream.Notice) {
	m.notice = (*wire.Notice)(&n)
	m.Seeder.Notify(now, n)
	m.Tracker.Notify(n)
	m.tell(frameOf(m.notice), m.lone...)
}

// Post spreads a bulletin, unless it has had a later one on that topic.
func (m *Member) Post(_ mesh.Time, b stream.Bulletin) {
	if news, _ := m.bulletins.Post(m.stream, b); news { // the ledger's own is never forged
		m.tell(frameOf((*wire.Bulletin)(&b)), m.lone...)
		if b.Topic == stream.Allowance {
			m.bought = servers.DecodeAllowance(b.Body).Upper
		}
		if list, err := servers.Decode(b.Body); b.Topic == stream.Servers && err == nil {
			m.Tracker.Follow(list)
			m.listed = nil
			for _, s := range list.Servers {
				if s.Role == servers.Relay {
					m.listed = append(m.listed, s.Key)
				}
			}
			m.Vouch(m.believed)
		}
	}
}

// Vouch gives the keys of the relays that the origin knows of, beside those in the signed list of servers.
func (m *Member) Vouch(keys []ed25519.PublicKey) {
	m.believed = keys
	m.Seeder.Vouch(slices.Concat(m.listed, keys))
}

// Shared takes what another member's [tracker.Config.Share] has sent.
func (m *Member) Shared(now mesh.Time, msg []byte) {
	var vacancy wire.Vacancy
	if f := (mesh.Frame{Head: msg}); vacancy.Decode(f) == nil {
		m.Seeder.HearVacancy(now, vacancy.Share)
	} else {
		m.Tracker.Tally(now, f, true)
	}
}

// tellVacancy tells the other members, if this one has room for a child, or no viewer has reached it.
func (m *Member) tellVacancy(now mesh.Time) {
	if m.share == nil || now < m.nextTold {
		return
	}
	m.nextTold = now + seeder.VacancyEvery
	if share, tell := m.Seeder.Vacancy(now); tell {
		m.share((&wire.Vacancy{Share: share}).Append(nil))
	}
}

func frameOf(m interface{ Append([]byte) []byte }) mesh.Frame { return mesh.Frame{Head: m.Append(nil)} }

func (m *Member) manifest() mesh.Frame {
	return mesh.Frame{Head: (&wire.Piece{Ref: wire.Ref{Seq: m.newest.Seq}}).Append(nil), Body: m.newest.Raw}
}

func (m *Member) tell(f mesh.Frame, trackers ...mesh.Addr) {
	for _, to := range trackers {
		if !m.Seeder.Withdrawn {
			m.net.Send(to, f)
		}
	}
}

// greet tells a lone tracker all that it may have missed.
func (m *Member) greet(now mesh.Time, to mesh.Addr) {
	m.brief(now, to)
	if m.newest != nil {
		m.tell(m.manifest(), to)
	}
	if m.notice != nil {
		m.tell(frameOf(m.notice), to)
	}
	for b := range m.bulletins.For(0) {
		m.tell(frameOf(b), to)
	}
}

func (m *Member) brief(now mesh.Time, to mesh.Addr) {
	panel, ask := m.Tracker.Panel(now), wire.Subscribe{}
	if m.tell(frameOf(&panel), to); m.newest != nil {
		ask.Beyond = m.newest.Seq + 1
	}
	m.net.Send(to, frameOf(&ask))
}

// Receive implements [mesh.Machine].
func (m *Member) Receive(now mesh.Time, from mesh.Addr, f mesh.Frame) {
	if from.IsTracker() && wire.KindOf(f) == wire.KindTally {
		m.Tracker.Tally(now, f, false)
	} else {
		m.Seeder.Receive(now, from, f)
	}
}

// Connected implements [mesh.Machine].
func (m *Member) Connected(now mesh.Time, to mesh.Addr) {
	if !to.IsTracker() {
		return
	}
	if !slices.Contains(m.lone, to) {
		m.lone = append(m.lone, to)
	}
	m.greet(now, to)
}

// Closed implements [mesh.Machine].
func (m *Member) Closed(now mesh.Time, addr mesh.Addr) {
	m.lone = slices.DeleteFunc(m.lone, func(a mesh.Addr) bool { return a == addr })
	m.Seeder.Closed(now, addr)
}

// Wake implements [mesh.Machine].
func (m *Member) Wake(now mesh.Time) {
	m.Seeder.Wake(now)
	m.Tracker.Wake(now) // in case it has no network, and so no driver
	m.tellVacancy(now)
	if now >= m.nextBrief {
		m.nextBrief = now + briefEvery
		for _, to := range m.lone {
			m.brief(now, to)
		}
	}
}

// NextWake implements [mesh.Machine]. The seeder wakes often enough for all.
func (m *Member) NextWake() mesh.Time { return m.Seeder.NextWake() }
