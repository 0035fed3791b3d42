package media_test

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"layermesh/internal/network/extras"
	"layermesh/internal/video/clip"
	"layermesh/internal/video/media"
	"layermesh/internal/video/media/mediatest"
)

var english, spanish = extras.Label{Language: "en", Name: "English"}, extras.Label{Language: "es-MX", Name: "Español"}

func TestACommentaryThatCouldNotStandInIsRefused(t *testing.T) {
	base := clip.Segment(0, []int{0})[0]
	labelled, track := media.AppendSound(base, english, nil), mediatest.Hush(t, base)
	many := labelled
	for _, name := range strings.Fields("a b c d e") {
		many = media.AppendSound(many, extras.Label{Language: "es", Name: name}, track)
	}
	for want, handed := range map[string][]byte{
		"the rate, start and length": media.AppendSound(labelled, spanish, mediatest.Hush(t, clip.Segment(1, []int{0})[0])),
		"must be AAC":                media.AppendSound(labelled, spanish, []byte("noise")),
		"only the label":             media.AppendSound(base, spanish, track),
		"two tracks are named":       media.AppendSound(labelled, english, track),
		"one line":                   media.AppendSound(labelled, extras.Label{Language: "es", Name: "a\n#EXT-X-ENDLIST"}, track),
		"over 4":                     many,
	} {
		if _, _, _, err := media.SplitSounds(handed); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func FuzzTracksInABase(f *testing.F) {
	base := clip.Segment(0, []int{0})[0]
	subtitled, _ := media.Subtitles{Label: spanish, Cues: []media.Cue{{To: time.Second, Text: "¡Gol!"}}}.Append(nil)
	f.Add(media.AppendSound(media.AppendSound(subtitled, english, nil), spanish, mediatest.Hush(f, base)))
	f.Fuzz(func(t *testing.T, boxes []byte) {
		if rest, sounds, tracks, err := media.SplitSounds(slices.Concat(base, boxes)); err == nil && (!bytes.HasPrefix(rest, base) || len(tracks) != max(len(sounds)-1, 0)) {
			t.Errorf("%d sounds have %d tracks, and leave %d bytes", len(sounds), len(tracks), len(rest))
		}
		for _, track := range media.ReadSubtitles(boxes) {
			if again, dropped := track.Append(nil); dropped == 0 && !reflect.DeepEqual(media.ReadSubtitles(again), []media.Subtitles{track}) {
				t.Errorf("%+v is not read back", track)
			}
			if file := string(media.AppendWebVTT(nil, track.Cues, 0)); strings.Contains(file, "<") || strings.Count(file, "-->") != len(track.Cues) {
				t.Errorf("the words are not only text in %q", file)
			}
		}
	})
}

// The commentary is silence. It is first offered in the second segment, and is missing from the third.
func TestAFilmKeepsEachCommentaryAndTrackOfSubtitles(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "movie.mp4"))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	m, half := media.NewMovie(file), time.Second/2
	for n, cues := range [][]media.Cue{nil, {{From: half, To: time.Second, Text: "¡Gol!\nهدف"}}, {{To: half, Text: "¡Gol!\nهدف"}}, nil} {
		layers := clip.Segment(n, []int{0})
		sounds, annex := []extras.Sound{{Label: english}, {Label: spanish}}, [][]byte{mediatest.Hush(t, layers[0])}
		if n%2 == 0 {
			sounds, annex = sounds[:n], nil
		}
		if n > 0 {
			layers[0], _ = media.Subtitles{Label: spanish, Cues: cues}.Append(slices.Clip(layers[0]))
		}
		if err := m.AddWith(layers, sounds, annex); err != nil {
			t.Fatal(err)
		}
	}
	if err := m.Finish(); err != nil {
		t.Fatal(err)
	}
	streams, _ := exec.Command("ffprobe", "-v", "error", "-of", "csv=p=0", "-show_entries", "stream=codec_name:stream_disposition=default:stream_tags=language", file.Name()).CombinedOutput()
	if got := strings.Join(strings.Fields(string(streams)), " "); got != "h264,1,und aac,1,eng aac,0,spa mov_text,0,spa" {
		t.Errorf("it has %s", got)
	}
	main, other := decoded(t, file.Name(), "a:0"), decoded(t, file.Name(), "a:1")
	if quarter := len(main) / 4; len(main) != len(other) || !slices.Equal(main[:quarter-1], other[:quarter-1]) || other[quarter+9] != other[3*quarter+9] || other[quarter+9] == other[2*quarter+9] {
		t.Errorf("the main sound is %v, and the commentary %v", main, other)
	}
	words := string(mediatest.FFmpeg(t, nil, "-copyts", "-i", file.Name(), "-map", "0:s", "-f", "webvtt", "-"))
	if first := mediatest.Times(t, mediatest.FFmpeg(t, nil, "-copyts", "-i", file.Name(), "-map", "v", "-c", "copy", "-f", "matroska", "-"), "v")[0]; !strings.Contains(words, "\n00:01.500 --> 00:02.500\n¡Gol!\nهدف\n") || first != 0 {
		t.Errorf("the pictures begin at %v, and the subtitles are\n%s", first, words)
	}
}
