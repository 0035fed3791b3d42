package hls

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/video/media"
	"layermesh/internal/video/media/mediatest"
	"layermesh/internal/video/timed"
)

// cued returns a broadcast with an event a quarter of a second into each of some segments.
func cued(segments int, events map[int]timed.Event) []stream.Segment {
	return withEvents(steady(segments), events)
}

func withEvents(all []stream.Segment, events map[int]timed.Event) []stream.Segment {
	for i, e := range events {
		layers := media.Layers(all[i], len(all[i].Sizes))
		e.At = time.Second / 4
		layers[0] = timed.Append(layers[0], []timed.Event{e}, nil)
		all[i] = must(all[i].Heading.Sign(signer, "final", layers))
	}
	return all
}

// tags returns the lines that a playlist of some segments has.
func (all ranges) tags(listed []entry, after uint32) (lines []byte) {
	for _, r := range all.within(listed, after) {
		lines = append(lines, r.tag()...)
	}
	return lines
}

// wantRanges checks a playlist's tags, with the parts that are long and dull left out.
func (s site) wantRanges(t *testing.T, want ...string) {
	t.Helper()
	var got []string
	for line := range strings.Lines(s.ask("1.m3u8").Body.String()) {
		if list, is := strings.CutPrefix(strings.TrimSpace(line), "#EXT-X-DATERANGE:"); is {
			got = append(got, regexp.MustCompile(`=0xFC\w+|17987616|2027-01-01T00:00:|"`).ReplaceAllString(list, ""))
		}
	}
	if !slices.Equal(got, want) {
		t.Errorf("got  %q\nwant %q", got, want)
	}
}

func TestABreakIsListedForAsLongAsItLastsAndItsEndHasItsID(t *testing.T) {
	out, in := timed.Event{Kind: timed.SCTE35, Data: mediatest.Splice(1, true, 0)}, timed.Event{Kind: timed.SCTE35, Data: mediatest.Splice(1, false, 0)}
	s, all := newSite(nil, nil), cued(40, map[int]timed.Event{2: out, 22: in, 24: out})
	const first, second = "ID=splice-1-02250,START-DATE=02.250Z,", "ID=splice-1-24250,START-DATE=24.250Z,"
	const begins = "PLANNED-DURATION=30.000,SCTE35-OUT"
	s.play(all[:20], nil).wantRanges(t, first+begins)
	s.play(all[20:26], nil).wantRanges(t, first+begins, first+"SCTE35-IN,DURATION=20.000", second+begins)
	s.play(all[26:], nil).wantRanges(t, second+begins)
	newSite(all[10:24], nil).wantRanges(t, "ID=splice-1-22250,START-DATE=22.250Z,SCTE35-IN")
}

func TestASourcesDateRangeKeepsItsAttributesAndAddsNoLine(t *testing.T) {
	tag := func(list string) timed.Event { return timed.Event{Kind: timed.DateRange, Data: []byte(list)} }
	s := newSite(cued(8, map[int]timed.Event{1: tag(`ID="a",X-N="1, 2"`), 3: tag(`ID="a",DURATION=2`), 5: tag("ID=\"a\",X-N=3,X-BAD=\"\n#EXT-X-ENDLIST\n\"")}), nil)
	s.wantRanges(t, "ID=a-01250,START-DATE=01.250Z,X-N=1, 2", "ID=a-01250,START-DATE=01.250Z,DURATION=2", "ID=a-05250,START-DATE=05.250Z,X-N=3")
	if strings.Contains(s.ask("1.m3u8").Body.String(), endList) {
		t.Error("a date range has ended the playlist")
	}
}

func TestFFmpegFindsID3AtItsPicture(t *testing.T) {
	s := newSite(cued(6, map[int]timed.Event{0: {Kind: timed.ID3, Data: mediatest.Tag}, 2: {Kind: timed.ID3, Data: mediatest.Tag}}), nil)
	packets := mediatest.FFmpeg(t, s.joined(t, "2.m3u8"), "-xerror", "-copyts", "-i", "-", "-map", "0:d", "-c", "copy", "-f", "framecrc", "-")
	for _, seconds := range []float64{11.25, 13.25} {
		if !strings.Contains(string(packets), fmt.Sprintf(" %.0f,", 90_000*seconds)) {
			t.Errorf("there is no tag at %v s in\n%s", seconds, packets)
		}
	}
}

func TestAnOpenBreakOutlastsAnyNumberOfShortRanges(t *testing.T) {
	var all ranges
	all.add(mark{1, kickOff, spliceOut})
	last := entry{seq: 1, date: kickOff}
	for i := range mostRanges + 8 {
		last.seq, last.date = last.seq+1, last.date+time.Second/2
		all.add(mark{last.seq, last.date, timed.Event{Kind: timed.DateRange, Data: fmt.Appendf(nil, `ID="%d"`, i)}})
	}
	if tags := all.tags([]entry{last}, 0); !strings.Contains(string(tags), "SCTE35-OUT") || len(all) > mostRanges {
		t.Errorf("it keeps %d, and lists\n%s", len(all), tags)
	}
}

// RFC 8216, 6.2.1. It also puts each tag beside its segment, where a server that inserts advertisements looks for it.
func TestANewTagIsAppendedAndAnOldOneKeepsItsPlace(t *testing.T) {
	s, all := newSite(nil, nil), cued(40, map[int]timed.Event{8: spliceOut, 22: spliceIn})
	body := func(n int) []string {
		return strings.Fields(s.play(all[n:n+1], nil).ask("1.m3u8").Body.String())[5:]
	}
	s.play(all[:6], nil)
	before := body(6)
	for n := 7; n < len(all); n++ {
		now := body(n)
		kept := slices.DeleteFunc(before, func(line string) bool { return !slices.Contains(now, line) || strings.HasPrefix(line, "#EXTINF") })
		rest := slices.DeleteFunc(slices.Clone(now), func(line string) bool { return strings.HasPrefix(line, "#EXTINF") })
		if !slices.Equal(rest[:len(kept)], kept) {
			t.Fatalf("%q became %q", kept, rest)
		}
		before = now
	}
}

func TestTwoSignalsForOneFrameHaveAnIDEach(t *testing.T) {
	var all ranges
	for _, event := range []int{7, 8} {
		all.add(mark{Seq: 1, Event: timed.Event{Kind: timed.SCTE35, Data: mediatest.Signal(timed.Second, event)}})
	}
	if len(all) != 2 || all[0].id == all[1].id {
		t.Errorf("they are %+v", all)
	}
}

func TestABreakThatHasEndedIsNotRepeatedWithoutItsEnd(t *testing.T) {
	tag := func(list string) timed.Event { return timed.Event{Kind: timed.DateRange, Data: []byte(list)} }
	for name, events := range map[string]map[int]timed.Event{
		"its end has another ID": {2: tag(`ID="a",SCTE35-OUT=0xFC`), 5: tag(`ID="b",SCTE35-IN=0xFC`)},
		"its start came twice":   {2: tag(`ID="a",SCTE35-OUT=0xFC`), 3: tag(`ID="a",SCTE35-OUT=0xFC`), 5: tag(`ID="a",SCTE35-IN=0xFC`)},
	} {
		for n := 6; n < 60; n++ {
			events[n] = tag(fmt.Sprintf(`ID="%d"`, n))
		}
		for n, base := range basesOf(events)[6:] {
			if told := new(timed.Latecomer).Missed(base, time.Second, math.MaxUint32, nil); len(told) > 0 {
				t.Fatalf("%s: one who joins at %d is told %q", name, 6+n, told[0].Data)
			}
		}
	}
}
