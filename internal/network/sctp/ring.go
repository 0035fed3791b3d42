package sctp

// usualRing is the room that an empty ring may keep.
const usualRing = 64

// ring is a queue that reuses its memory.
type ring[T any] struct {
	items      []T // a power of two of them
	first, len int
}

func (r *ring[T]) at(i int) *T { return &r.items[(r.first+i)&(len(r.items)-1)] }

func (r *ring[T]) push(v T) {
	if r.len == len(r.items) {
		grown := make([]T, max(2*r.len, 4))
		copy(grown[copy(grown, r.items[r.first:]):], r.items[:r.first])
		r.items, r.first = grown, 0
	}
	r.len++
	*r.at(r.len - 1) = v
}

func (r *ring[T]) pop() {
	var none T
	*r.at(0) = none
	if r.first, r.len = (r.first+1)&(len(r.items)-1), r.len-1; r.len == 0 && len(r.items) > usualRing {
		*r = ring[T]{}
	}
}
