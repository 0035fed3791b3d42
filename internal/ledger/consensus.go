package ledger

import (
	"encoding/binary"
	"io"
	"log"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"layermesh/internal/core/mesh"
)

// Raft draws its election timeouts from a global source, which would keep a simulation from
// repeating. So only a leader is ticked, for its heartbeats, and elections are timed here.
const (
	heartbeatEvery = 50 * time.Millisecond
	// leaderSilence is how long a follower stands by a silent leader, and votes for nobody else.
	leaderSilence = 250 * time.Millisecond
	// It stands itself after a time from electionLeast to electionLeast plus electionSpread. Both double
	// with each term that has had no leader, up to electionDoublings times, so slow disks and long paths get one too.
	electionLeast     = 300 * time.Millisecond
	electionSpread    = 150 * time.Millisecond
	electionDoublings = 4
	// quorumTicks is after how many heartbeats a leader that no majority has answered steps down.
	quorumTicks = 20

	mostInFlight   = 16
	largestAppend  = 1 << 20 // unless it is one entry
	raftHeaderSize = 4 + 8 + 8 + 8
)

// quiet drops raft's log, in which there is nothing for an operator. Its panics still panic.
var quiet = &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}

// consensus is raft, and its timers.
type consensus struct {
	*raft.RawNode
	id, leader uint64
	leads      bool
	ledSince   mesh.Time // when it last took the lead, or lost it
	ledTerm    uint64    // the last that is known to have had a leader

	tick, forget, stand mesh.Time
	line
}

func (c *consensus) nextWake() mesh.Time {
	if c.leads {
		return c.tick
	}
	return min(c.forget, c.stand)
}

// run starts raft, on a book that has caught up and is on the disk.
func (m *member) run(now mesh.Time) {
	id := raftID(m.self)
	node, err := raft.NewRawNode(&raft.Config{
		ID: id, Storage: storage{m.book}, Applied: m.book.at, Logger: quiet, HeartbeatTick: 1, ElectionTick: quorumTicks,
		MaxSizePerMsg: largestAppend, MaxInflightMsgs: mostInFlight, AsyncStorageWrites: true,
		CheckQuorum: true, PreVote: true, StepDownOnRemoval: true, DisableProposalForwarding: true,
	})
	if err != nil {
		panic(err) // the settings are constants
	}
	m.catching, m.parted, m.nextBeacon = catchUp{}, farewell{}, now
	m.raft = &consensus{RawNode: node, id: id, ledTerm: m.book.Term, forget: mesh.Never, stand: now + m.stagger()}
	if m.alone() {
		m.raft.stand = now
		m.keepTime(now)
	}
}

// stagger returns this member's part of electionSpread. Members stand in the order of their list, since times drawn
// at random split about one vote in nine. A little chance remains, for those whose lists differ.
func (m *member) stagger() time.Duration {
	members := m.book.now.Members
	slot := electionSpread / time.Duration(max(len(members), 1))
	return slot*time.Duration(max(slices.Index(members, m.self), 0)) + time.Duration(m.rng.Int64N(int64(slot/5)))
}

// putOffElection starts the wait for one again.
func (m *member) putOffElection(now mesh.Time) {
	wait := electionLeast + m.stagger()
	m.raft.stand = now + wait<<min(max(m.book.Term-m.raft.ledTerm, 1)-1, electionDoublings)
}

func (m *member) keepTime(now mesh.Time) {
	c := m.raft
	if c.leads {
		if now >= c.tick {
			c.tick = now + heartbeatEvery
			c.Tick()
			if own, _ := m.pace(now); m.resigned || m.saveError != nil {
				m.handOver(now)
			} else if own > min(slowSave, m.wants.Segment) {
				m.handOverWithin(now, own*2/3) // by a margin, or the lead would go round disks that are slow alike
			}
		}
		return
	}
	if now >= c.forget {
		if now < c.forget+heartbeatEvery { // or this member has stood still itself
			c.blameUntil = now + blameFor
		}
		c.forget, _ = mesh.Never, c.ForgetLeader()
	}
	if now >= c.stand {
		if m.putOffElection(now); !m.resigned && !m.hung(now) && !m.ousted(now) {
			_ = c.Campaign() // it is tried again
		}
	}
}

