package ledger

import (
	"cmp"
	"slices"

	"layermesh/internal/core/mesh"
)

// A member that is asked to stop can prove later that its disk is not an old one, and so need not hear from a member that is dead.
//
//	It says no more to raft. It draws a number, saves that with its log, and tells the others.
//	Each of them keeps the number in memory, and vouches for it to the first start of that member that it hears from, and to no other.
//
// The member names witnesses who make a majority with it. No start of it can run without an answer from one of those, by this rule or by
// that of catching up. So if they all vouch for the number on the disk, nothing has run from that disk, or in its place, since it was saved.
//
// A majority that stop together have nobody to remember. So they name each other as witnesses, and each saves the numbers that it could vouch for.
// A start marks the farewell on the disk as spent before it speaks, and shows it only to the first start of each other member that it hears from.
// One of those disks is not old, and none of the others can have run without a word from that one. See journal/bugs/group-30.md.

// farewell is what a member saves as it stops.
type farewell struct {
	Number    uint64
	Witnesses []string
	Vouches   []uint64 `json:",omitzero"` // the numbers of those who have stopped too
}

// mutual reports whether the answers show that a majority stopped together, and that none of them has run since.
func (f farewell) mutual(answers map[string]*beacon, self string) bool {
	own, party := answers[self], append([]string{self}, f.Witnesses...)
	for _, address := range party {
		if a := answers[address]; a == nil || a.Stopped.Number == 0 || !a.inGroupOf(own) {
			return false
		}
	}
	for _, one := range party {
		for _, other := range party {
			a, b := answers[one].Stopped, answers[other].Stopped
			linked := slices.Contains(a.Vouches, b.Number) || slices.Contains(b.Vouches, a.Number)
			if one != other && (!linked || !slices.Contains(a.Witnesses, other)) {
				return false
			}
		}
	}
	return f.Number != 0 && len(party) >= majority(own.Members)
}

// inGroupOf reports whether two logs have the same members, and no change of those under way.
func (b *beacon) inGroupOf(own *beacon) bool {
	return own.Log.Last > 0 && own.Next == nil && b.Next == nil && b.Log.Epoch == own.Log.Epoch && slices.Equal(b.Members, own.Members)
}

// noteVouches brings up to date what a member that is stopping saves of its witnesses' farewells.
func (m *member) noteVouches() {
	for _, address := range m.parting.Witnesses {
		if p := m.peers[address]; p != nil && p.hasStopped() && !slices.Contains(m.parting.Vouches, p.farewell) {
			m.parting.Vouches, m.dirty = append(slices.Clip(m.parting.Vouches), p.farewell), true
		}
	}
}

// vouched reports whether the answers prove that the disk which had this farewell has all that its member ever acknowledged.
func (f farewell) vouched(answers map[string]*beacon, own *beacon) bool {
	return f.Number != 0 && 1+len(f.Witnesses) >= majority(own.Members) && !slices.ContainsFunc(f.Witnesses, func(address string) bool {
		a := answers[address]
		return a == nil || a.Vouch != f.Number || !a.inGroupOf(own)
	})
}

// Leave has a member of a group take no more part in it, since it is about to stop. It is to be called until it reports
// that the disk and the witnesses have its farewell. To stop sooner is safe, and is then like a crash.
func (l *Ledger) Leave(now mesh.Time) (done bool) {
	m := &l.member
	if m.raft == nil || m.alone() {
		return true
	}
	if m.parting.Number == 0 {
		members := m.book.now.Members
		witnesses := slices.DeleteFunc(slices.Clone(members), func(address string) bool {
			p := m.peers[address]
			return p == nil || !p.hasStopped() && (!m.peers.inTouch(now, address) || p.Parting != 0)
		})
		// Those that are staying come first. One that died a moment ago still counts as in touch.
		slices.SortStableFunc(witnesses, func(a, b string) int {
			p, q := m.peers[a], m.peers[b]
			return cmp.Or(cmp.Compare(min(p.Parting, 1), min(q.Parting, 1)), cmp.Compare(q.heard, p.heard))
		})
		m.parting, m.dirty, m.nextBeacon = farewell{Number: m.rng.Uint64() | 1, Witnesses: witnesses[:min(len(witnesses), majority(members)-1)]}, true, now
		m.noteVouches()
		l.Wake(now)
	}
	return !m.dirty && !m.saving && !slices.ContainsFunc(m.parting.Witnesses, func(address string) bool {
		return m.peers.inTouch(now, address) && m.peers[address].Vouch != m.parting.Number
	})
}
