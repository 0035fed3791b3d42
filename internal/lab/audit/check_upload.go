//go:build linux

package main

import (
	"fmt"
	"maps"
	"slices"
)

const (
	// A limit on upload is held over uploadSpanMs, within uploadSlack for bursts and for when the counts were taken.
	uploadSpanMs = 10_000
	uploadSlack  = 1.05
	// One that shares nothing may send keptShare of what it plays, and keptKbps, for its requests and acknowledgements.
	keptShare = 0.15
	keptKbps  = 50
)

// checkUpload holds a node to its limit, by the bytes of the IP packets that its router was sent.
func (c *checker) checkUpload(n *node) {
	if len(n.counts) < 2 {
		return
	}
	kbps := func(from, to event) float64 { return float64(to.Bytes-from.Bytes) * 8 / float64(to.At-from.At+from.Ms) }
	if first, last := n.counts[0], n.counts[len(n.counts)-1]; n.kbps == 0 {
		var kbits int
		for _, e := range n.said {
			kbits += sum(c.plan.layers()[:min(e.Layers, len(c.plan.layers()))])
		}
		allowed := keptShare*float64(kbits*segmentMs)/float64(last.At-first.At) + keptKbps
		c.expect(uploads, kbps(first, last) <= allowed, last.At, "%s shares nothing, and sent %.0f kbit/s, where %.0f would do", n.name, kbps(first, last), allowed)
		return
	}
	most, when, from := 0.0, int64(0), 0
	for _, to := range n.counts {
		for ; to.At-n.counts[from].At >= uploadSpanMs; from++ {
			if rate := kbps(n.counts[from], to); rate > most {
				most, when = rate, to.At
			}
		}
	}
	c.expect(uploads, most <= uploadSlack*float64(n.kbps), when, "%s may send %d kbit/s, and had sent %.0f for 10 s", n.name, n.kbps, most)
	c.busiest[n.kbps] = max(c.busiest[n.kbps], int(most))
}

func (c *checker) checkUploads() {
	c.checkUpload(&c.origin)
	for _, v := range slices.Concat(c.viewers, c.relays, slices.Collect(maps.Values(c.members))) {
		c.checkUpload(v)
	}
	c.notes = append(c.notes, fmt.Sprintf("the most kbit/s sent for 10 s, by limit: %v", c.busiest))
}
