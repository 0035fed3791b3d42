package hls

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/network/extras"
	"layermesh/internal/network/objects"
	"layermesh/internal/video/media"
	"layermesh/internal/video/media/mediatest"
)

var label = extras.Label{Language: "cy", Name: `"Cymraeg", S4C`}
var number = fmt.Sprint(objects.TrackNumber(label))

// withChoices returns eight groups of two segments, with a commentary of silence that the feed lacks in the ninth, and subtitles.
func withChoices(t *testing.T) []stream.Segment {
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
		`#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="sound",NAME="”Cymraeg”, S4C",LANGUAGE="cy",AUTOSELECT=YES,URI="sound-` + number + `.m3u8"`,
		`#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID="text",NAME="”Cymraeg”, S4C",LANGUAGE="cy",AUTOSELECT=YES,URI="text-` + number + `.m3u8"`,
		`AUDIO="sound",SUBTITLES="text"` + "\n1.m3u8",
	} {
		if !strings.Contains(master, want) {
			t.Errorf("%s is not in\n%s", want, master)
		}
	}
	pictures := s.ask("1.m3u8").Body.String()
	sounds := strings.ReplaceAll(pictures, "v1/1/", "v1/"+number+"/")
	if got := s.ask("sound-" + number + ".m3u8").Body.String(); got != sounds || s.ask("text-"+number+".m3u8").Body.String() != strings.ReplaceAll(sounds, ".ts", ".vtt") {
		t.Errorf("the playlist is\n%s\nbeside\n%s", got, pictures)
	}
	if main, other := mediatest.Times(t, s.joined(t, "1.m3u8"), "a"), mediatest.Times(t, s.joined(t, "sound-"+number+".m3u8"), "a"); !slices.Equal(main, other) {
		t.Errorf("the main sound is at %v, and the commentary at %v", main, other)
	}
	const cue = "\n&lt;b&gt;Gôl&lt;/b&gt; --&gt; &amp;\n"
	want := "WEBVTT\nX-TIMESTAMP-MAP=MPEGTS:1350000,LOCAL:00:00:00.000\n\n00:00:00.250 --> 00:00:00.500" + cue + "\n00:00:01.250 --> 00:00:01.500" + cue
	if resp, got := s.get(s.list("text-" + number + ".m3u8")[0]); string(got) != want || !strings.HasPrefix(resp.Header.Get("Content-Type"), "text/vtt") {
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
	for list, want := range map[string]string{
		"sound-" + number + ".m3u8": "N 10 N 9 N N", "text-" + number + ".m3u8": "N N N 0 N N",
		"sound-1.m3u8": "11 10 11 9 11 11", "text-1.m3u8": "1 1 1 0 1 1",
	} {
		var got []string
		for _, name := range s.list(list) {
			resp, body := s.get(name)
			at := strings.TrimPrefix(resp.Request.URL.Path, folder)
			if _, other := whole.get(at); resp.StatusCode != 200 || !bytes.Equal(body, other) {
				t.Errorf("%s draws %s, or has two contents", at, resp.Status)
			}
			got = append(got, strings.Split(at, "/")[1])
		}
		if strings.Join(got, " ") != strings.ReplaceAll(want, "N", number) {
			t.Errorf("%s leads to %v", list, got)
		}
	}
	for _, list := range []string{"sound-" + number + ".m3u8", "sound-1.m3u8"} {
		mediatest.FFmpeg(t, s.joined(t, list), "-xerror", "-i", "-", "-f", "null", "-")
	}
}

// A television reads the master playlist once. Another encoder then lists another language in the first place.
func TestAPlaylistKeepsItsLanguage(t *testing.T) {
	t.Parallel()
	all, spanish := withChoices(t), extras.Label{Language: "es", Name: "Español"}
	before := newSite(all, nil)
	for i := 12; i < len(all); i++ {
		h := all[i].Heading
		h.Extras = extras.Extras{Sounds: append(extras.Sounds(h)[:1], extras.Describe(spanish, nil), extras.Sounds(h)[1])}.Encode()
		annex := [][]byte{nil, all[i].Annex[0]}
		all[i] = must(h.Sign(signer, "final", media.Layers(all[i], len(all[i].Sizes))))
		all[i].Annex = annex
	}
	_, name, _ := strings.Cut(before.ask("live.m3u8").Body.String(), `URI="`)
	name, _, _ = strings.Cut(name, `"`)
	if !bytes.Equal(newSite(all, nil).joined(t, name), before.joined(t, name)) {
		t.Errorf("%s has other sound", name)
	}
	first, after := before.ask("sound-1.m3u8").Body.String(), newSite(all, nil).ask("sound-1.m3u8").Body.String()
	if first != after {
		t.Errorf("the first position's playlist was\n%s\nand is\n%s", first, after)
	}
}

// Relays of any release may be behind one cache.
func TestThePlaylistsOfPositionsKeepTheirReleasedAddresses(t *testing.T) {
	t.Parallel()
	s := newSite(withChoices(t), nil)
	for kind, folder := range map[string]string{"sound-": "v1/11/", "text-": "v1/1/"} {
		want := strings.ReplaceAll(s.ask(kind+number+".m3u8").Body.String(), "v1/"+number+"/", folder)
		if got := s.ask(kind + "1.m3u8").Body.String(); got != want {
			t.Errorf("the playlist is\n%s\nand not\n%s", got, want)
		}
		if !bytes.Equal(s.joined(t, kind+"1.m3u8"), s.joined(t, kind+number+".m3u8")) {
			t.Errorf("%s1 has other contents than its label's", kind)
		}
	}
}
