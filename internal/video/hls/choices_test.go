package hls

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/network/extras"
	"layermesh/internal/video/media"
	"layermesh/internal/video/media/mediatest"
)

// withChoices returns eight groups of two segments, with a commentary of silence that the feed lacks in the ninth, and subtitles.
func withChoices(t *testing.T) []stream.Segment {
	label := extras.Label{Language: "cy", Name: `"Cymraeg", S4C`}
	all, feed := inGroups(mediatest.Groups(t, 0, 16, 108, 180), strings.Repeat("v", 16))
	for i, g := range feed {
		layers, track := slices.Clone(g.Layers), mediatest.Hush(t, g.Layers[0])
		if i == 8 {
			track = nil
		}
		layers[0], _ = media.Subtitles{Label: label, Cues: []media.Cue{{From: time.Second / 4, To: time.Second / 2, Text: "<b>Gôl</b> --> &"}}}.Append(layers[0])
		h := all[i].Heading
		h.Extras = extras.Extras{Sounds: []extras.Sound{{Label: extras.Label{Language: "en", Name: "English"}}, extras.Describe(label, track)}}.Encode()
		all[i] = must(h.Sign(signer, "final", layers))
		all[i].Annex = [][]byte{track}
	}
	return all
}

func TestCommentariesAndSubtitlesAreListedWithTheVariantsParts(t *testing.T) {
	t.Parallel()
	s := newSite(withChoices(t), nil)
	master := s.ask("live.m3u8").Body.String()
	for _, want := range []string{
		`#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="sound",NAME="English",LANGUAGE="en",AUTOSELECT=YES,DEFAULT=YES` + "\n",
		`#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="sound",NAME="”Cymraeg”, S4C",LANGUAGE="cy",AUTOSELECT=YES,URI="sound-1.m3u8"`,
		`#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID="text",NAME="”Cymraeg”, S4C",LANGUAGE="cy",AUTOSELECT=YES,URI="text-1.m3u8"`,
		`AUDIO="sound",SUBTITLES="text"` + "\n1.m3u8",
	} {
		if !strings.Contains(master, want) {
			t.Errorf("%s is not in\n%s", want, master)
		}
	}
	pictures := s.ask("1.m3u8").Body.String()
	if got := s.ask("sound-1.m3u8").Body.String(); got != strings.ReplaceAll(pictures, "v1/1/", "v1/11/") || s.ask("text-1.m3u8").Body.String() != strings.ReplaceAll(pictures, ".ts", ".vtt") {
		t.Errorf("the playlist is\n%s\nbeside\n%s", got, pictures)
	}
	if main, other := mediatest.Times(t, s.joined(t, "1.m3u8"), "a"), mediatest.Times(t, s.joined(t, "sound-1.m3u8"), "a"); !slices.Equal(main, other) {
		t.Errorf("the main sound is at %v, and the commentary at %v", main, other)
	}
	const cue = "\n&lt;b&gt;Gôl&lt;/b&gt; --&gt; &amp;\n"
	want := "WEBVTT\nX-TIMESTAMP-MAP=MPEGTS:1350000,LOCAL:00:00:00.000\n\n00:00:00.250 --> 00:00:00.500" + cue + "\n00:00:01.250 --> 00:00:01.500" + cue
	if resp, got := s.get(s.list("text-1.m3u8")[0]); string(got) != want || !strings.HasPrefix(resp.Header.Get("Content-Type"), "text/vtt") {
		t.Errorf("the subtitles are\n%s", got)
	}
}

// A cache keeps whatever any server gives for an address.
func TestAServerThatLacksACommentaryPointsToTheMainSoundOrToABlank(t *testing.T) {
	t.Parallel()
	all := withChoices(t)
	whole := newSite(all, nil)
	all[7].Annex = nil
	s := newSite(all, map[uint32]int{all[10].Seq: 0})
	for list, want := range map[string]string{"sound-1.m3u8": "11 10 11 9 11 11", "text-1.m3u8": "1 1 1 0 1 1"} {
		var got []string
		for _, name := range s.list(list) {
			resp, body := s.get(name)
			at := strings.TrimPrefix(resp.Request.URL.Path, folder)
			if _, other := whole.get(at); resp.StatusCode != 200 || !bytes.Equal(body, other) {
				t.Errorf("%s draws %s, or has two contents", at, resp.Status)
			}
			got = append(got, strings.Split(at, "/")[1])
		}
		if strings.Join(got, " ") != want {
			t.Errorf("%s leads to %v", list, got)
		}
	}
	mediatest.FFmpeg(t, s.joined(t, "sound-1.m3u8"), "-xerror", "-i", "-", "-f", "null", "-")
}
