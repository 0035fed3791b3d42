//go:build linux

package main

import (
	"fmt"
	"net/http"
)

// noticeMs is how long a member may take to find that it is out of touch. The dashboard's is the documented figure.
const noticeMs = 3000

// checkGroup holds each member's answers to docs/operators/group.md.
func (c *checker) checkGroup(events []event) {
	if c.plan.members == 0 {
		return
	}
	for _, e := range events {
		if e.Kind != health || e.Status != http.StatusOK {
			continue
		}
		asked := e.At - e.Ms
		away := c.origin.absent.within(asked-noticeMs, asked) == noticeMs && c.origin.absent.within(asked, e.At) == e.Ms
		c.expect(trueHealth, !away, e.At, "%s was well, with no majority for %d ms", e.Node, noticeMs)
		had := c.newestBy(asked)
		c.expect(trueHealth, e.Seq >= had, e.At, "%s was well at %d, though %d had been acknowledged before it was asked", e.Node, e.Seq, had)
	}
	var slowest *ack
	for _, a := range c.acked {
		// One that was saved before the majority went may be answered at any time.
		c.expect(needsMajority, c.origin.absent.within(a.ready, a.At) <= max(0, a.At-a.ready-1), a.At, "segment %d was made and acknowledged with no majority", a.Seq)
		if c.origin.absent.within(a.ready-recoveryMs, a.At)+c.parted.within(a.ready, a.At) > 0 {
			continue
		}
		// Any later, and the viewers would not be owed it.
		c.expect(carriesOn, a.At-a.ready <= outageMs, a.At, "segment %d waited %d ms, though there was a majority", a.Seq, a.At-a.ready)
		if slowest == nil || a.At-a.ready > slowest.At-slowest.ready {
			slowest = a
		}
	}
	if slowest != nil {
		c.notes = append(c.notes, fmt.Sprintf("with a majority, the longest wait for an acknowledgement was %d ms, at %.1f s", slowest.At-slowest.ready, c.second(slowest.At)))
	}
}

// newestBy returns the highest number that had been acknowledged by a time, and not yet lost with most of the disks.
func (c *checker) newestBy(at int64) (seq int) {
	for _, a := range c.acked {
		if a.At < at && (a.lost == 0 || at < a.lost) {
			seq = max(seq, a.Seq)
		}
	}
	return seq
}
