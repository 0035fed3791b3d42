package ledger

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"layermesh/internal/core/mesh"
)

// An order's entry is made in time, but a disk that hangs may hold it up for any time. An origin that is alone then takes it back.
// A group cannot, since a majority may have it already. So while one is undecided, nobody answers a read, which would say that it had not been done.
// See journal/bugs/orders-late.md.

// isOrder reports whether the page has one of the operator's changes, or had.
func (p page) isOrder() bool {
	e := p.Entry
	return p.withdrawn || e != nil && e.Once != Once{} && !e.Once.Offer
}

// hasUndecidedOrder reports whether one is in the log, and has yet to be applied.
func (b *book) hasUndecidedOrder() bool {
	return slices.ContainsFunc(b.Pages[b.at-b.BaseIndex:], page.isOrder)
}

// probe returns an empty entry in place of an order's, the first time, so that no order goes into the log of a group whose disks have hung already.
func (l *Ledger) probe(r *request, e *entry) *entry {
	if r.probed || l.member.alone() || !(page{Entry: e}).isOrder() {
		return e
	}
	r.probed = true
	return &entry{}
}

// withdrawOverdue empties an entry whose time is over, as the save that had it ends. Nothing is committed until that has been saved too.
func (m *member) withdrawOverdue(now mesh.Time) {
	b := m.book
	if !m.leads() || !m.alone() || b.at == b.last() {
		return
	}
	last := b.Pages[len(b.Pages)-1] // a leader adds nothing behind a change
	if e := last.Entry; last.withdrawn || !last.isOrder() || e.Once.Until > m.clock.time(now) || e.confChange() != nil {
		return
	}
	empty := &entry{At: last.Entry.At}
	raw := &pb.Entry{Term: new(last.Term), Index: new(b.last()), Data: pack(nil, empty)}
	b.Pages = append(slices.Clone(b.Pages[:len(b.Pages)-1]), page{Term: last.Term, Entry: empty, raw: raw, withdrawn: true})
	m.dirty, m.waiting, m.inJob = true, append(m.inJob, m.waiting...), nil
}
