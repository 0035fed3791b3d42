package rtc

import (
	"hash/maphash"
	"net/netip"
	"time"

	"github.com/pion/stun/v4"

	"layermesh/internal/core/mesh"
	"layermesh/internal/network/fair"
	"layermesh/internal/network/knock"
)

const (
	// mostBySource is the knocks, and the calls, that are taken from one source in a second. That is more than the largest carrier's NAT makes.
	mostBySource = 250
	// The answer to a browser's knock is the longer. A source is sent no more than mostExcess beyond what its knocks took, until it has been quiet for a second.
	mostExcess = 48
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
	excess int8  // see mostExcess
}

// count adds one, and returns the totals.
func (c *census) count(now mesh.Time, source mesh.Source) *tally {
	if second := now / time.Second; second != c.second {
		c.turn(second)
	}
	t := c.of(source)
	t.recent = min(t.recent, mostBySource) + 1
	return t
}

func (c *census) turn(second mesh.Time) {
	for i, t := range c.counts {
		if t.recent == 0 || second > c.second+1 {
			t.excess = 0
		}
		c.counts[i] = tally{excess: t.excess}
	}
	c.second = second
}

// mayAnswer counts a knock. A stream of them that is forged in a source's name brings it no more than they took.
func (c *census) mayAnswer(now mesh.Time, request *stun.Message, from netip.Addr) bool {
	t := c.count(now, fair.SourceOf(from))
	excess := int(t.excess) + knock.Excess(request, from)
	answered := t.recent <= mostBySource && excess <= mostExcess
	if !answered {
		excess = int(t.excess) - len(request.Raw) - headers(from.Is4())
	}
	t.excess = int8(max(excess, -mostExcess))
	return answered
}

// heed takes in that a source has returned a stamp, and so wanted the answer that had it. Or many viewers at one address would be taken for a forger.
func (c *census) heed(source mesh.Source) { c.of(source).excess = -mostExcess }

func (c *census) of(source mesh.Source) *tally {
	return &c.counts[uint16(maphash.Comparable(c.seed, source))]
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
