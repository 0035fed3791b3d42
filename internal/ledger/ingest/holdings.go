package ingest

import (
	"context"
	"net/http"
	"slices"
	"time"

	"layermesh/internal/core/bounds"
	"layermesh/internal/core/mesh"
	"layermesh/internal/ledger"
	"layermesh/internal/network/node"
)

// mostFormer allows for a few false starts in bringing a broadcast back.
const mostFormer = 8

// holdings is what an origin that has lost its disk needs of a feed.
type holdings struct {
	receipt string
	former  []string // the last of each other broadcast, oldest first
	kept    []kept   // the segments that were acknowledged, oldest first
}

// kept is a segment that may have to be handed over again.
type kept struct {
	Segment
	sum     uint64 // a digest of its id and bytes
	receipt string
	until   time.Time // by when it is surely due
}

// acknowledged takes a segment's receipt. It keeps the last one too if that is of another broadcast: an origin
// that finds its folder empty begins one by itself, before its operator can bring back the one that was lost.
func (h *holdings) acknowledged(s Segment, next string) {
	was, ok := parseReceipt(h.receipt)
	if is, _ := parseReceipt(next); ok && was.tag != is.tag {
		former := slices.DeleteFunc(slices.Clone(h.former), func(text string) bool {
			r, _ := parseReceipt(text)
			return r.tag == is.tag
		})
		h.former = append(former[max(len(former)+1-mostFormer, 0):], h.receipt)
	}
	h.receipt = next
	h.keep(kept{Segment: s, sum: digest(s.id(), s.Layers...), receipt: next})
}

// keep holds on to a segment that has a receipt until it is due.
func (h *holdings) keep(k kept) {
	if r, ok := parseReceipt(k.receipt); ok {
		k.Ladder = r.format.Ladder // an earlier run may have made it, at other rates
		k.until = time.Now().Add(r.format.Delay + r.format.Segment)
		h.kept = append(h.kept[max(len(h.kept)-r.format.Window()-1, 0):], k)
	}
}

// past returns what the feed remembers of the broadcast, once it has let go of the segments that are due.
func (f *Feed) past() extras {
	had := len(f.kept)
	if f.kept = slices.DeleteFunc(f.kept, func(k kept) bool { return time.Now().After(k.until) }); len(f.kept) < had {
		f.memory.post(f.holdings)
	}
	return extras{keeps: len(f.kept) > 0, former: f.former, clock: f.clock.ahead, hasClock: f.clock.known()}
}

// check shows the origin the receipt, which one with an old disk needs to know of, and gives it what it has lost.
// If that fails, it is tried again with the next segment, or after a while.
func (f *Feed) check(ctx context.Context) {
	if _, err := f.client.describe(ctx, f.receipt, f.past()); statusOf(err) == http.StatusPreconditionFailed {
		_ = f.restore(ctx)
	}
}

// restore hands over again those that are not yet due, each with its own receipt.
func (f *Feed) restore(ctx context.Context) error {
	for _, k := range f.kept {
		// One that is refused for good is lost, which is no reason to stop the rest.
		if _, err := f.client.put(ctx, k.Segment, k.receipt, extras{leftover: true}); Passing(err) {
			return err
		}
	}
	return nil
}

// keptClock is the broadcast's, which a feed keeps for an origin that has lost it.
type keptClock struct {
	ahead time.Duration // of node.Now
	told  mesh.Time     // when it was last, or 0
}

func (c keptClock) known() bool { return c.told != 0 && node.Now() < c.told+ledger.ClockMemory }

// set takes the time in an answer to a request that was made at sent. One that was slow to come says
// only that it is now somewhat later, so it does not put back a clock that it agrees with.
func (c *keptClock) set(told, sent mesh.Time) {
	now := node.Now()
	if !c.known() {
		c.ahead = told - now
	}
	c.ahead, c.told = bounds.Interval{Least: told - now, Most: told - sent}.Clamp(c.ahead), now
}
