package ledger

import (
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"layermesh/internal/core/mesh"
)

// Heartbeats pass over a line that is too slow for the video, so raft sees nothing wrong with it. But segments go one at a time,
// and a member that takes longer than a segment to send one cannot keep up. It gets out of the way: a leader lets the others
// elect another, and any member tells the encoder to try another. See journal/bad-lines-and-stale-answers.md.

const (
	// leastCrossing is the least time that a segment is given to reach another member, however short it is. Word of that comes only by beacon.
	leastCrossing = 500 * time.Millisecond
	// A leader stands aside until there is another, or for asideFor. That is time for its queued heartbeats to arrive, and for two elections.
	asideFor = 3 * time.Second
	// It does so only once in asideEvery. If every line is that slow, elections only make things worse.
	asideEvery = 30 * time.Second
	// A segment that is forwarded must cross twice, so it is given half as long. But an encoder
	// may know no other member, and would then send each segment twice. So that is done only once in hasteEvery.
	hasteEvery = 5 * time.Second
)

var errSlowLine = fmt.Errorf("%w: this member's line to the others is too slow for the stream; ask another member", ErrBusy)

// line is what a member knows of its own to the others.
type line struct {
	appended              mesh.Time // when the log last grew
	asideUntil, nextAside mesh.Time
}

// crossing returns how long a segment may take to reach another member.
func (t timing) crossing() time.Duration { return max(t.Segment, leastCrossing) }

// lags reports whether this leader's newest entry is overdue at a majority, and the others could go on without it.
// It goes by what they have received, and not by what they have saved, since a new leader would not mend their disks.
func (c *line) lags(now mesh.Time, m *member) bool {
	members, have := m.book.now.Members, 1
	if m.idle() || now <= c.appended+m.wants.crossing() || m.peers.running(now, members) < majority(members) {
		return false
	}
	for _, address := range members {
		if p := m.peers[address]; p != nil && p.Log.compare(m.book.position()) >= 0 {
			have++
		}
	}
	return have < majority(members)
}

// standsAside reports whether this member is to send no heartbeats, and not to stand for election.
func (c *line) standsAside(now mesh.Time) bool { return now < c.asideUntil }

// watch has a leader stand aside if its line is too slow. To save the wait for an election, it tells the member
// that hears it best to stand at once. Raft's own handing over would first wait for that member to have the whole log.
func (c *line) watch(now mesh.Time, m *member) {
	if now < c.nextAside || !c.lags(now, m) {
		return
	}
	c.asideUntil, c.nextAside = now+asideFor, now+asideEvery
	var heir *peer
	for _, address := range m.book.now.Members {
		if p := m.peers[address]; m.peers.running(now, []string{address}) > 0 && (heir == nil || p.Echo.Sent > heir.Echo.Sent) {
			heir = p
		}
	}
	m.send(&pb.Message{Type: pb.MsgTimeoutNow.Enum(), From: new(m.raft.id), To: new(heir.id), Term: new(m.book.Term)})
}

// stuck reports whether a handover that was made at this member would fare better at another.
// A leader's beacons list the requests that it holds, as it may a standby's for a while, so any other has not got through.
func (l *Ledger) stuck(now mesh.Time, r *request) bool {
	m := &l.member
	if !r.local || r.Handover == nil {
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
		return m.raft != nil && m.raft.standsAside(now)
	} else if now >= l.nextHaste {
		l.nextHaste = now + hasteEvery
	}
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
