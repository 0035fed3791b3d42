package hls

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/video/media/mediatest"
	"layermesh/internal/video/timed"
)

// basesOf returns 80 bases of a second each, as the encoder sends them. Each event is 250 ms into its segment.
func basesOf(events map[int]timed.Event) (bases [][]byte) {
	var m Reminder
	for n := range 80 {
		var base []byte
		if e, has := events[n]; has {
			e.At = 250 * time.Millisecond
			base = boxes(e)
		}
		bases = append(bases, m.Append(base, time.Second))
	}
	return bases
}

func TestALatecomerIsToldOnceOfABreakThatIsStillOn(t *testing.T) {
	tag := func(list string) timed.Event { return timed.Event{Kind: timed.DateRange, Data: []byte(list)} }
	otherIn := timed.Event{Kind: timed.SCTE35, Data: mediatest.Splice(2, false, 0)}
	endless := tag(`ID="a",SCTE35-OUT=0xFC`)
	// Each break begins in segment 2, and ends in the one that is given.
	for name, c := range map[string]struct {
		events map[int]timed.Event
		ends   int
	}{
		"it ends early":            {map[int]timed.Event{2: spliceOut, 9: spliceIn}, 9},
		"its time runs out":        {map[int]timed.Event{2: spliceOut}, 32},
		"its end has another ID":   {map[int]timed.Event{2: spliceOut, 5: otherIn}, 5},
		"a range is closed":        {map[int]timed.Event{2: endless, 50: tag(`ID="a",SCTE35-IN=0xFC,DURATION=48`)}, 50},
		"its end repeats its out":  {map[int]timed.Event{2: endless, 50: tag(`ID="a",SCTE35-OUT=0xFC,SCTE35-IN=0xFC,DURATION=48`)}, 50},
		"a range is given its end": {map[int]timed.Event{2: endless, 4: tag(`ID="a",DURATION=16`)}, 18},
		"other ranges pass by":     {map[int]timed.Event{2: endless, 4: tag(`ID="b",DURATION=1`)}, 80},
	} {
		bases := basesOf(c.events)
		for joins := range bases {
			var late timed.Latecomer
			var got, want []string
			for n := joins; n < len(bases); n++ {
				for _, e := range late.Missed(bases[n], time.Second, uint32(n+1), nil) {
					got = append(got, fmt.Sprint(n, e.At, e.Data))
				}
			}
			if joins > 2 && joins < c.ends {
				want = []string{fmt.Sprint(joins, time.Duration(2-joins)*time.Second+250*time.Millisecond, c.events[2].Data)}
			}
			if !slices.Equal(got, want) {
				t.Errorf("%s: one who joins at %d is told %q, want %q", name, joins, got, want)
			}
		}
	}
}

func TestAViewerWhoSkipsTheStartOfABreakLikeTheLastIsToldOfIt(t *testing.T) {
	var late timed.Latecomer
	var told []int
	for n, base := range basesOf(map[int]timed.Event{2: spliceOut, 6: spliceIn, 10: spliceOut}) {
		if n == 15 {
			base = nil // its own events have left no room for reminders
		}
		if n != 10 && len(late.Missed(base, time.Second, uint32(n+1), nil)) > 0 {
			told = append(told, n)
		}
	}
	if !slices.Equal(told, []int{11}) {
		t.Errorf("it is told at %v", told)
	}
}

