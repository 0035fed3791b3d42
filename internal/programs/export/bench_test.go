package export

import (
	"bytes"
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"layermesh/internal/ledger/archive"
	"layermesh/internal/video/clip"
	"layermesh/internal/video/media"
	"layermesh/internal/video/media/mediatest"
)

// BenchmarkExport writes the clip's top layer from an archive on disk, and has ffprobe count the pictures. Twenty hours take 13 GB, and
// make a file that is too long for 32 bits in both bytes and ticks. ffmpeg decodes all of the shorter, and the last ten minutes of the longer.
func BenchmarkExport(b *testing.B) {
	for _, hours := range []int{2, 20} {
		b.Run(fmt.Sprint(hours, "h"), func(b *testing.B) {
			segments := 3600 * hours
			a := broadcast(b, strings.Repeat("v", segments), func(n int) [][]byte {
				layers := clip.Segment(n, make([]int, 3))
				return [][]byte{layers[0], nil, layers[2]}
			})
			var got Result
			var path string
			for b.Loop() {
				got, path = write(b, a.choose(b, archive.Span{}), 3)
			}
			b.SetBytes(got.Bytes)
			b.ReportMetric(b.Elapsed().Seconds()/float64(b.N*hours), "s/hour")
			b.ReportMetric(float64(got.Bytes)/1e9, "GB")

			each := len(must(media.NewReader(bytes.NewReader(theClip(0)[2])).Next()).Samples)
			counted := must(exec.Command("ffprobe", "-v", "error", "-count_packets", "-select_streams", "v", "-show_entries", "stream=nb_read_packets", "-of", "csv=p=0", path).CombinedOutput())
			if len(got.Holes) > 0 || strings.Trim(string(counted), ",\n") != fmt.Sprint(each*segments) {
				b.Errorf("it has the holes %v, and of %d pictures ffprobe finds %s", got.Holes, each*segments, counted)
			}
			last := map[int]int{2: segments, 20: 600}[hours]
			sums := mediatest.FFmpeg(b, nil, "-xerror", "-ss", fmt.Sprint(got.Length.Seconds()*float64(segments-last)/float64(segments)), "-i", path, "-fps_mode", "passthrough", "-f", "framecrc", "-")
			if decoded := bytes.Count(sums, []byte("\n0,")); decoded < each*last-1 {
				b.Errorf("ffmpeg decoded %d of %d pictures", decoded, each*last)
			}
		})
	}
}
