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

// farewell is what a member saves as it stops.
type farewell struct {
	Number    uint64
	Witnesses []string
}

// vouched reports whether the answers prove that the disk which had this farewell has all that its member ever acknowledged.
func (f farewell) vouched(answers map[string]*beacon, own *beacon) bool {
	return f.Number != 0 && own.Next == nil && 1+len(f.Witnesses) >= majority(own.Members) && !slices.ContainsFunc(f.Witnesses, func(address string) bool {
		a := answers[address]
		return a == nil || a.Vouch != f.Number || own.Log.Last == 0 || a.Log.Epoch != own.Log.Epoch || a.Next != nil || !slices.Equal(a.Members, own.Members)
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
			return !m.peers.inTouch(now, address) || m.peers[address].Parting != 0
		})
		// A member that died a moment ago still counts as in touch.
		slices.SortStableFunc(witnesses, func(a, b string) int { return cmp.Compare(m.peers[b].heard, m.peers[a].heard) })
		m.parting, m.dirty, m.nextBeacon = farewell{m.rng.Uint64() | 1, witnesses[:min(len(witnesses), majority(members)-1)]}, true, now
		l.Wake(now)
	}
	return !m.dirty && !m.saving && !slices.ContainsFunc(m.parting.Witnesses, func(address string) bool {
		return m.peers.inTouch(now, address) && m.peers[address].Vouch != m.parting.Number
	})
}
