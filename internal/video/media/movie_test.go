package media_test

import (
	"bytes"
	"errors"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"layermesh/internal/video/clip"
	"layermesh/internal/video/media"
	"layermesh/internal/video/media/mediatest"
)

// movie writes segments to a file, and returns its path.
func movie(t *testing.T, segments ...[][]byte) string {
	t.Helper()
	file, err := os.Create(filepath.Join(t.TempDir(), "movie.mp4"))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	m := media.NewMovie(file)
	for _, layers := range segments {
		if err := m.Add(layers); err != nil {
			t.Fatal(err)
		}
		if err := m.Add([][]byte{[]byte("noise")}); !errors.Is(err, media.ErrNotVideo) {
			t.Fatalf("noise gave %v", err)
		}
	}
	if err := m.Finish(); err != nil {
		t.Fatal(err)
	}
	return file.Name()
}

// decoded returns a digest of each picture ("v") or packet of sound ("a"). Any complaint of the decoder fails the test.
func decoded(t *testing.T, path, kind string, options ...string) (sums []string) {
	t.Helper()
	lines := mediatest.FFmpeg(t, nil, append(options, "-xerror", "-i", path, "-map", "0:"+kind, "-fps_mode", "passthrough", "-autoscale", "0", "-f", "framecrc", "-")...)
	for line := range strings.Lines(string(lines)) {
		if fields := strings.Fields(line); line[0] != '#' {
			sums = append(sums, strings.TrimSuffix(fields[5], ","))
		}
	}
	return sums
}

func probed(t *testing.T, path, entries string, options ...string) (values []float64) {
	t.Helper()
	out, err := exec.Command("ffprobe", append(options, "-v", "error", "-show_entries", entries, "-of", "default=nw=1:nk=1", path)...).CombinedOutput()
	for field := range bytes.FieldsSeq(out) {
		value, bad := strconv.ParseFloat(string(field), 64)
		values, err = append(values, value), errors.Join(err, bad)
	}
	if err != nil {
		t.Fatalf("ffprobe: %v\n%s", err, out)
	}
	return values
}

func TestAMovieHasEveryPictureAndSoundThroughAHoleAndAChangeOfSize(t *testing.T) {
	t.Parallel()
	var segments [][][]byte
	for i, n := range []int{1, 2, 5, 6} {
		segments = append(segments, clip.Segment(n, clip.Ladder())[:[]int{3, 3, 3, 1}[i]])
	}
	path, fragmented := movie(t, segments...), filepath.Join(t.TempDir(), "fragmented.mp4")
	if err := os.WriteFile(fragmented, mediatest.MP4(t, segments...), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, kind := range []string{"v", "a"} {
		if got, want := decoded(t, path, kind), decoded(t, fragmented, kind); len(want) == 0 || strings.Join(got, " ") != strings.Join(want, " ") {
			t.Errorf("%s: its %d samples are not the stream's %d", kind, len(got), len(want))
		}
	}
	starts, live := probed(t, path, "stream=start_time"), probed(t, fragmented, "stream=start_time")
	if min(starts[0], starts[1]) != 0 || math.Abs(starts[0]-starts[1]-(live[0]-live[1])) > 0.001 {
		t.Errorf("the pictures and the sound begin at %v, and in the stream at %v", starts, live)
	}
	if length := probed(t, path, "format=duration")[0]; math.Abs(length-4) > 0.05 {
		t.Errorf("it lasts %v s", length)
	}
	all := decoded(t, path, "v")
	if rest := decoded(t, path, "v", "-ss", "1.5"); math.Abs(float64(len(rest))-float64(len(all))*2.5/4) > 1.5 || rest[0] != all[len(all)-len(rest)] {
		t.Errorf("a seek to 1.5 s leaves %d of %d pictures, or the wrong ones", len(rest), len(all))
	}
}
