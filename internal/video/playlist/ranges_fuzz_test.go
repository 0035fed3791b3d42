package playlist

import (
	"strings"
	"testing"
	"unicode"
)

func FuzzDateRanges(f *testing.F) {
	f.Add("2027-01-01T12:00:00Z", `ID="a",START-DATE="2027-01-01T12:00:01Z",SCTE35-OUT=0xFC`)
	f.Add("2027-01-01T12:00:00.000+0100", `ID="a",START-DATE="2027-01-01T10:59:00Z",END-DATE="2027-01-01T11:00:01Z",SCTE35-IN=0xFC`)
	f.Add("2027-01-01T12:00:00Z", `ID="a",START-DATE="2027-01-01T11:59:00Z",DURATION=61.5,SCTE35-IN=0xFC`)
	f.Fuzz(func(t *testing.T, date, attributes string) {
		l, err := parseText("#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-PROGRAM-DATE-TIME:" + date + "\n#EXT-X-DATERANGE:" + attributes + "\n#EXTINF:2,\na.ts\n#EXTINF:2,\nb.ts\n")
		if err != nil {
			return
		}
		follower, told := &Follower{list: l}, 0
		for _, e := range l.entries {
			for _, event := range follower.events(e) {
				if told++; event.At < 0 || event.At > max(e.length, 0) || strings.ContainsFunc(string(event.Data), unicode.IsControl) {
					t.Errorf("a segment of %v has %q at %v", e.length, event.Data, event.At)
				}
			}
		}
		if len(l.entries) == 2 && told > len(l.ranges) {
			t.Errorf("%d ranges gave %d events", len(l.ranges), told)
		}
	})
}
