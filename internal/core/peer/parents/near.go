package parents

// Where parents are. Mates are in the viewer's own site, and count for nothing in what it makes of the mesh.

import (
	"iter"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
)

// AddMate is Add, for a mate.
func (t *Table) AddMate(now mesh.Time, addr mesh.Addr) int {
	i := t.Add(now, addr, addr)
	if i >= 0 {
		t.mates |= Only(i)
	}
	return i
}

// Mates returns the set of those.
func (t *Table) Mates() Set { return t.mates }

// Follow says whether the viewer relies on its mates, and not on the rest.
func (t *Table) Follow(follows bool) { t.follows = follows }

// Main returns those that it relies on.
func (t *Table) Main() Set {
	if t.follows && t.mates != 0 {
		return t.mates
	}
	return t.used &^ t.mates
}

// Reserve returns those that it keeps only in case its mates should fail it.
func (t *Table) Reserve() Set { return t.used &^ t.mates &^ t.Main() }

// Outside yields all but the mates, as [Table.All] does.
func (t *Table) Outside() iter.Seq2[int, *Parent] { return t.each(t.used &^ t.mates) }

func (t *Table) each(set Set) iter.Seq2[int, *Parent] {
	return func(yield func(int, *Parent) bool) {
		for ; set != 0; set &= set - 1 {
			if i := set.First(); !yield(i, &t.all[i]) {
				return
			}
		}
	}
}

// A site's line is full if the last adverts of all its parents outside, and at least two, have queued for lineQueue.
const lineQueue = 60 * time.Millisecond

// LineIsFull reports whether that is so.
func (t *Table) LineIsFull() bool {
	queued := 0
	for _, q := range t.Outside() {
		if q.late > lineQueue {
			queued++
		} else if q.answered {
			return false
		}
	}
	return queued > 1
}

// Bring notes that a parent is in the viewer's provider.
func (t *Table) Bring(i int) { t.near |= Only(i) }

// Near returns the set of those.
func (t *Table) Near() Set { return t.near }

// Median returns that of a figure in the reports of some parents, as far as they are watching, or 0.
func (t *Table) Median(of Set, figure func(wire.Report) float64) float64 {
	return t.median(func(q *Parent) float64 {
		if q.Queued() || !of.Has(t.Index(q.addr)) {
			return 0
		}
		return figure(q.report)
	})
}
