package tracker

import (
	"math/rand/v2"
	"slices"
)

// indexMap is a map whose values are in a slice, to be walked in a fixed order or drawn at random.
// Pointers into it last until it changes.
type indexMap[K comparable, V any] struct {
	keys   []K
	values []V
	places map[K]int
}

func (b *indexMap[K, V]) len() int { return len(b.keys) }

func (b *indexMap[K, V]) draw(rng *rand.Rand) *V { return &b.values[rng.IntN(len(b.values))] }

func (b *indexMap[K, V]) find(key K) *V {
	if i, ok := b.places[key]; ok {
		return &b.values[i]
	}
	return nil
}

// put adds a key that is not there.
func (b *indexMap[K, V]) put(key K, value V) *V {
	if b.places == nil {
		b.places = map[K]int{}
	}
	b.places[key], b.keys, b.values = len(b.keys), append(b.keys, key), append(b.values, value)
	return &b.values[len(b.values)-1]
}

// remove takes out a key that is there.
func (b *indexMap[K, V]) remove(key K) {
	i, last := b.places[key], len(b.keys)-1
	b.keys[i], b.values[i], b.places[b.keys[last]] = b.keys[last], b.values[last], i
	b.keys, b.values = slices.Delete(b.keys, last, last+1), slices.Delete(b.values, last, last+1)
	delete(b.places, key)
}