// handOver passes the lead to the member with the quickest disk, of those that have saved the whole log.
func (m *member) handOver(now mesh.Time) { m.handOverWithin(now, mesh.Never) }

// handOverWithin does so only if that member's saves take less than a time.
func (m *member) handOverWithin(now mesh.Time, pace time.Duration) {
	var heir uint64
	m.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if address, _ := m.address(id); p.Match == m.book.last() && m.peers.running(now, []string{address}) > 0 && m.peers[address].Pace <= pace {
			heir, pace = id, m.peers[address].Pace
		}
	})
	if heir != 0 && m.raft.BasicStatus().LeadTransferee == 0 {
		m.raft.TransferLeader(heir)
	}
}

// propose adds an entry to the log, and reports whether raft took it.
func (m *member) propose(e *entry, layers ...[]byte) bool {
	if change := e.confChange(); change != nil {
		return m.raft.ProposeConfChange(change) == nil
	}
	return m.raft.Propose(pack(nil, e, layers...)) == nil
}

// send puts before a message of raft's the epoch, the sender's token, the receiver's as the sender knows it, and its [flow]'s number.
func (m *member) send(msg *pb.Message) {
	to, known := m.address(msg.GetTo())
	if !known || m.parting.Number != 0 {
		return // it has yet to send a beacon, or this member has said its last
	}
	lane, number, wanted := m.peers[to].flow.number(m.raft, msg)
	if !wanted {
		return
	}
	be := binary.BigEndian
	data := be.AppendUint64(be.AppendUint64(be.AppendUint32([]byte{kindRaft}, m.book.now.Epoch), m.token), m.peers[to].token)
	data, _ = proto.MarshalOptions{}.MarshalAppend(be.AppendUint64(data, number), msg) // it cannot fail
	m.host.Send(to, lane, data)
}

// step takes a message of raft's from another member.
func (m *member) step(now mesh.Time, from *peer, data []byte) {
	be, msg := binary.BigEndian, &pb.Message{}
	if m.raft == nil || from.Log.Lineage != m.book.now.Lineage || len(data) < raftHeaderSize || be.Uint32(data) != m.book.now.Epoch || proto.Unmarshal(data[raftHeaderSize:], msg) != nil || !sound(msg, from.id) {
		return
	}
	switch kind := msg.GetType(); {
	case m.ignores(now, from, msg):
		return
	case kind == pb.MsgPreVoteResp:
		from.token = be.Uint64(data[4:])
	case kind == pb.MsgVote && be.Uint64(data[12:]) != m.token:
		return
	case kind == pb.MsgHeartbeat && msg.GetTerm() >= m.book.Term && msg.GetCommit() > m.book.last():
		m.begin(now) // it acknowledged entries that it does not have, as if its machine had been put back, memory and all
		return
	}
	from.flow.take(msg, be.Uint64(data[20:]))
	_ = m.raft.Step(msg) // it refuses answers from those who are no longer members
	m.follow(now, from, msg.GetTerm())
}

// ignores reports whether a message is not to be answered now. A read is asked for again.
func (m *member) ignores(now mesh.Time, from *peer, msg *pb.Message) bool {
	return m.raft.shuns(now, from, msg.GetTerm()) || msg.GetType() == pb.MsgReadIndex && m.book.hasUndecidedOrder()
}

// follow notes that the leader has been heard from, if a message of this term was its.
func (m *member) follow(now mesh.Time, from *peer, term uint64) {
	c := m.raft
	if status := c.BasicStatus(); status.Lead != from.id || status.GetTerm() != term {
		return
	} else if c.term != term {
		c.line = line{to: from, term: term, fed: now}
	}
	c.forget, c.stand, c.ledTerm = now+leaderSilence, now+electionLeast+m.stagger(), term
}

