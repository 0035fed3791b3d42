package parents

import (
	"iter"
	"math/bits"
)

// Max is the most parents that a viewer can have. It lets a [Set] fit in a word.
const Max = 32

// Set is some of a viewer's parents, by their indexes in its [Table].
type Set uint32

// Only returns the set of one parent.
func Only(i int) Set { return 1 << i }

// Has reports whether a parent is in the set.
func (s Set) Has(i int) bool { return s&Only(i) != 0 }

// Prefer returns those that are also in another set, or all if none is.
func (s Set) Prefer(better Set) Set {
	if s&better != 0 {
		return s & better
	}
	return s
}

// Len returns how many are.
func (s Set) Len() int { return bits.OnesCount32(uint32(s)) }

// First returns the lowest index. The set must not be empty.
func (s Set) First() int { return bits.TrailingZeros32(uint32(s)) }

// End returns one more than the highest.
func (s Set) End() int { return bits.Len32(uint32(s)) }

// All yields the indexes, lowest first.
func (s Set) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for ; s != 0; s &= s - 1 {
			if !yield(s.First()) {
				return
			}
		}
	}
}
