package mediatest

import (
	"bytes"
	"math/bits"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
)

// Captioned returns the name of a transport stream of H.264 and a tone. Each of
// its seconds has a caption, in CTA-608, which appears within its first half.
func Captioned(t testing.TB, fps string, captions ...string) string {
	t.Helper()
	const delimiter = "\x00\x00\x00\x01\x09\xf0"
	raw := FFmpeg(t, nil, "-f", "lavfi", "-i", "testsrc2=s=320x180:r="+fps, "-t", strconv.Itoa(len(captions)),
		"-c:v", "libx264", "-preset", "ultrafast", "-x264-params", "aud=1", "-f", "h264", "-")
	pictures := strings.Split(string(raw), delimiter[:5])[1:]

	var stream, pending []byte
	each := len(pictures) / len(captions)
	for i, picture := range pictures {
		if i%each == each/10 && i/each < len(captions) {
			// Load out of sight, clear that, go to the last row, write, and show.
			text := captions[i/each] + " "
			pending = []byte("\x14\x20\x14\x2e\x14\x70" + text[:len(text)&^1] + "\x14\x2f")
		}
		pair := []byte{0, 0}
		pending = pending[copy(pair, pending):]
		for k, b := range pair {
			pair[k] |= byte(^bits.OnesCount8(b)&1) << 7
		}
		stream = slices.Concat(stream, []byte(delimiter+"\x00\x00\x01\x06\x04\x0e\xb5\x00\x31GA94\x03\x41\xff\xfc"), pair, []byte("\xff\x80"+picture[1:]))
	}
	// Encoding it again brings pictures that are out of order, as a broadcaster's are.
	path := filepath.Join(t.TempDir(), "captioned.ts")
	FFmpeg(t, stream, "-r", fps, "-f", "h264", "-i", "-", "-f", "lavfi", "-i", "sine", "-shortest", "-c:v", "libx264", "-preset", "veryfast", "-c:a", "aac", path)
	return path
}

// Captions returns what ffmpeg's decoder of captions finds in a file, as SubRip.
func Captions(t testing.TB, file []byte) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "film")
	if err := os.WriteFile(path, file, 0o600); err != nil {
		t.Fatal(err)
	}
	return string(bytes.TrimSpace(FFmpeg(t, nil, "-real_time", "1", "-f", "lavfi", "-i", "movie='"+path+"'[out0+subcc]", "-map", "0:s", "-f", "srt", "-")))
}
