package passthrough

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"layermesh/internal/video/playlist"
)

func TestByDefaultNoViewerFetchesOverAQuarterThatItDoesNotShow(t *testing.T) {
	for _, c := range []struct{ kbps, ladder, want []int }{
		{kbps: []int{400, 800, 1500, 2800, 4000, 7000}, want: []int{1, 3, 6}},
		{kbps: []int{145, 365, 730, 1100, 2000, 3000, 4500, 6000, 7800}, want: []int{1, 5, 9}},
		{kbps: []int{100, 300, 1200, 4800}, want: []int{1, 2, 3, 4}},
		{kbps: []int{400, 1200, 2400}, want: []int{1, 3}},
		{kbps: []int{1000, 1500, 2000}, want: []int{1, 3}}, // no choice does, but for one alone
		{kbps: []int{900}, want: []int{1}},
		{kbps: []int{400, 1200, 2400}, ladder: []int{400, 1200, 2400}, want: []int{1, 2, 3}},
	} {
		var offered []playlist.Variant
		var all []int
		for i, kbps := range c.kbps {
			offered, all = append(offered, playlist.Variant{Average: 1000 * kbps}), append(all, i+1)
		}
		if got, err := choose(offered, all, Config{Ladder: c.ladder}); err != nil || !slices.Equal(got, c.want) {
			t.Errorf("%+v: got %v, %v", c, got, err)
		}
	}
}

func TestTheChoiceIsLoggedAndPassesOverAVariantThatIsOnlySound(t *testing.T) {
	t.Parallel()
	master := recipe{seconds: 6, video: "-g 50", hls: "-hls_time 2"}.make(t)
	dir := filepath.Dir(master)
	ffmpeg(t, dir, nil, "-i 0.m3u8 -vn -c copy -hls_time 2 -hls_list_size 0 sound.m3u8")
	text := "#EXTM3U\n"
	for _, v := range []struct {
		kbps int
		name string
	}{{50, "sound"}, {170, "0"}, {400, "never-read"}, {900, "1"}} {
		text += fmt.Sprintf("#EXT-X-STREAM-INF:BANDWIDTH=%d\n%s.m3u8\n", 1000*v.kbps, v.name)
	}
	if err := os.WriteFile(master, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	b := pass(t, Config{Input: master, Segment: 2 * time.Second})
	if b.err != nil || len(b.segments) != 3 || len(b.Kbps) != 2 {
		t.Fatal(b.err, b.log)
	}
	if !strings.Contains(b.log, `renditions="[2 4]"`) || !strings.Contains(b.log, "3 (400 kbit/s)") || !strings.Contains(b.log, "unshown_percent=1") {
		t.Error(b.log)
	}
}
