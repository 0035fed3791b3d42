package playlist

import (
	"fmt"
	"testing"

	"layermesh/internal/lab/known"
)

func TestABreakEndsWhereItsLastTagSays(t *testing.T) {
	const begins = `ID="b",START-DATE="2030-01-01T00:00:01Z",SCTE35-OUT=0x1,X-WHO="` + "\U0001F3C3\u200d\u2640\""
	for closing, want := range map[string]string{
		`ID="b",DURATION=2,SCTE35-IN=0x2`:    `ID="b",DURATION=2,SCTE35-IN=0x2`,
		`ID="b",SCTE35-IN=0x2`:               `ID="b",SCTE35-IN=0x2`,
		begins + `,DURATION=2,SCTE35-IN=0x2`: "ID=\"b\",X-WHO=\"\U0001F3C3\u200d\u2640\",DURATION=2,SCTE35-IN=0x2",
	} {
		f := follow(nil, fmt.Sprintf("#EXTM3U\n#EXT-X-PROGRAM-DATE-TIME:2030-01-01T00:00:00Z\n%s#EXT-X-DATERANGE:%s\n%[1]s%[1]s#EXT-X-DATERANGE:%[3]s\n%[1]s", "#EXTINF:1,\na\n", begins, closing)+ended)
		for n := range 4 {
			if s, err := f.Next(t.Context()); err != nil || len(s.Events) != n%2 || n == 3 && string(s.Events[0].Data) != want {
				t.Errorf("with %s, segment %d has %q (%v)", closing, n, s.Events, err)
			}
		}
	}
}

func TestAnInterstitialKeepsOnlyAnAddressThatIsPublic(t *testing.T) {
	base, _ := Address("http://packager/PATH/list?token=SECRET")
	for address, kept := range map[string]bool{"http://ads/a?id=1": true, "a.m3u8": false, "http://packager/a?token=SECRET": false} {
		text := fmt.Sprintf("#EXTM3U\n#EXT-X-DATERANGE:ID=\"a\",X-ASSET-URI=%q\n#EXTINF:1,\na\n", address)
		d, _ := readDocument([]byte(text), base, base, nil)
		if l, _ := parseList(d, list{}); (l.ranges[0].Get("X-ASSET-URI") == address) != kept {
			t.Errorf("with %s, it has %s", address, l.ranges[0].Attributes)
		}
	}
}

// Known issue feed-interstitial (feed): An interstitial with a relative address does not play, since resolving that would publish the feed's own.

func TestAnInterstitialWithARelativeAddressIsCarried(t *testing.T) {
	if known.Bug(t, "feed-interstitial", `has no address`) {
		return
	}
	base, _ := Address("http://packager/live/list")
	d, _ := readDocument([]byte("#EXTM3U\n#EXT-X-DATERANGE:ID=\"a\",X-ASSET-URI=\"ads/a.m3u8\"\n#EXTINF:1,\na\n"), base, base, nil)
	if l, _ := parseList(d, list{}); l.ranges[0].Get("X-ASSET-URI") == "" {
		t.Error("it has no address")
	}
}
