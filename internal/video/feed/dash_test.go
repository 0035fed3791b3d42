package feed

import (
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// The server's clock runs only as it is asked, and its packager is late by more than a segment is usually tried for.
func TestLiveDASHWithNoTimelineIsWholeThroughAnOutage(t *testing.T) {
	t.Parallel()
	for ending, options := range map[string]string{"m4s": "", "webm": "-c:v libvpx-vp9 -deadline realtime -lossless 1 -colorspace bt709 -c:a libopus -ar 48000 -dash_segment_type webm"} {
		t.Run(ending, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			brightening(t, filepath.Join(dir, "a.mpd"), strings.Fields("-seg_duration 1 -use_timeline 0 "+options)...)
			var joined atomic.Bool
			var late, refused atomic.Int32
			frames, _ := until(t, config(serve(t, func(w http.ResponseWriter, r *http.Request) {
				w.Header().Set("Date", time.Unix(map[bool]int64{false: 3, true: 8}[joined.Load()], 0).UTC().Format(http.TimeFormat))
				switch name := r.URL.Path; {
				case late.Load() > 30 && refused.Add(1) < 20:
					w.WriteHeader(http.StatusServiceUnavailable)
				case name == "/a.mpd":
					fmt.Fprintf(w, `<MPD type="dynamic" availabilityStartTime="1970-01-01T00:00:00Z"><Period start="PT0S">
						<SegmentTemplate duration="1" initialization="init-stream$RepresentationID$.%s" media="chunk-stream$RepresentationID$-$Number%%05d$.%[1]s"/>
						<AdaptationSet contentType="video"><Representation id="0"/></AdaptationSet>
						<AdaptationSet contentType="audio"><Representation id="1"/></AdaptationSet></Period></MPD>`, ending)
				case strings.HasPrefix(name, "/chunk") && name[len("/chunk-stream0-"):] >= "00004" && late.Add(1) < 30:
					http.NotFound(w, r)
				default:
					joined.CompareAndSwap(false, strings.Contains(name, "stream1"))
					http.ServeFile(w, r, filepath.Join(dir, name))
				}
			})+"/a.mpd"), bright(180))
			if onceEach(t, brightness(frames), 30, 180); !slices.ContainsFunc(frames, loud) {
				t.Error("it had no sound")
			}
		})
	}
}
