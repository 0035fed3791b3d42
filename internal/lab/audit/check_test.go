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
	if broken := check(match, faultless()).broken; len(broken) > 0 {
		t.Error(broken)
	}
	if err := catchForgeries(match, faultless(), forgeries); err != nil {
		t.Error(err)
	}
}

func TestAnUnheardAnswerExcusesNoSegmentThatHasTwoNumbers(t *testing.T) {
	const lost = 20
	for shown, caught := range map[int]bool{lost: false, lost - 1: true, lost + 1: true} {
		events := slices.DeleteFunc(faultless(), func(e event) bool { return e.Kind == answered && e.Seq == lost })
		events[slices.IndexFunc(events, func(e event) bool { return e.Seq == lost })].Text = fmt.Sprint("base of feed/", shown)
		events = append(events, event{At: lost*segmentMs + 1, Kind: newFeed})
		slices.SortStableFunc(events, byTime)
		if broken := check(match, events).broken[numbering]; len(broken) > 0 != caught {
			t.Errorf("with the video of %d, the complaints were %q", shown, broken)
		}
	}
}

func TestAnswersMayCrossButNumbersMayNot(t *testing.T) {
	for swapNumbers, caught := range map[bool]bool{false: false, true: true} {
		events := faultless()
		for i, e := range events {
			if e.Kind != answered || e.Seq != 20 && e.Seq != 21 {
				continue
			}
			events[i].At = 21*segmentMs + 30 - int64(e.Seq)
			if swapNumbers {
				events[i].Seq = 41 - e.Seq
			}
		}
		slices.SortStableFunc(events, byTime)
		if broken := check(match, events).broken[numbering]; len(broken) > 0 != caught {
			t.Errorf("with the numbers swapped (%t), the complaints were %q", swapNumbers, broken)
		}
	}
}

func TestSegmentsThatWentOutInTheWrongOrderAreFoundHoweverTheyWereHeard(t *testing.T) {
	group := *match
	group.members = 3
	for _, p := range []*plan{match, &group} {
		events := faultless()
		for i, e := range events {
			if e.Kind == answered && (e.Seq == 20 || e.Seq == 21) {
				events[i].ID = fmt.Sprint("feed/", 41-e.Seq)
				events[i].At += segmentMs - 10
			}
		}
		slices.SortStableFunc(events, byTime)
		if len(check(p, events).broken[numbering]) == 0 {
			t.Errorf("with %d members, there was no complaint", p.members)
		}
	}
}

func TestAnEmptyRecordProvesNothing(t *testing.T) {
	if broken := check(match, []event{{Kind: ended}}).broken; len(broken[rightBytes]) == 0 || len(broken[baseOnTime]) == 0 {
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
			if broken := check(match, events).broken[toldTruly]; len(broken) > 0 != caught {
				t.Errorf("told %s after %v, the complaints were %q", text, story, broken)
			}
		}
	}
}

func TestAViewerThatIsCutOffStillOwesALineForEachDeadline(t *testing.T) {
	const from, to = 20_500, 35_500
	for _, saysSo := range []bool{true, false} {
		events := append(faultless(), event{At: from, Kind: cut, Node: witness}, event{At: to, Kind: healed, Node: witness},
			event{At: from, Kind: told, Node: witness, Text: "queued", Reason: "no_signal"}, event{At: to, Kind: told, Node: witness, Text: "playing", Reason: "playing"})
		for i, e := range events {
			if e.Kind == played && from < e.Due && e.Due < to {
				if events[i].At, events[i].Layers = to, 0; saysSo {
					events = append(events, event{At: e.At, Kind: missed, Node: witness, Due: e.Due})
				}
			}
		}
		slices.SortStableFunc(events, byTime)
		if broken := check(match, events).broken; len(broken[onTime]) == 0 != saysSo || len(broken[inOrder]) > 0 {
			t.Errorf("with reports of missed deadlines %v, the complaints were %q", saysSo, broken)
		}
	}
}

