package asis

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// packaged returns the header and first file that ffmpeg makes of some pictures and one sound.
func packaged(t *testing.T, pictures, options string) (header, file []byte) {
	dir := t.TempDir()
	cmd := exec.Command("ffmpeg", strings.Fields(fmt.Sprintf(`-nostdin -v error -f lavfi -t 2 -i %s=s=640x360:r=25 -f lavfi -t 2 -i anoisesrc=seed=1
		-c:v libx264 -preset veryfast -pix_fmt yuv420p -c:a aac -b:a 128k -f hls %s -hls_time 9 -hls_segment_filename %%d list.m3u8`, pictures, options))...)
	cmd.Dir = dir
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	header, _ = os.ReadFile(filepath.Join(dir, "init.mp4"))
	file, _ = os.ReadFile(filepath.Join(dir, "0"))
	return header, file
}

func given(header []byte) func() ([]byte, error) {
	return func() ([]byte, error) { return header, nil }
}

// Whoever has the same sound under other pictures must not have the tail.
func TestATailHasCodedPictureOfItsOwnFile(t *testing.T) {
	const mp4, filler = "-hls_segment_type fmp4 ", "-b:v 2M -minrate 2M -maxrate 2M -bufsize 200k -x264-params nal-hrd=cbr "
	for name, c := range map[string]struct {
		options string
		most    int // bytes in the tail
	}{
		"MP4 with no sound":             {mp4 + "-an", 5000},
		"MP4 that ends in its sound":    {mp4, 40_000},
		"MP4 that begins with that":     {mp4 + "-map 1 -map 0", 5000},
		"MP4 with DRM":                  {mp4 + "-hls_segment_options encryption_scheme=cenc-aes-ctr:encryption_key=" + strings.Repeat("1", 32) + ":encryption_kid=" + strings.Repeat("2", 32), 40_000},
		"MP4 with filler":               {mp4 + filler, 100_000},
		"MPEG-TS":                       {"", 16_000},
		"MPEG-TS with its null packets": {"-hls_segment_options muxrate=3M", 150_000},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			header, file := packaged(t, "testsrc2", c.options)
			_, free := packaged(t, "smptebars", c.options)
			at, err := tailAt(file, false, given(header))
			if err != nil || len(file)-at > c.most {
				t.Fatalf("of %d bytes, the tail has %d: %v", len(file), len(file)-at, err)
			}
			own := 0
			for piece := range slices.Chunk(file[at:], 32) {
				if !bytes.Contains(free, piece) {
					own += len(piece)
				}
			}
			if t.Logf("%d of %d bytes, and %d its own", len(file)-at, len(file), own); own < 2000 {
				t.Errorf("only %d of its bytes are not in the other file", own)
			}
		})
	}
}

func TestAFileWithNoPictureToMakeItsKeyIsRefused(t *testing.T) {
	header, still := packaged(t, "color", "-hls_segment_type fmp4")
	_, moving := packaged(t, "testsrc2", "-hls_segment_type fmp4")
	_, stillTS := packaged(t, "color", "")
	circle := []byte("\x00\x00\x00\x08free\x00\x00\x00\x01free\xff\xff\xff\xff\xff\xff\xff\xf8") // its last box ends where the first begins
	for name, c := range map[string]struct {
		header, file []byte
		want         error
	}{
		"a still in MP4":         {header, still, errNoPicture},
		"a still in MPEG-TS":     {nil, stillTS, errNoPicture},
		"a header with no video": {[]byte("nothing"), moving, errNoPicture},
		"a file that is cut":     {header, moving[:len(moving)/2], errUnread},
		"a file in a circle":     {header, circle, errUnread},
		"a header in a circle":   {circle, moving, errNoPicture},
		"WebM":                   {nil, append([]byte("\x1f\x43\xb6\x75"), moving[9000:]...), errUnread},
	} {
		if _, err := tailAt(c.file, false, given(c.header)); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func FuzzTail(f *testing.F) {
	f.Add(bytes.Repeat(append([]byte("\x47\x41\x00\x10\x00\x00\x01\xe0"), make([]byte, 180)...), 3), []byte("\x00\x00\x00\x08moov"), false)
	f.Add([]byte("\x00\x00\x00\x08moof\x00\x00\x00\x08mdat"), []byte{}, true)
	f.Fuzz(func(t *testing.T, file, header []byte, chained bool) {
		videoTrack(header)
		if at, err := tailAt(file, chained, given(header)); err == nil && (at < len(file)/2 || at >= len(file)) {
			t.Errorf("of %d bytes, the tail is at %d", len(file), at)
		}
	})
}
