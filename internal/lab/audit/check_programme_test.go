//go:build linux

package main

import (
	"slices"
	"testing"
)

func TestEachWayOfBreakingTheProgrammeIsCaught(t *testing.T) {
	live := listedMatch{ID: 1, Title: "final", State: "live", First: 1}
	order := func(at int64, action string, m listedMatch) event {
		return event{At: at, Asked: at, Kind: ordered, Node: "m0", Status: 200, Text: action, ID: m.Title, Matches: []listedMatch{m}}
	}
	listing := func(at int64, matches ...listedMatch) event {
		return event{At: at, Asked: at, Kind: read, Node: "m1", Status: 200, Matches: matches}
	}
	for _, test := range []struct {
		name, breaks string
		events       []event
	}{
		{"nothing wrong", "", []event{listing(30_000, live)}},
		{"an order is lost", ordersKept, []event{listing(30_000)}},
		{"a member is behind for a while", sameProgramme, []event{listing(20_000), listing(30_000, live)}},
		{"a member is behind for a moment", sameProgramme, []event{listing(501), listing(30_000, live)}},
		{"an order is carried out twice", ordersKept, []event{listing(30_000, live, listedMatch{ID: 2, Title: "final"})}},
		{"video goes out after the end", onlyMatches, []event{order(20_500, "end", listedMatch{1, "final", "ended", 1, 20})}},
		{"a gap between matches", numbering, []event{listing(30_000, listedMatch{1, "final", "ended", 1, 20}, listedMatch{2, "next", "live", 22, 0})}},
	} {
		events := slices.Concat(faultless(), test.events, []event{order(500, "start", live)})
		slices.SortStableFunc(events, byTime)
		broken := check(match, events).broken
		for _, promise := range []string{ordersKept, sameProgramme, onlyMatches, numbering} {
			if is := len(broken[promise]) > 0; is && test.breaks == "" || !is && test.breaks == promise {
				t.Errorf("%s: %s drew %v", test.name, promise, broken[promise])
			}
		}
	}
}
