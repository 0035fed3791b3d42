package playlist

import (
	"net/url"
	"strings"
	"testing"
)

var atCDN = provenance{address: &url.URL{Scheme: "https", Host: "cdn.example", Path: "/live/a.m3u8"}}

func TestEachWayOfMarkingABreakIsRead(t *testing.T) {
	const out = `#EXT-X-DATERANGE:ID="1",START-DATE="2030-01-01T00:00:02Z",SCTE35-OUT=0xFC`
	for tags, want := range map[string]string{ // a file of 2 s follows each bar
		"|#EXT-X-CUE-OUT:4||||":                                                           "-##--",
		"|#EXT-X-CUE-OUT:DURATION=30|#EXT-X-CUE-IN||":                                     "-#--",
		"#EXT-X-CUE-OUT-CONT:8/30|#EXT-X-CUE-OUT-CONT:10/30||":                            "##-",
		"||#EXT-X-CUE-IN||":                                                               "##--",
		"#EXT-X-CUE-OUT:2|#EXT-X-CUE-IN\n#EXT-X-CUE-OUT:2||":                              "##-",
		"|#EXT-X-SCTE35:CUE=\"x\",CUE-OUT=YES||#EXT-X-SCTE35:CUE-IN=YES|":                 "-##-",
		`#EXT-X-CUE:TYPE="SpliceOut",DURATION=30,ELAPSED=26|||`:                           "##-",
		"|#EXT-X-DISCONTINUITY||":                                                         "---",
		out + ",PLANNED-DURATION=4||||":                                                   "-##-",
		out + `,PLANNED-DURATION=60||#EXT-X-DATERANGE:ID="1",DURATION=2,SCTE35-IN=0xFC||`: "-#--",
		`#EXT-X-DATERANGE:ID="half",START-DATE="2030-01-01T00:00:00Z",DURATION=60||`:      "--",
	} {
		text := "#EXTM3U\n#EXT-X-PROGRAM-DATE-TIME:2030-01-01T00:00:00Z\n" + strings.ReplaceAll(tags, "|", "\n#EXTINF:2,\na.ts\n")
		files, err := hlsFiles([]byte(text), route{address: atCDN.address}, atCDN)
		got := ""
		for _, f := range files.All {
			got += map[bool]string{true: "#", false: "-"}[f.InBreak]
		}
		if err != nil || got != want {
			t.Errorf("%s: got %s, %v", tags, got, err)
		}
	}
}

func FuzzFilesAsTheyAre(f *testing.F) {
	f.Add("#EXTM3U\n#EXT-X-SKIP:SKIPPED-SEGMENTS=2\n#EXT-X-CUE-OUT:4\n#EXT-X-GAP\n#EXTINF:2,\na.ts\n#EXT-X-CUE-IN\n")
	f.Add(`<MPD><Period duration="PT9S"><EventStream schemeIdUri="scte35"><Event duration="2"/></EventStream><AdaptationSet contentType="video">` +
		`<SegmentTemplate media="$Number$" duration="2"/><Representation id="1"/></AdaptationSet></Period></MPD>`)
	f.Fuzz(func(t *testing.T, text string) {
		hlsFiles([]byte(text), route{address: atCDN.address}, atCDN)
		all, _ := dashListings([]byte(text), atCDN.address, atCDN)
		for _, l := range latest(all, 2) {
			if files, _ := dashFiles([]byte(text), l.Name, atCDN); len(files.All) > mostFiles {
				t.Errorf("%d files", len(files.All))
			}
		}
	})
}

func TestAnEventOfDASHCoversLaterPeriods(t *testing.T) {
	const event = `<EventStream schemeIdUri="urn:scte:scte35:2014:xml+bin"><Event duration="8"/></EventStream>`
	const set = `<AdaptationSet contentType="video"><SegmentTemplate media="$Number$" duration="2"/><Representation id="1"/></AdaptationSet></Period>`
	const period = `<Period duration="PT4S">`
	files, err := dashFiles([]byte("<MPD>"+period+set+period+event+set+period+set+period+set+"</MPD>"), "video", atCDN)
	var breaks Breaks
	got := ""
	for i, f := range files.All {
		if i >= 4 { // the event's period may have gone
			f.Cue = Cue{}
		}
		got += map[bool]string{true: "#", false: "-"}[files.All[i].InBreak] + map[bool]string{true: "#", false: "-"}[breaks.Next(f)]
	}
	if err != nil || got != "----########----" {
		t.Errorf("got %s, %v", got, err)
	}
}
