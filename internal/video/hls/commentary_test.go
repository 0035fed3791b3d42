package hls

import (
	"bytes"
	"strings"
	"testing"

	"layermesh/internal/core/stream"
	"layermesh/internal/network/extras"
	"layermesh/internal/video/media"
	"layermesh/internal/video/media/mediatest"
)

// commentated returns segments that have a commentary, as a server has them which got it only for some.
func commentated(t *testing.T, n int, got func(seq uint32) bool) (all []stream.Segment) {
	for _, seg := range steady(n) {
		h, layers := seg.Heading, media.Layers(seg, len(seg.Sizes))
		track := mediatest.Hush(t, layers[0])
		h.Extras = extras.Extras{Sounds: []extras.Sound{extras.Describe("en", "Home", nil), extras.Describe("en", `"Away", x.m3u8`, track)}}.Encode()
		if seg = must(h.Sign(signer, "final", layers)); got(seg.Seq) {
			seg.Annex = [][]byte{track}
		}
		all = append(all, seg)
	}
	return all
}

func TestACommentaryIsListedOnlyByAServerThatHasIt(t *testing.T) {
	if text := newSite(commentated(t, 12, func(uint32) bool { return false }), nil).ask("live.m3u8").Body.String(); !strings.Contains(text, "1.m3u8") || strings.Contains(text, "AUDIO") {
		t.Errorf("one with none lists\n%s", text)
	}
	s := newSite(commentated(t, 12, func(uint32) bool { return true }), nil)
	s.Admit = admitGood
	const want = `#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="sound",NAME="Home",LANGUAGE="en",AUTOSELECT=YES,DEFAULT=YES
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="sound",NAME="”Away”, x.m3u8",LANGUAGE="en",URI="11.m3u8?token=good"
`
	if text := s.ask("live.m3u8?token=good").Body.String(); !strings.Contains(text, want) || strings.Count(text, `AUDIO="sound"`) != 3 || s.ask("11.m3u8").Code != 403 {
		t.Errorf("it lists\n%s", text)
	}
}

func TestTheMainSoundAndThenSilenceStandInForACommentary(t *testing.T) {
	s := newSite(commentated(t, 12, func(seq uint32) bool { return seq != 8 }), map[uint32]int{10: 0})
	for i, name := range s.list("11.m3u8") {
		want := map[int]string{8: "/10/8-", 10: "/9/10-"}[i+1]
		if to := s.ask(name).Header().Get("Location"); !strings.Contains(to, want) || want == "" && to != "" {
			t.Errorf("%s leads to %q", name, to)
		}
	}
	packets := bytes.Count(mediatest.FFmpeg(t, s.joined(t, "11.m3u8"), "-i", "-", "-map", "0", "-f", "framecrc", "-"), []byte("\n0,"))
	if want := 12 * media.SampleRate / media.PacketSamples; packets < want-1 || packets > want+1 {
		t.Errorf("it has %d packets of sound, want %d", packets, want)
	}
}
