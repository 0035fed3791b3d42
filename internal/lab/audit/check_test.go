//go:build linux

package main

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
)

func byTime(a, b event) int { return cmp.Compare(a.At, b.At) }

// faultless is the record of a short broadcast to one viewer.
func faultless() []event {
	const segments = 40
	events := []event{{Kind: started, Node: origin}, {Kind: started, Node: witness, Kbps: slow}, {Kind: probed, Status: 409, Want: 409},
		{At: delayMs, Kind: told, Node: witness, Text: "playing", Reason: "playing"}}
	survey := event{At: segments*segmentMs + delayMs, Kind: surveyed}
	for seq := 1; seq <= segments; seq++ {
		id, ready := fmt.Sprint("feed/", seq), int64(seq*segmentMs)
		ack := event{At: ready + 5, Kind: answered, ID: id, Status: 200, Seq: seq, Due: ready + delayMs}
		events = append(events, event{At: ready, Kind: made, ID: id, Hashes: []string{"base of " + id, "all of " + id}}, ack, ack,
			event{At: ready, Kind: counted, Node: witness, Bytes: int64(seq) * slow * segmentMs / 8},
			event{At: ack.Due - 5, Kind: played, Node: witness, Seq: seq, Layers: 1, Due: ack.Due, Text: "base of " + id})
		survey.IDs = append(survey.IDs, id)
	}
	slices.SortStableFunc(events, byTime)
	return append(events, event{At: survey.At, Kind: killed, Node: origin}, survey, event{At: survey.At, Kind: ended})
}

func TestAFaultlessRecordPassesAndNoDoctoredOneDoes(t *testing.T) {
	if broken := check(faultless()).broken; len(broken) > 0 {
		t.Error(broken)
	}
	if err := catchForgeries(faultless()); err != nil {
		t.Error(err)
	}
}

func TestAnEmptyRecordProvesNothing(t *testing.T) {
	if broken := check([]event{{Kind: ended}}).broken; len(broken[rightBytes]) == 0 || len(broken[baseOnTime]) == 0 {
		t.Error(broken)
	}
}

func TestAFalseStateIsCaughtInAPauseAndInOneWhoIsStranded(t *testing.T) {
	const other = "v09.1"
	for state, story := range map[string][]event{
		"queued":  {{At: 1, Kind: noFeed}, {At: 2, Kind: started, Node: other}},
		"off_air": {{At: 1, Kind: started, Node: other}, {At: 2, Kind: stranded, Node: other}},
	} {
		for text, caught := range map[string]bool{state: true, "joining": false} {
			events := slices.Concat(faultless(), story, []event{{At: 3, Kind: told, Node: other, Text: text}})
			slices.SortStableFunc(events, byTime)
			if broken := check(events).broken[toldTruly]; len(broken) > 0 != caught {
				t.Errorf("told %s after %v, the complaints were %q", text, story, broken)
			}
		}
	}
}
