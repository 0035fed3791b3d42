package feed

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAPlaylistIsWholeWhereverItsClockWrapsOrBreaks(t *testing.T) {
	t.Parallel()
	const wrap = (1 << 33) / 90_000.0
	for name, c := range map[string]struct {
		start, later float64 // its clock, and that after the discontinuity
		before       int     // segments come before that
		mp4          bool
	}{
		"it passes 32 bits":                 {start: wrap/2 - 4, before: 8},
		"it wraps":                          {start: wrap - 4.43, before: 8},
		"it wraps at once":                  {start: wrap - 1.36, before: 8},
		"MP4 passes 33 bits":                {start: wrap - 4, before: 8, mp4: true},
		"it wraps on each side of a break":  {start: wrap - 3, later: wrap - 7, before: 4},
		"it breaks":                         {start: 100, later: 1, before: 4},
		"it breaks after one segment":       {start: 100, later: 1, before: 1},
		"MP4 breaks, with partial segments": {start: 100, later: 1, before: 4, mp4: true},
	} {
		t.Run(name, func(t *testing.T) {
			dir, list, kind, ending := t.TempDir(), "#EXTM3U\n#EXT-X-PART-INF:PART-TARGET=0.5\n", "mpegts", "ts"
			if c.mp4 {
				kind, ending = "fmp4", "m4s"
			}
			for n, clip := 0, ""; n < 8; n++ {
				if start, begins := map[int]float64{0: c.start, c.before: c.later}[n]; begins {
					clip, list = fmt.Sprint(n, "-"), list+"#EXT-X-DISCONTINUITY\n"
					brightening(t, filepath.Join(dir, clip+".m3u8"), strings.Fields(fmt.Sprintf(
						"-output_ts_offset %f -hls_time 1 -hls_list_size 0 -hls_segment_type %s -hls_fmp4_init_filename %s.mp4", start, kind, clip))...)
					if c.mp4 {
						list += fmt.Sprintf("#EXT-X-MAP:URI=\"%s.mp4\"\n", clip)
					}
				}
				list += fmt.Sprintf("#EXT-X-PART:DURATION=0.5,URI=\"part\"\n#EXTINF:1,\n%s%d.%s\n", clip, n, ending)
			}
			os.WriteFile(filepath.Join(dir, "all.m3u8"), []byte(list+"#EXT-X-ENDLIST\n"), 0o600)
			wantWhole(t, allFrames(t, config(filepath.Join(dir, "all.m3u8"))))
		})
	}
}
