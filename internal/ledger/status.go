package ledger

import (
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/network/programme"
)

// Status is how a member is faring. Its times are on the broadcast's clock, and its slices must not be changed.
type Status struct {
	// Problem is why this member is not signing, or nil. It is or wraps one of [ErrRival],
	// [ErrDisk], [ErrOutdated], [ErrFormat], [ErrOutside], [ErrCatchingUp], [ErrNoMajority], [ErrLost] and [ErrDoubt].
	Problem error
	// Serving says that the member has caught up, and has no reason to think that the broadcast is elsewhere.
	// One that is not serving must take no viewers from one that is.
	Serving bool
	// Lost says that the log has no trace of the broadcast, whatever else is wrong.
	Lost bool
	// Doubts counts the times that the log has been found to be blank, a copy or old. What it says of earlier orders may be out of date.
	Doubts uint32
	// Damage lists what the disk was found to have damaged, at the start.
	Damage error

	// Time is the broadcast's, and Clock is the name to give with it. Until Timed, it may yet be moved far, either way.
	Time  mesh.Time
	Clock uint32
	Timed bool

	Format stream.Format // with no ladder while the broadcast has none
	Ladder []int         // that of the last segment
	Last   stream.Mark   // the furthest place that the broadcast is known to have reached
	Fed    mesh.Time     // when the last new segment was taken, or 0
	Paused bool          // a notice has been signed since
	Jumped uint32        // the first number after the last jump, or 0
	Reused uint32        // one that has been found, since the start, to have been signed twice, or 0

	Programme programme.Programme // the whole of it, past matches too

	Turn  string // the feed that the last new segment came from
	Feeds []Feed // those that have lately called on the leader, most recent last

	Leads   bool     // this member does
	Fuller  string   // a machine that is in touch, member or not, and has more of the log
	Members []Member // in order of address, this one included
}

// Feed is one run of one encoder.
type Feed struct {
	Name  string
	Heard mesh.Time
	first int64 // the index that was heard first
}

// Member is what one member knows of another, or of itself.
type Member struct {
	Address   string
	InTouch   bool
	Running   bool  // it has caught up, and votes
	Unfit     error // why it is of no use to the group although it is in touch, or nil
	Leads     bool
	Earlier   bool          // it is not known to run release 0.6 or later
	Behind    uint64        // entries that this member has, and that one has not applied
	RoundTrip time.Duration // or 0
}

// Status returns how the member is faring. It is cheap, and changes nothing.
func (l *Ledger) Status(now mesh.Time) Status {
	m := &l.member
	s := &m.book.now
	st := Status{
		Problem: l.problem(now), Serving: m.raft != nil && !m.behind(now) && !s.unclaimed() && !l.rival, Lost: s.lost(), Doubts: s.Doubts, Damage: l.damage,
		Time: m.clock.time(now), Clock: m.clock.name(), Timed: m.clock.set,
		Format: s.format(m.clock.time(now), l.cfg.Format), Ladder: s.Format.Ladder, Last: s.Last, Fed: s.Turn.Taken, Paused: s.Paused != 0, Jumped: s.Jumped, Reused: l.reused,
		Programme: s.Programme, Turn: s.Turn.Feed, Feeds: l.feeds, Leads: m.leads(), Fuller: m.peers.fuller(now, m.book.position()),
	}
	leader, led := m.leader()
	if p := m.peers[leader]; led && p != nil {
		st.Feeds = p.Feeds
	}
	members := s.Members
	if len(members) == 0 {
		members = m.seeds
	} else if m.raft == nil && m.alone() && !m.catching.saving && !m.catching.outside {
		members = slices.Compact(slices.Sorted(slices.Values(append(m.listed(), m.book.tip().Members...)))) // all whom it waits for
	}
	for _, address := range members {
		one := Member{Address: address, InTouch: true, Running: m.raft != nil, Unfit: m.unfit(now, address), Leads: led && address == leader}
		if address != m.self {
			one.InTouch = m.peers.inTouch(now, address)
			one.Running = one.InTouch && m.peers[address].Running
			one.Earlier = !m.peers.isUpgraded(now, address)
		}
		if p := m.peers[address]; p != nil {
			one.Behind, one.RoundTrip = m.book.at-min(p.Log.Applied, m.book.at), p.roundTrip
		}
		st.Members = append(st.Members, one)
	}
	return st
}

func (l *Ledger) problem(now mesh.Time) error {
	m := &l.member
	s := &m.book.now
	switch {
	case l.rival:
		return ErrRival
	case m.diskFault(now) != nil:
		return m.diskFault(now)
	case m.outdated(now):
		return ErrOutdated
	case m.catching.misfit != nil:
		return m.catching.misfit
	case m.raft == nil && m.catching.outside:
		return ErrOutside
	case m.raft == nil:
		return ErrCatchingUp
	case m.able(now, s.Members) < majority(s.Members):
		return ErrNoMajority
	case m.behind(now):
		return errBehind
	case s.lost():
		return ErrLost
	case s.unclaimed(), s.Programme.Held && s.Doubt:
		return ErrDoubt
	}
	return nil
}

// Now returns the broadcast's time and its clock's name, as in [Status].
func (l *Ledger) Now(now mesh.Time) (mesh.Time, uint32) {
	m := &l.member
	return m.clock.time(now), m.clock.name()
}

// Members returns the group's addresses.
func (h History) Members() []string { return h.now.Members }
