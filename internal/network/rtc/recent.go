package rtc

import (
	"hash/maphash"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/network/knock"
)

const (
	// mostBySource is the knocks, and the calls, that are taken from one source in a second. That is more than the largest carrier's NAT makes.
	mostBySource = 250
	// The answer to the shortest knock is a quarter longer, so one in skipEvery gets none.
	skipEvery = 5
	// A call is remembered for longer than its pass is good. So are up to mostRecent.
	recentFor  = knock.Life + 2*time.Second
	mostRecent = 1 << 19
)

// census counts what each source has done in this second. Its size is fixed, so a few sources share a count.
type census struct {
	seed   maphash.Seed
	second mesh.Time
	counts [1 << 16]uint16
}

// count adds one, and returns the total.
func (c *census) count(now mesh.Time, source mesh.Source) int {
	if second := now / time.Second; second != c.second {
		c.second = second
		clear(c.counts[:])
	}
	n := &c.counts[uint16(maphash.Comparable(c.seed, source))]
	*n = min(*n, mostBySource) + 1
	return int(*n)
}

// mayAnswer counts a knock. However many are forged in its name, a source is sent no more than they took.
func (c *census) mayAnswer(now mesh.Time, source mesh.Source) bool {
	n := c.count(now, source)
	return n <= mostBySource && n%skipEvery != 0
}

// recent is the calls and reservations that have been acted on, by their sources and user names.
type recent struct {
	seed       maphash.Seed
	turned     mesh.Time
	new, older map[uint64]struct{}
}

func (r *recent) key(source mesh.Source, username []byte) uint64 {
	return maphash.Bytes(r.seed, username) ^ maphash.Comparable(r.seed, source)
}

func (r *recent) has(now mesh.Time, source mesh.Source, username []byte) bool {
	if r.new == nil || now > r.turned+recentFor || len(r.new) >= mostRecent {
		r.new, r.older, r.turned = map[uint64]struct{}{}, r.new, now
	}
	key := r.key(source, username)
	_, isNew := r.new[key]
	_, isOlder := r.older[key]
	return isNew || isOlder
}

// add must follow has.
func (r *recent) add(source mesh.Source, username []byte) {
	r.new[r.key(source, username)] = struct{}{}
}
