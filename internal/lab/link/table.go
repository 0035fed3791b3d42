package link

import "layermesh/internal/core/mesh"

// table maps addresses to values that are not zero. Every frame looks in two of these, and with
// 200,000 of them none is in cache, so it is a flat hash table: a look-up costs one miss, where a map costs four or five.
type table[V comparable] struct {
	slots []entry[V] // the length is a power of two
	used  int
}

type entry[V comparable] struct {
	addr  mesh.Addr
	value V
}

func (e entry[V]) empty() bool { return e == entry[V]{} }

func (t *table[V]) home(a mesh.Addr) int {
	return int(uint64(a) * 0x9e3779b97f4a7c15 >> 32 * uint64(len(t.slots)) >> 32)
}

// find returns the slot that holds a, or the empty one where it belongs.
func (t *table[V]) find(a mesh.Addr) int {
	i := t.home(a)
	for t.slots[i].addr != a && !t.slots[i].empty() {
		i = (i + 1) & (len(t.slots) - 1)
	}
	return i
}

func (t *table[V]) get(a mesh.Addr) (value V) {
	if t.used > 0 {
		value = t.slots[t.find(a)].value
	}
	return value
}

func (t *table[V]) set(a mesh.Addr, value V) {
	if 4*t.used >= 3*len(t.slots) {
		old := t.slots
		t.slots = make([]entry[V], max(16, 2*len(old)))
		for _, e := range old {
			t.reinsert(e)
		}
	}
	i := t.find(a)
	if t.slots[i].empty() {
		t.used++
	}
	t.slots[i] = entry[V]{a, value}
}

// remove takes out an address that is in the table.
func (t *table[V]) remove(a mesh.Addr) {
	i := t.find(a)
	t.slots[i] = entry[V]{}
	t.used--
	// Those that follow may have been pushed along by it.
	for {
		i = (i + 1) & (len(t.slots) - 1)
		e := t.slots[i]
		if e.empty() {
			return
		}
		t.slots[i] = entry[V]{}
		t.reinsert(e)
	}
}

func (t *table[V]) reinsert(e entry[V]) {
	if !e.empty() {
		t.slots[t.find(e.addr)] = e
	}
}
