package fair

import (
	"maps"
	"time"

	"layermesh/internal/core/mesh"
)

const (
	// sharedPart is how much of the rate is divided among the sources in a shortage.
	// The rest refills the bucket for those who have yet to come.
	sharedPart = 0.8
	// memory is how long a source goes on counting after its next turn was due.
	memory = time.Second
)

// Bucket is a token bucket for requests that cannot wait. Its upper half is for
// anyone, and its lower half only for sources that are within an equal share of the
// rate. The zero value is full.
type Bucket struct {
	used       float64
	at, pruned mesh.Time
	next       map[mesh.Source]mesh.Time // when each recent source is within its share again
}

// Take reports whether a source may have one more, from a bucket of this rate a
// second and this depth.
func (r *Bucket) Take(now mesh.Time, source mesh.Source, rate, depth float64) bool {
	return r.Spend(now, source, 1, rate, depth)
}

// Spend is Take for so many at once.
func (r *Bucket) Spend(now mesh.Time, source mesh.Source, n, rate, depth float64) bool {
	if now > r.at {
		r.used, r.at = max(0, r.used-rate*(now-r.at).Seconds()), now
	}
	if r.used+n > depth || r.used+n > depth/2 && now < r.next[source] {
		return false
	}
	if r.next == nil {
		r.next = map[mesh.Source]mesh.Time{}
	}
	if now > r.pruned+memory {
		r.pruned = now
		maps.DeleteFunc(r.next, func(_ mesh.Source, next mesh.Time) bool { return now > next+memory })
	}
	r.used += n
	r.next[source] = now // so that it counts itself
	r.next[source] += time.Duration(n * float64(len(r.next)) / (sharedPart * rate) * float64(time.Second))
	return true
}
