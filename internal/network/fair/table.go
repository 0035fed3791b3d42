package fair

import (
	"container/heap"
	"container/list"
	"time"

	"layermesh/internal/core/mesh"
)

// settledDivisor keeps one place in so many for those whose grace is over, or a
// stream of new entries would sweep them all out.
const settledDivisor = 4

// Table holds entries, and says which should give way when there are too many: the
// least recently used of the source that holds most. The zero value is empty.
type Table[T comparable] struct {
	// Grace is how long a new entry is passed over, while enough others are older.
	// A table that is merely full of old entries has no shortage, and a crowded
	// source's newcomers then get as long as anyone's.
	Grace time.Duration

	entries        map[T]*entry[T]
	young          list.List // of the entries in their grace, oldest first
	fresh, settled ranking[T]
	uses           uint64
}

type entry[T comparable] struct {
	value        T
	added        mesh.Time
	used         uint64
	holder       *holder[T]
	place, youth *list.Element // in its holder's list, and in young if it is
}

// Len returns the number of entries.
func (t *Table[T]) Len() int { return len(t.entries) }

// Add enters v, or moves it to another source.
func (t *Table[T]) Add(now mesh.Time, source mesh.Source, v T) {
	e := t.entries[v]
	if e != nil {
		t.rankingOf(e).remove(e)
	} else {
		if t.entries == nil {
			t.entries = map[T]*entry[T]{}
		}
		e = &entry[T]{value: v, added: now}
		e.youth, t.entries[v] = t.young.PushBack(e), e
	}
	t.uses++
	e.used = t.uses
	t.rankingOf(e).add(source, e)
}

// Use makes v the last of its source to give way, if it is in the table.
func (t *Table[T]) Use(v T) {
	if e := t.entries[v]; e != nil {
		t.uses++
		e.used = t.uses
		e.holder.entries.MoveToBack(e.place)
		t.rankingOf(e).fix(e.holder)
	}
}

// Remove takes v out, if it is in the table.
func (t *Table[T]) Remove(v T) {
	if e := t.entries[v]; e != nil {
		delete(t.entries, v)
		if t.rankingOf(e).remove(e); e.youth != nil {
			t.young.Remove(e.youth)
		}
	}
}

// Victim returns the entry that should give way, and how many like it its source
// holds. The table must not be empty.
func (t *Table[T]) Victim(now mesh.Time) (v T, held int) {
	for t.young.Len() > 0 && now-t.young.Front().Value.(*entry[T]).added >= t.Grace {
		e := t.young.Remove(t.young.Front()).(*entry[T])
		t.fresh.remove(e)
		e.youth = nil
		t.settled.add(e.holder.source, e)
	}
	from := &t.settled
	if (t.Len()-t.young.Len())*settledDivisor < t.Len() {
		from = &t.fresh
	}
	return from.order[0].oldest().value, from.order[0].entries.Len()
}

// All yields every entry, in no order. Each may be removed as it is yielded.
func (t *Table[T]) All(yield func(T) bool) {
	for v := range t.entries {
		if !yield(v) {
			return
		}
	}
}

func (t *Table[T]) rankingOf(e *entry[T]) *ranking[T] {
	if e.youth != nil {
		return &t.fresh
	}
	return &t.settled
}

// holder is one source's entries, least recently used first.
type holder[T comparable] struct {
	source  mesh.Source
	entries list.List
	rank    int
	stalest uint64 // when the first of them was used. Fetching that for each comparison was most of a table's cost.
}

func (h *holder[T]) oldest() *entry[T] { return h.entries.Front().Value.(*entry[T]) }

// ranking is a heap of holders, with the one that holds most on top.
type ranking[T comparable] struct {
	holders map[mesh.Source]*holder[T]
	order   []*holder[T]
}

func (r *ranking[T]) add(source mesh.Source, e *entry[T]) {
	if e.holder = r.holders[source]; e.holder != nil {
		e.place = e.holder.entries.PushBack(e)
		r.fix(e.holder)
		return
	}
	if r.holders == nil {
		r.holders = map[mesh.Source]*holder[T]{}
	}
	e.holder = &holder[T]{source: source, rank: len(r.order), stalest: e.used}
	e.place, r.holders[source] = e.holder.entries.PushBack(e), e.holder
	heap.Push(r, e.holder)
}

func (r *ranking[T]) remove(e *entry[T]) {
	h := e.holder
	if h.entries.Len() == 1 {
		delete(r.holders, h.source)
		heap.Remove(r, h.rank)
		return
	}
	h.entries.Remove(e.place)
	r.fix(h)
}

func (r *ranking[T]) fix(h *holder[T]) {
	h.stalest = h.oldest().used
	heap.Fix(r, h.rank)
}

func (r *ranking[T]) Len() int { return len(r.order) }

func (r *ranking[T]) Less(i, j int) bool {
	a, b := r.order[i], r.order[j]
	if a.entries.Len() != b.entries.Len() {
		return a.entries.Len() > b.entries.Len()
	}
	return a.stalest < b.stalest
}

func (r *ranking[T]) Swap(i, j int) {
	r.order[i], r.order[j] = r.order[j], r.order[i]
	r.order[i].rank, r.order[j].rank = i, j
}

func (r *ranking[T]) Push(h any) { r.order = append(r.order, h.(*holder[T])) }

func (r *ranking[T]) Pop() any {
	last := len(r.order) - 1
	h := r.order[last]
	r.order[last], r.order = nil, r.order[:last]
	return h
}
