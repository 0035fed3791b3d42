package mediatest

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"layermesh/internal/video/media"
)

// Tones are the pitches, in hertz, of the sound tracks of [Trilingual].
var Tones = []int{500, 1500, 3000}

// Trilingual returns a file of so many seconds, whose sound tracks are marked eng, spa and cym.
func Trilingual(t testing.TB, name string, seconds int, options ...string) string {
	path := filepath.Join(t.TempDir(), name)
	FFmpeg(t, nil, slices.Concat(strings.Fields(fmt.Sprintf(`-f lavfi -i testsrc2=s=256x144:r=25 -f lavfi -i sine=%d -f lavfi -i sine=%d -f lavfi -i sine=%d -t %d
		-map 0 -map 1 -map 2 -map 3 -c:v libx264 -preset ultrafast -g 25 -c:a aac -ar 48000
		-metadata:s:a:0 language=eng -metadata:s:a:1 language=spa -metadata:s:a:2 language=cym`, Tones[0], Tones[1], Tones[2], seconds)), options, []string{path})...)
	return path
}

// Pitch returns that of some raw sound, to the nearest 500 Hz.
func Pitch(sound []byte) int {
	rises, last := 0, int16(0)
	for sample := range slices.Chunk(sound, media.SampleLen) {
		level := int16(binary.LittleEndian.Uint16(sample))
		if last < 0 && level >= 0 {
			rises++
		}
		last = level
	}
	return 500 * int(math.Round(float64(rises)*media.SampleRate/float64(max(len(sound)/media.SampleLen, 1))/500))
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
