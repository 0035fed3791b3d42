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
	counts [1 << 16]tally
}

// tally is one source's.
type tally struct {
	recent uint8 // in this second
	run    uint8 // since it was last quiet for a second, modulo skipEvery
}

// count adds one, and returns the totals.
func (c *census) count(now mesh.Time, source mesh.Source) tally {
	if second := now / time.Second; second != c.second {
		c.turn(second)
	}
	t := &c.counts[uint16(maphash.Comparable(c.seed, source))]
	t.recent, t.run = min(t.recent, mostBySource)+1, (t.run+1)%skipEvery
	return *t
}

func (c *census) turn(second mesh.Time) {
	for i, t := range c.counts {
		if t.recent == 0 || second > c.second+1 {
			t.run = 0
		}
		c.counts[i] = tally{run: t.run}
	}
	c.second = second
}

// mayAnswer counts a knock. A stream of them that is forged in a source's name brings it no more than they took.
func (c *census) mayAnswer(now mesh.Time, source mesh.Source) bool {
	t := c.count(now, source)
	return t.recent <= mostBySource && t.run != 0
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
