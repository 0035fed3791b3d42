package link

import "layermesh/internal/core/mesh"

// An entry is one word: an address of up to maxPacked, then the state.
const (
	stateBits = 3
	maxPacked = 1<<(32-stateBits) - 1
)

// table maps addresses to states. Every frame looks in two of these, and with
// 200,000 of them none is in cache, so it is a flat hash table of one word an
// entry: a look-up costs one miss, where a map costs three or four.
type table struct {
	slots []uint32 // address and state; 0 is empty; the length is a power of two
	used  int
	wide  map[mesh.Addr]state // addresses too long to pack: real viewers of a swarm
}

func (t *table) home(a uint32) int { return int(uint64(a*0x9e3779b1) * uint64(len(t.slots)) >> 32) }

// find returns the slot that holds a, or the empty one where it belongs.
func (t *table) find(a uint32) int {
	i := t.home(a)
	for t.slots[i] != 0 && t.slots[i]>>stateBits != a {
		i = (i + 1) & (len(t.slots) - 1)
	}
	return i
}

func (t *table) get(a mesh.Addr) state {
	if a > maxPacked {
		return t.wide[a]
	}
	if t.used == 0 {
		return closed
	}
	return state(t.slots[t.find(uint32(a))] & (1<<stateBits - 1))
}

func (t *table) set(a mesh.Addr, s state) {
	if a > maxPacked {
		if t.wide == nil {
			t.wide = map[mesh.Addr]state{}
		}
		t.wide[a] = s
		return
	}
	if 4*t.used >= 3*len(t.slots) {
		old := t.slots
		t.slots = make([]uint32, max(16, 2*len(old)))
		for _, e := range old {
			t.reinsert(e)
		}
	}
	i := t.find(uint32(a))
	if t.slots[i] == 0 {
		t.used++
	}
	t.slots[i] = uint32(a)<<stateBits | uint32(s)
}

// remove takes out an address that is in the table.
func (t *table) remove(a mesh.Addr) {
	if a > maxPacked {
		delete(t.wide, a)
		return
	}
	i := t.find(uint32(a))
	t.slots[i] = 0
	t.used--
	// Those that follow may have been pushed along by it.
	for {
		i = (i + 1) & (len(t.slots) - 1)
		e := t.slots[i]
		if e == 0 {
			return
		}
		t.slots[i] = 0
		t.reinsert(e)
	}
}

func (t *table) reinsert(e uint32) {
	if e != 0 {
		t.slots[t.find(e>>stateBits)] = e
	}
}