func TestAViewerWhoSkipsTheEndOfABreakIsToldOfItOnce(t *testing.T) {
	tag := func(list string) timed.Event { return timed.Event{Kind: timed.DateRange, Data: []byte(list)} }
	endless := tag(`ID="a",SCTE35-OUT=0xFC`)
	for name, events := range map[string]map[int]timed.Event{
		"a splice":               {2: spliceOut, 9: spliceIn},
		"its end has another ID": {2: spliceOut, 9: {Kind: timed.SCTE35, Data: mediatest.Splice(2, false, 0)}},
		"a range":                {2: endless, 9: tag(`ID="a",SCTE35-IN=0xFC,DURATION=7`)},
		"a like one follows":     {2: spliceOut, 9: spliceIn, 14: spliceOut},
	} {
		for returns := 9; returns < 14; returns++ {
			var late timed.Latecomer
			var got, want []string
			for n, base := range basesOf(events) {
				if n >= 9 && n < returns {
					continue
				}
				for _, e := range late.Missed(base, time.Second, uint32(n+1), nil) {
					got = append(got, fmt.Sprint(n, e.At, e.Data))
				}
			}
			if returns > 9 {
				want = []string{fmt.Sprint(returns, time.Duration(9-returns)*time.Second+250*time.Millisecond, events[9].Data)}
			}
			if !slices.Equal(got, want) {
				t.Errorf("%s: one who returns at %d is told %q, want %q", name, returns, got, want)
			}
		}
	}
}

func TestAServerListsNothingUntilABaseHasToldItOfAnyBreak(t *testing.T) {
	all := broadcast(100, "vv")
	s := newSite(all[:1], map[uint32]int{all[0].Seq: 0})
	if list, _, _ := s.playlist("1.m3u8"); list != nil {
		t.Errorf("with only a manifest, it lists\n%s", list.plain)
	}
	if list, _, _ := s.play(all[1:], nil).playlist("1.m3u8"); list == nil {
		t.Error("with a base, it lists nothing")
	}
}

// toldAcross returns what viewers are told late, when the second of two encoders' bases follow the first's after a pause of 20 s.
// One has watched all along, and one joins 3 s after the pause.
func toldAcross(first, second [][]byte) (watcher, newcomer []string) {
	all := broadcast(0, strings.Repeat("v", len(first))+"p"+strings.Repeat("v", len(second)-1))
	var origin Marks
	var signed []byte
	var early, late timed.Latecomer
	tell := func(l *timed.Latecomer, h stream.Heading, base []byte) (told []string) {
		for _, e := range l.Missed(base, time.Second, h.Run.Count, Earlier(h, signed)) {
			told = append(told, fmt.Sprint(e.Splice().Way, " ", -e.At))
		}
		return told
	}
	for n, base := range slices.Concat(first, second) {
		origin.Read(all[n].Heading, base)
		if body := origin.Bulletin(signed); body != nil {
			signed = body
		}
		watcher = append(watcher, tell(&early, all[n].Heading, base)...)
		if n >= len(first)+3 {
			newcomer = append(newcomer, tell(&late, all[n].Heading, base)...)
		}
	}
	return watcher, newcomer
}

func TestViewersGoByTheOriginForWhatCameBeforeAChangeOfEncoderOrAPause(t *testing.T) {
	endless := timed.Event{Kind: timed.DateRange, Data: []byte(`ID="a",SCTE35-OUT=0xFC`)}
	on, none := basesOf(map[int]timed.Event{2: endless}), basesOf(nil)
	short := basesOf(map[int]timed.Event{2: spliceOut}) // of 30 s
	ended := basesOf(map[int]timed.Event{2: endless, 6: {Kind: timed.DateRange, Data: []byte(`ID="a",SCTE35-IN=0xFC`)}})
	endedByAnother := basesOf(map[int]timed.Event{2: endless, 6: spliceIn})
	for name, c := range map[string]struct {
		first, second [][]byte
		newcomer      []string
	}{
		"the encoder is restarted in a break":  {on[:10], none[:40], []string{"out 30.75s"}},
		"the feed pauses in a break":           {on[:10], on[10:50], []string{"out 30.75s"}},
		"the break runs out in the pause":      {short[:10], short[10:50], nil},
		"the standby has missed the end":       {ended[:10], on[10:50], nil},
		"that end was a minute before":         {endedByAnother[:70], none[:40], nil},
		"it has missed an end with another ID": {endedByAnother[:10], on[10:50], nil},
	} {
		if watcher, newcomer := toldAcross(c.first, c.second); watcher != nil || !slices.Equal(newcomer, c.newcomer) {
			t.Errorf("if %s, a watcher is told %q, and a newcomer %q, not %q", name, watcher, newcomer, c.newcomer)
		}
	}
}
