package mediatest

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"layermesh/internal/video/media"
)

// Tones are the pitches, in hertz, of the sound tracks of [Trilingual].
var Tones = []int{500, 1500, 3000}

// Sayings are the words of its two tracks of subtitles, which are marked ara and jpn. The second must stay text.
var Sayings = []string{"هدف!\nيا له من هدف", "ゴール 1 < 2 & 3 > 2"}

// Trilingual writes a file of so many seconds, at 25 frames a second, whose sound tracks are marked eng, spa and cym.
// From 0.6 s to 1.4 s of every 2 s its picture is white, its sound is at a quarter of the level, and any subtitles are shown.
// It has those if the options name their codec.
func Trilingual(t testing.TB, path string, seconds int, options ...string) string {
	const during = `enable='between(mod(t,2),0.59,1.39)'`
	args := []string{"-f", "lavfi", "-i", "color=black:s=256x144:r=25,drawbox=c=white:t=fill:" + during}
	maps := strings.Fields("-map 0 -map 1 -map 2 -map 3 -metadata:s:a:0 language=eng -metadata:s:a:1 language=spa -metadata:s:a:2 language=cym")
	for _, hertz := range Tones {
		args = append(args, "-f", "lavfi", "-i", fmt.Sprintf("sine=%d:r=48000:samples_per_frame=96,volume=0.25:%s", hertz, during))
	}
	for i, language := range []string{"ara", "jpn"} {
		if slices.Contains(options, "-c:s") {
			name := filepath.Join(t.TempDir(), "words.vtt")
			if err := os.WriteFile(name, []byte("WEBVTT\n"+WebVTT(i, 0, seconds)), 0o600); err != nil {
				t.Fatal(err)
			}
			args, maps = append(args, "-i", name), append(maps, "-map", fmt.Sprint(4+i), fmt.Sprint("-metadata:s:s:", i), "language="+language)
		}
	}
	FFmpeg(t, nil, slices.Concat(args, maps, strings.Fields(fmt.Sprint("-c:v libx264 -preset ultrafast -g 25 -c:a aac -t ", seconds)), options, []string{path})...)
	return path
}

// WebVTT returns the cues that one of its tracks has between two seconds, with some markup.
func WebVTT(track, from, to int) (cues string) {
	text := strings.NewReplacer("&", "&amp;", "<", "&lt;", ">", "&gt;").Replace(Sayings[track])
	for s := from &^ 1; s < to; s += 2 {
		cues += fmt.Sprintf("\n%02d:%02d.600 --> %02d:%02d.400 line:80%%\n<i>%s</i>\n", s/60, s%60, s/60, s%60+1, text)
	}
	return cues
}

func levels(sound []byte) (all []float64) {
	for sample := range slices.Chunk(sound, media.SampleLen) {
		all = append(all, float64(int16(binary.LittleEndian.Uint16(sample))))
	}
	return all
}

// Pitch returns that of some raw sound, to the nearest 500 Hz.
func Pitch(sound []byte) int {
	rises, last, all := 0, 0.0, levels(sound)
	for _, level := range all {
		if last < 0 && level >= 0 {
			rises++
		}
		last = level
	}
	return 500 * int(math.Round(float64(rises)*media.SampleRate/float64(max(len(all), 1))/500))
}

// Loudness returns the mean level of some raw sound.
func Loudness(sound []byte) (mean float64) {
	all := levels(sound)
	for _, level := range all {
		mean += math.Abs(level) / float64(len(all))
	}
	return mean
}

// Hush returns a commentary of silence that fits a base.
func Hush(t testing.TB, base []byte) []byte {
	r := media.NewReader(bytes.NewReader(base))
	r.Next() // the pictures
	sound, err := r.Next()
	for _, s := range sound.Samples {
		s.Payload = media.Silence(media.Channels)
	}
	track, unwritten := sound.Append(nil, 1)
	if err != nil || unwritten != nil {
		t.Fatal(err, unwritten)
	}
	return track
}
