//go:build linux

package main

import (
	"cmp"
	"net/http"
	"slices"
	"strings"
)

// togetherMs is how far apart the answers to segments that were sent together may come.
const togetherMs = 500

// inOrderGiven puts the first acknowledgements in the order in which they must have been numbered, which is not always that in which they were heard.
func (c *checker) inOrderGiven(events []event) []event {
	var places []int
	var firsts []event
	seen := map[string]bool{}
	for i, e := range events {
		if e.Kind == answered && e.Status == http.StatusOK && e.Node != twin && !seen[e.ID] {
			seen[e.ID], places, firsts = true, append(places, i), append(firsts, e)
		}
	}
	if c.plan.members > 0 { // two encoders, at two members, may hear theirs in either order
		slices.SortStableFunc(firsts, func(a, b event) int { return cmp.Compare(a.Seq, b.Seq) })
	} else {
		c.sortBacklogs(firsts)
	}
	events = slices.Clone(events)
	for i, place := range places {
		events[place] = firsts[i]
	}
	return events
}

// sortBacklogs puts one feed's answers that came together in the order that it made their segments.
func (c *checker) sortBacklogs(firsts []event) {
	for len(firsts) > 0 {
		n := 1
		for n < len(firsts) && feedOf(firsts[n].ID) == feedOf(firsts[0].ID) && firsts[n].At-firsts[n-1].At < togetherMs {
			n++
		}
		slices.SortStableFunc(firsts[:n], func(a, b event) int { return cmp.Compare(c.made[a.ID].At, c.made[b.ID].At) })
		firsts = firsts[n:]
	}
}

// checkFeedOrder holds each feed's numbers to the order in which it made the segments, however they were heard.
func (c *checker) checkFeedOrder() {
	latest := map[string]*ack{}
	for _, a := range slices.SortedStableFunc(slices.Values(c.acked), func(a, b *ack) int { return cmp.Compare(a.ready, b.ready) }) {
		if before := latest[feedOf(a.ID)]; before != nil && before.ready < a.ready {
			c.expect(numbering, a.Seq > before.Seq || a.reuses, a.At, "segment %d was made after %d", a.Seq, before.Seq)
		}
		latest[feedOf(a.ID)] = a
	}
}

func feedOf(id string) string {
	feed, _, _ := strings.Cut(id, "/")
	return feed
}
