package ledger

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"layermesh/internal/core/mesh"
)

// Having just heard from the others proves nothing: a member that wakes from a freeze reads what they said long ago.
// Nor does a lease, since a frozen machine's clock may stop too. So a read uses raft's ReadIndex: the leader has a majority
// confirm its lead, and says how far the log is committed. See journal/fresh-reads.md.

const (
	// LongestRead is how long a read may go unanswered. It allows for an election.
	LongestRead = 2 * time.Second
	// askAgain is how long an inquiry is given before another is made, since raft drops those that find no leader.
	askAgain = 100 * time.Millisecond
	// hopelessAfter is how long an obstacle must last before reads are refused at once. A busy machine seems out of touch for a moment.
	hopelessAfter = time.Second
)

var errUnconfirmed = fmt.Errorf("%w, who have not confirmed that it is up to date", ErrCatchingUp)

// read is a call of [Ledger.Confirm] that has not been answered.
type read struct {
	inquiry uint64 // the first that was made after it began
	index   uint64 // up to which the log must be applied, or 0 until that is known
	until   mesh.Time
	answer  func(error)
}

// reads share inquiries, so however many there are, they cost the group one at a time.
type reads struct {
	open            []read // oldest first
	asked, answered uint64 // the last inquiries
	askedAt         mesh.Time
	hopeless        mesh.Time // from when, or 0 if there is no obstacle
}

// Confirm answers nil once this member has applied all that the group had committed before the call, so that its [Status]
// is current. Otherwise it answers why it cannot tell. The answer comes once, within about [LongestRead].
func (l *Ledger) Confirm(now mesh.Time, answer func(error)) {
	rs := &l.member.reads
	rs.open = append(rs.open, read{inquiry: rs.asked + 1, until: now + LongestRead, answer: answer})
	l.settle(now)
}

// inquire asks how far the log is committed, if a read needs to know.
func (rs *reads) inquire(now mesh.Time, c *consensus, boot uint64) {
	if len(rs.open) == 0 || rs.open[len(rs.open)-1].index != 0 || rs.answered < rs.asked && now < rs.askedAt+askAgain {
		return
	}
	rs.asked, rs.askedAt = rs.asked+1, now
	c.ReadIndex(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, boot), rs.asked))
}

// unansweredSince reports whether a read that began before a time has had no word from the leader.
func (rs *reads) unansweredSince(t mesh.Time) bool {
	return slices.ContainsFunc(rs.open, func(r read) bool { return r.index == 0 && r.until-LongestRead < t })
}

// learn takes raft's answer to an inquiry.
func (rs *reads) learn(answer raft.ReadState, boot uint64) {
	var asked struct{ Boot, Inquiry uint64 }
	if _, err := binary.Decode(answer.RequestCtx, binary.BigEndian, &asked); err != nil || asked.Boot != boot {
		return
	}
	rs.answered = max(rs.answered, asked.Inquiry)
	for i := range rs.open {
		if r := &rs.open[i]; r.index == 0 && r.inquiry <= asked.Inquiry {
			r.index = answer.Index
		}
	}
}

// isCurrent reports whether the member has applied all that a read must see, and knows of no order that may yet be.
func (m *member) isCurrent(r read) bool {
	return m.raft != nil && (m.alone() || r.index != 0 && r.index <= m.book.at) && !m.book.hasUndecidedOrder()
}

// serveReads answers those that can be answered.
func (l *Ledger) serveReads(now mesh.Time) {
	m := &l.member
	if l.obstacle(now) == nil {
		m.reads.hopeless = 0
	} else if m.reads.hopeless == 0 {
		m.reads.hopeless = now + hopelessAfter
	}
	m.reads.open = slices.DeleteFunc(m.reads.open, func(r read) bool {
		switch {
		case l.rival:
			r.answer(ErrRival)
		case m.isCurrent(r):
			r.answer(nil)
		case now >= r.until || m.reads.hopeless != 0 && now >= m.reads.hopeless || r.index != 0 && m.saveError != nil:
			r.answer(cmp.Or(l.problem(now), errUnconfirmed))
		default:
			return false
		}
		return true
	})
}