func TestOneSegmentLostWithItsDiskIsCaught(t *testing.T) {
	const seq = 20
	events := append(faultless(), event{At: seq*segmentMs + 300, Kind: diskLost, Node: origin})
	slices.SortStableFunc(events, byTime)
	events[slices.IndexFunc(events, func(e event) bool { return e.Kind == played && e.Seq == seq })].Layers = 0
	if broken := check(match, events).broken; len(broken[nothingLost]) != 1 {
		t.Error(broken)
	}
}

func TestAKnownBugExcusesOnlySoMuch(t *testing.T) {
	marked := *strictNATs
	marked.bug, marked.symptom = "K16", `\(5000 kbit/s\) missed`
	for skips, caught := range map[int]bool{3: false, 10: true} {
		events := faultless()
		events[1].Kbps = 5000
		for i, e := range events {
			if e.Kind == played && e.Seq > 10 && e.Seq <= 10+skips {
				events[i].Layers = 0
			}
		}
		if v := check(&marked, events); len(v.setAside()) == 0 || len(v.broken[baseOnTime]) > 0 != caught {
			t.Errorf("with %d skips, the complaints were %q", skips, v.broken)
		}
	}
}

func TestAGroupIsHeldToItsOwnPromises(t *testing.T) {
	const at, member = 20_500, "m1"
	well := func(at int64, seq int) event { return event{At: at, Kind: health, Node: member, Status: 200, Seq: seq} }
	away := func(ms int64) []event {
		return []event{{At: at, Kind: paused, Node: origin}, {At: at + ms, Kind: resumed, Node: origin}}
	}
	for name, c := range map[string]struct {
		promise string
		story   []event
		caught  bool
	}{
		"well, and up to date":          {trueHealth, []event{well(at, 20)}, false},
		"well, and behind for a moment": {trueHealth, []event{well(at, 19), well(at+500, 20)}, true},
		"well, and behind for a second": {trueHealth, []event{well(at, 9), well(at+1000, 9)}, true},
		"well too soon on a blank disk": {trueHealth, []event{{At: at, Kind: replaced, Node: member}, well(at+100, 19)}, true},
		"well with no majority":         {trueHealth, append(away(5000), well(at+4000, 24)), true},
		"signing with no majority":      {needsMajority, away(2000), true},
		"playing on with no origin":     {noSignal, away(15_000), true},
		"a repeat that is turned away":  {nothingLost, []event{{At: at, Kind: answered, ID: "feed/9", Status: 410}}, true},
	} {
		events := slices.Concat(faultless(), c.story)
		slices.SortStableFunc(events, byTime)
		if broken := check(leaders, events).broken[c.promise]; len(broken) > 0 != c.caught {
			t.Errorf("%s: the complaints were %q", name, broken)
		}
	}
}

func TestASegmentMayBeRefusedOnlyForADocumentedReason(t *testing.T) {
	const at = 20_500
	refused := func(n int, age int64) (events []event) {
		for i := range n {
			id := fmt.Sprint("other/", i)
			events = append(events, event{At: at - age, Kind: made, ID: id}, event{At: at, Kind: answered, ID: id, Status: 410})
		}
		return events
	}
	lost := event{At: at - 100, Kind: diskLost, Node: origin}
	for name, c := range map[string]struct {
		story  []event
		caught bool
	}{
		"overdue":                    {refused(1, delayMs), false},
		"with a second left":         {refused(1, delayMs-1000), true},
		"kept from a running origin": {append(refused(1, keptMs), event{At: at - keptMs, Kind: heldUp, Ms: keptMs}), false},
		"a few after a lost disk":    {append(refused(mostJumped, 0), lost), false},
		"many after a lost disk":     {append(refused(mostJumped+1, 0), lost), true},
	} {
		events := slices.Concat(faultless(), c.story)
		slices.SortStableFunc(events, byTime)
		if broken := check(match, events).broken[answers]; len(broken) > 0 != c.caught {
			t.Errorf("%s: the complaints were %q", name, broken)
		}
	}
}
