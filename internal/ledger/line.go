package ledger

import (
	"fmt"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
)

// Heartbeats pass over a line that is too slow for the video, so raft sees nothing wrong with it. But segments go one at a time,
// and a member that takes longer than a segment to send one cannot keep up. Any such member tells the encoder to try another.
// If it leads, the others stop listening to it and elect another. They decide that among themselves, since its own word would
// have to cross the line that is at fault. See journal/bad-lines-and-stale-answers.md.

const (
	// leastCrossing is the least time that a segment is given to reach another member, however short it is. Word of that comes only by beacon.
	leastCrossing = 500 * time.Millisecond
	// blameFor is how long a follower holds a lapse against its leader. A lossy line fails each follower at a different moment.
	blameFor = 5 * time.Second
	// A leader is shunned until there is another, or for shunFor. That is time for two elections.
	shunFor = 1500 * time.Millisecond
	// Each is shunned only once in shunEvery. If every line is that slow, elections only make things worse.
	shunEvery = 30 * time.Second
	// A segment that is forwarded must cross twice, so it is given half as long. But an encoder
	// may know no other member, and would then send each segment twice. So that is done only once in hasteEvery.
	hasteEvery = 5 * time.Second
)

var errSlowLine = fmt.Errorf("%w: this member's line to the others is too slow for the stream; ask another member", ErrBusy)

// grievance is what a follower's beacons say of its leader's line. Blame alone replaces nobody,
// since a long path loses a packet now and then. Nor does waiting alone, since a slow line may still keep up.
type grievance struct {
	Blames uint64 `json:",omitzero"` // the leader's ID, if it has lately fallen silent, or taken longer than a segment to send one
	Waits  bool   `json:",omitzero"` // it has just held up a segment or a read for leastCrossing
}

// line is what a follower knows of the one from its leader. It begins afresh with each leader.
type line struct {
	to                                *peer     // that leader, or nil
	term                              uint64    // in which it leads
	fed                               mesh.Time // when the log last grew, or was as long as the leader's
	blameUntil, waitsUntil, shunUntil mesh.Time
	said                              grievance
}

// crossing returns how long a segment may take to reach another member.
func (t timing) crossing() time.Duration { return max(t.Segment, leastCrossing) }

func (c *line) grievance(now mesh.Time) grievance {
	if now >= c.blameUntil {
		return grievance{}
	}
	return grievance{c.to.id, now < c.waitsUntil}
}

// shuns reports whether raft is not to hear a message.
func (c *line) shuns(now mesh.Time, from *peer, term uint64) bool {
	return from == c.to && term == c.term && now < c.shunUntil
}

// watchLeader has a follower judge its leader's line, and shun it once a majority would.
func (m *member) watchLeader(now mesh.Time) {
	c := m.raft
	if c == nil || c.to == nil {
		return
	}
	c.judge(now, m)
	if c.said.Blames == 0 || c.term != m.book.Term || now < c.to.spared || m.diskFault(now) != nil {
		return
	}
	if n, waits := m.accusers(now, c.to.id, c.to.roundTrip+beaconEvery); n+1 >= majority(m.book.now.Members) && (waits || c.said.Waits) {
		c.shunUntil, c.to.spared = now+shunFor, now+shunEvery
		c.forget, c.stand = now, now+m.stagger()
	}
}

// judge brings the grievance up to date. It goes by what has been received, and not by what has been saved, since a new leader would not mend the disks.
func (c *line) judge(now mesh.Time, m *member) {
	var overdue time.Duration
	if c.to.Leads && c.to.Log.compare(m.book.position()) > 0 {
		overdue = now - c.fed
	} else {
		c.fed = max(c.fed, now-c.to.roundTrip) // its beacons may wait behind the video
	}
	if overdue > m.wants.crossing() {
		c.blameUntil = now + blameFor
	}
	if overdue > leastCrossing && c.to.Log.Applied <= m.book.last() || m.reads.unansweredSince(now-leastCrossing) {
		c.waitsUntil = now + leastCrossing
	}
	if own := c.grievance(now); own != c.said {
		c.said, m.nextBeacon = own, now
	}
}

// accusers returns how many others blame a member and could elect another, and whether any of them is waiting.
// One whose round trip is over a limit does not count, since its own line may be at fault.
func (m *member) accusers(now mesh.Time, id uint64, roundTrip time.Duration) (n int, waits bool) {
	for _, address := range m.book.now.Members {
		if p := m.peers[address]; m.peers.inTouch(now, address) && p.Running && !p.Failing && p.Blames == id && p.roundTrip <= roundTrip {
			n, waits = n+1, waits || p.Waits
		}
	}
	return n, waits
}

// ousted reports whether the others are electing a leader in this member's place. If they cannot, it must soon stand again.
func (m *member) ousted(now mesh.Time) bool {
	if m.leads() || now >= m.raft.ledSince+shunFor {
		return false
	}
	n, _ := m.accusers(now, m.raft.id, mesh.Never)
	return n >= majority(m.book.now.Members)
}

// stuck reports whether a handover that was made at this member would fare better at another.
// A leader's beacons list the requests that it holds, as it may a standby's for a while, so any other has not got through.
func (l *Ledger) stuck(now mesh.Time, r *request) bool {
	m := &l.member
	if !r.local || r.Handover == nil || m.raft == nil {
		return false
	}
	for _, p := range m.peers {
		if slices.Contains(p.Holds, r.ID) {
			r.traced = max(r.traced, p.came)
		}
	}
	patience := m.wants.crossing()
	if now >= l.nextHaste {
		patience = max(patience/2, leastCrossing)
	}
	if r.sentIn == 0 || r.sentIn != m.book.Term || now <= r.traced+patience {
		return m.ousted(now)
	} else if now >= l.nextHaste {
		l.nextHaste = now + hasteEvery
	}
	m.raft.waitsUntil = now + leastCrossing
	return true
}

// held returns the IDs of the requests that other members have forwarded to this one.
func (l *Ledger) held() (ids []uint64) {
	for _, r := range l.requests {
		if !r.local {
			ids = append(ids, r.ID)
		}
	}
	return ids
}
