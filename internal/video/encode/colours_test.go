package encode

import (
	"bytes"
	"path/filepath"
	"testing"

	"layermesh/internal/video/media/mediatest"
)

// From 7.1, ffmpeg converts pictures whose colours are not named. So this needs `make test-new-ffmpeg` to mean much.
func TestColoursComeOutAsTheyWentIn(t *testing.T) {
	t.Parallel()
	// BT.709's 75% bars, as Y, Cb and Cr.
	bars := [][3]byte{{180, 128, 128}, {168, 44, 136}, {145, 147, 44}, {133, 63, 52}, {63, 193, 204}, {51, 109, 212}, {28, 212, 120}, {16, 128, 128}}
	var picture []byte
	for plane, shrink := range []int{1, 2, 2} {
		for range small.Height / shrink {
			for _, bar := range bars {
				picture = append(picture, bytes.Repeat(bar[plane:plane+1], small.Width/len(bars)/shrink)...)
			}
		}
	}
	for name, filter := range map[string]string{"named": "setparams=range=tv:colorspace=bt709:color_primaries=bt709:color_trc=bt709", "unnamed": "null"} {
		path := filepath.Join(t.TempDir(), "bars.mp4")
		mediatest.FFmpeg(t, bytes.Repeat(picture, 25), "-f", "rawvideo", "-s", "320x180", "-i", "-", "-vf", filter, "-c:v", "libx264", "-qp", "0", path)
		got := mediatest.FFmpeg(t, encodeFile(t, config(1000), path).seen(t, 1), "-i", "-", "-frames:v", "1", "-f", "rawvideo", "-")
		for i, want := range bars {
			x, luma := (2*i+1)*small.Width/len(bars)/2, small.Width*small.Height
			for plane, at := range []int{x, luma + x/2, luma*5/4 + x/2} {
				if off := int(got[at]) - int(want[plane]); max(off, -off) > 2 {
					t.Errorf("%s: plane %d of bar %d went in as %d, and came out as %d", name, plane, i, want[plane], got[at])
				}
			}
		}
	}
}