// sound reports whether a message is one that a member sends, and whether what it carries can be read.
func sound(msg *pb.Message, from uint64) bool {
	if msg.GetFrom() != from || raft.IsLocalMsg(msg.GetType()) || msg.GetType() == pb.MsgProp {
		return false
	}
	if msg.GetType() == pb.MsgSnap {
		var s state
		_, err := unpack(msg.GetSnapshot().GetData(), &s)
		return err == nil && s.valid()
	}
	return msg.GetType() != pb.MsgApp || !slices.ContainsFunc(msg.GetEntries(), func(raw *pb.Entry) bool {
		p, _, err := readPage(raw)
		return err != nil || !p.Entry.valid()
	})
}

// drain does what raft has ready, and reports whether there was anything.
func (m *member) drain(now mesh.Time) bool {
	c := m.raft
	if !c.HasReady() {
		return false
	}
	ready := c.Ready()
	if soft := ready.SoftState; soft != nil {
		if leads := soft.RaftState == raft.StateLeader; leads != c.leads {
			c.leads, c.ledSince, c.ledTerm, c.tick, m.nextBeacon = leads, now, c.BasicStatus().GetTerm(), now, now
			c.stand, c.line = now+electionLeast, line{}
		}
		c.leader = soft.Lead
	}
	for _, answer := range ready.ReadStates {
		m.reads.learn(answer, m.boot)
	}
	for _, msg := range ready.Messages {
		switch msg.GetTo() {
		case raft.LocalAppendThread:
			m.store(now, ready, msg.GetResponses())
		case raft.LocalApplyThread:
			m.apply(now, msg.GetEntries())
			m.deliver(msg.GetResponses())
		default:
			if m.send(msg); msg.GetType() == pb.MsgSnap {
				c.ReportSnapshot(msg.GetTo(), raft.SnapshotFinish) // if it is lost, the next append fails and it is sent again
			}
		}
	}
	if !slices.Contains(m.book.now.Members, m.self) {
		m.begin(now)
		m.catching.outside = true
	}
	return true
}

// store writes to the book at once, and holds back raft's responses until that is on the disk.
func (m *member) store(now mesh.Time, ready raft.Ready, responses []*pb.Message) {
	b := m.book
	if snap := ready.Snapshot; !raft.IsEmptySnap(snap) {
		var s state
		_, _ = unpack(snap.GetData(), &s) // it was checked on its way in
		b.restart(s.converted(), snap.GetMetadata().GetIndex(), snap.GetMetadata().GetTerm())
		m.dirty = true
	}
	if b.write(ready.Entries); len(ready.Entries) > 0 {
		m.raft.fed = now
	}
	if !raft.IsEmptySnap(ready.Snapshot) || slices.ContainsFunc(ready.Entries, func(e *pb.Entry) bool { return e.GetType() == pb.EntryConfChange }) {
		m.stopped = farewell{}
		for _, p := range m.peers {
			p.farewell = 0 // in another group, its witnesses may not meet every majority
		}
	}
	if hard := ready.HardState; !raft.IsEmptyHardState(hard) {
		voted := hard.GetTerm() != b.Term || hard.GetVote() != b.Vote
		b.Term, b.Vote, b.Commit = hard.GetTerm(), hard.GetVote(), hard.GetCommit()
		if voted && m.raft.leader == 0 {
			m.putOffElection(now)
		}
	}
	m.dirty = m.dirty || ready.MustSync
	m.afterSaving(func(mesh.Time) { m.deliver(responses) })
}

func (m *member) deliver(responses []*pb.Message) {
	for _, msg := range responses {
		if msg.GetTo() == m.raft.id {
			_ = m.raft.Step(msg) // it refuses only what is out of date
		} else {
			m.send(msg)
		}
	}
}

func (m *member) apply(now mesh.Time, entries []*pb.Entry) {
	for _, raw := range entries {
		if raw.GetIndex() <= m.book.at {
			continue // a snapshot has overtaken it
		}
		e := m.book.advance()
		if change := e.confChange(); change != nil {
			m.raft.ApplyConfChange(change)
			m.dirty = true // so that after a power cut, nobody waits for a member that has been removed
		}
		if e != nil {
			m.applied(now, e)
		}
	}
	m.book.compact()
}
