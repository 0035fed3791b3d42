package playlist

import (
	"fmt"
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
		all, _ := dashListings([]byte(text), atCDN.address, atCDN, nil)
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

// period returns one of two files, with pictures of a height, and any message of SCTE-35 at its start.
func period(height int, event string) string {
	if event != "" {
		event = `<EventStream schemeIdUri="urn:scte:scte35:2013:xml"><Event` + event + `</Event></EventStream>`
	}
	return fmt.Sprintf(`<Period duration="PT4S">%s<AdaptationSet contentType="video"><SegmentTemplate media="$Number$" duration="2"/>`+
		`<Representation id="1" height="%d"/></AdaptationSet></Period>`, event, height)
}

// breaksIn follows a live manifest that holds one period at a time, and then one that holds them all.
func breaksIn(t *testing.T, periods ...string) (got string) {
	var breaks Breaks
	for _, held := range append(periods, strings.Join(periods, "")) {
		files, err := dashFiles([]byte("<MPD>"+held+"</MPD>"), "360p", atCDN)
		if err != nil {
			t.Fatal(err)
		}
		for _, f := range files.All {
			got += map[bool]string{true: "#", false: "-"}[breaks.Next(f)]
		}
	}
	return got
}

func TestABreakOfDASHWithNoLengthLastsUntilItsSpliceIn(t *testing.T) {
	const insert = `><s:SpliceInfoSection><s:SpliceInsert outOfNetworkIndicator="%s"/></s:SpliceInfoSection>`
	const signal = `><SpliceInfoSection><TimeSignal/><SegmentationDescriptor segmentationTypeId="%d"/></SpliceInfoSection>`
	in := fmt.Sprintf(insert, "false")
	for out, in := range map[string]string{
		fmt.Sprintf(insert, "true"): in,
		fmt.Sprintf(signal, 0x34):   fmt.Sprintf(signal, 0x35),
	} {
		if got := breaksIn(t, period(360, ""), period(360, out), period(360, ""), period(360, in)); got != "--####----####--" {
			t.Errorf("%s: got %s", out, got)
		}
	}
}

func TestABreakOfDASHHasTheLengthThatItsMessagePlans(t *testing.T) {
	// This is the splice_insert among the standard's samples.
	e := event{Text: "\n/DAvAAAAAAAA///wFAVIAACPf+/+c2nALv4AUsz1AAAAAAAKAAhDVUVJAAABNWLbowo=\n"}
	if s := e.splice(); s.Way != "out" || int(s.Duration.Seconds()) != 60 {
		t.Errorf("got %+v", s)
	}
}

func TestABreakOfDASHIsSeenThoughItsPicturesHaveOtherSizes(t *testing.T) {
	advert := period(480, ` duration="4">`)
	if got := breaksIn(t, period(360, ""), advert, period(360, ""), period(480, "")); got != "--##----##--" {
		t.Errorf("got %s", got)
	}
	s := NewSession(new(Client), atCDN.address)
	for _, held := range []string{period(360, ""), advert} {
		if all, err := s.dashListings([]byte("<MPD>"+held+"</MPD>"), atCDN); err != nil || all[0].Name != "360p" {
			t.Errorf("got %v, %v", all, err)
		}
	}
}
