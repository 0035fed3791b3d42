package hls

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/video/media"
	"layermesh/internal/video/media/mediatest"
	"layermesh/internal/video/timed"
)

var spliceOut, spliceIn = timed.Event{Kind: timed.SCTE35, Data: mediatest.Splice(1, true, 0)}, timed.Event{Kind: timed.SCTE35, Data: mediatest.Splice(1, false, 0)}

// reminded returns a broadcast as the encoder would have sent it.
func reminded(all []stream.Segment) []stream.Segment {
	var m Reminder
	for i, seg := range all {
		layers := media.Layers(seg, len(seg.Sizes))
		layers[0] = m.Append(layers[0], seg.Format.Segment)
		all[i] = must(seg.Heading.Sign(signer, "final", layers))
	}
	return all
}

func TestAServerThatStartsInABreakListsItAsTheOthersDo(t *testing.T) {
	all := reminded(cued(20, map[int]timed.Event{2: spliceOut}))
	if got := newSite(all[10:], nil).ask("1.m3u8").Body.String(); !strings.Contains(got, "SCTE35-OUT") || got != newSite(all, nil).ask("1.m3u8").Body.String() {
		t.Errorf("its playlist is\n%s", got)
	}
}

// The breaks share an ID. One ends early, and one long after it was planned to.
func TestOneSegmentMakesUpForTheTagsOfAnyThatWereMissed(t *testing.T) {
	tag := func(list string) timed.Event { return timed.Event{Kind: timed.DateRange, Data: []byte(list)} }
	all := reminded(cued(80, map[int]timed.Event{
		2: spliceOut, 9: spliceIn, 14: spliceOut, 62: spliceIn, 4: tag(`ID="a",PLANNED-DURATION=50`), 20: tag(`ID="a",DURATION=16`), 30: tag(`ID="b"`), 33: tag(`ID="b"`),
	}))
	var bases [][]byte
	for _, seg := range all {
		bases = append(bases, media.Layers(seg, 1)[0])
	}
	missing := func(from, to int) map[int]string {
		s, lists := new(Marks), map[int]string{}
		for i, seg := range all {
			if i < from || i >= to {
				s.Read(seg.Heading, bases[i])
				tags := s.ranges.tags(timeline{seg.Heading}.upTo(seg.Seq, listedOf(time.Second)), 0)
				lists[i] = string(tags)
			}
		}
		return lists
	}
	want := missing(0, 0)
	for from := 0; from < len(all); from += 5 {
		for to := from + 1; to < len(all); to += 4 {
			for i, got := range missing(from, to) {
				if got != want[i] {
					t.Fatalf("without segments %d to %d, at %d it lists\n%swhere the others list\n%s", from, to, i, got, want[i])
				}
			}
		}
	}
}

func TestRemindersKeepWithinASegmentsRoomAndKeepTheBreak(t *testing.T) {
	var m Reminder
	base := m.Append(boxes(spliceOut), time.Second)
	for i := range 10 {
		base = m.Append(boxes(timed.Event{Kind: timed.DateRange, Data: fmt.Appendf(nil, `ID="%d",X-A="%01000d"`, i, 0)}), time.Second)
	}
	var ages []uint32
	for age := range timed.Reminders(base) {
		ages = append(ages, age)
	}
	if len(base) > timed.MostBytes || !slices.Equal(ages, []uint32{10, 2, 1}) || len(timed.Events(base)) != 1 {
		t.Errorf("it has %d bytes, and reminders of ages %v", len(base), ages)
	}
}

func FuzzReminders(f *testing.F) {
	var m Reminder
	m.Append(boxes(spliceOut), time.Second)
	f.Add(m.Append(boxes(spliceIn), time.Second))
	h := steady(3)[2].Heading
	f.Fuzz(func(t *testing.T, base []byte) {
		s := new(Marks)
		if s.Read(h, base); len(s.ranges) > mostRanges || slices.ContainsFunc(s.ranges, func(r dateRange) bool { return r.Seq == 0 || r.Seq > h.Seq }) {
			t.Errorf("it keeps %+v", s.ranges)
		}
	})
}
