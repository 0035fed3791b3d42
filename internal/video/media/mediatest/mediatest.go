// Package mediatest lets tests judge video by what a real ffmpeg makes of it.
package mediatest

import (
	"bytes"
	"fmt"
	"math"
	"os/exec"
	"strings"
	"testing"

	"layermesh/internal/video/media"
)

// FFmpeg runs ffmpeg on some standard input, and returns its standard output.
func FFmpeg(t testing.TB, stdin []byte, args ...string) []byte {
	t.Helper()
	var stderr bytes.Buffer
	cmd := exec.CommandContext(t.Context(), "ffmpeg", append([]string{"-v", "error"}, args...)...)
	cmd.Stdin, cmd.Stderr = bytes.NewReader(stdin), &stderr
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("ffmpeg %q: %v (`make test` installs it)\n%s", args, err, &stderr)
	}
	return out
}

// MP4 joins segments, each of any number of layers, into one file.
func MP4(t testing.TB, segments ...[][]byte) (file []byte) {
	t.Helper()
	var m media.Muxer
	for _, layers := range segments {
		f, err := m.Mux(layers)
		if err != nil {
			t.Fatal(err)
		}
		if file == nil {
			file = bytes.Clone(f.Init)
		}
		file = append(file, f.Data...)
	}
	return file
}

// Pictures returns the luma of every picture in a file, scaled to one size.
// The options are for ffmpeg's input.
func Pictures(t testing.TB, file []byte, size media.Size, options ...string) (pictures [][]byte) {
	t.Helper()
	raw := FFmpeg(t, file, append(options, "-i", "-", "-fps_mode", "passthrough",
		"-s", fmt.Sprintf("%dx%d", size.Width, size.Height), "-pix_fmt", "yuv420p", "-f", "rawvideo", "-")...)
	for ; len(raw) > 0; raw = raw[size.PictureLen():] {
		pictures = append(pictures, raw[:size.Width*size.Height])
	}
	return pictures
}

// Sound returns a file's sound as 16-bit stereo samples.
func Sound(t testing.TB, file []byte) []byte {
	t.Helper()
	return FFmpeg(t, file, "-i", "-", "-ac", "2", "-f", "s16le", "-")
}

// PSNR returns how like the wanted pictures some others are, in decibels.
func PSNR(got, want [][]byte) float64 {
	var squares, count int
	for i := range got {
		for p, value := range got[i] {
			diff := int(value) - int(want[i][p])
			squares += diff * diff
		}
		count += len(got[i])
	}
	return 10 * math.Log10(255*255*float64(count)/float64(squares))
}

// Times returns when each picture ("v") or packet of sound ("a") of a file is played, in seconds.
func Times(t testing.TB, file []byte, kind string) (times []float64) {
	t.Helper()
	lines := FFmpeg(t, file, "-copyts", "-i", "-", "-map", "0:"+kind, "-fps_mode", "passthrough", "-enc_time_base", "1:240000", "-f", "framecrc", "-")
	for line := range strings.Lines(string(lines)) {
		var decoded, shown int64
		if _, err := fmt.Sscanf(line, "0, %d, %d", &decoded, &shown); err == nil {
			times = append(times, float64(shown)/240000)
		}
	}
	return times
}
