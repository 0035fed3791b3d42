package feed

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"layermesh/internal/video/media/mediatest"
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

// Its best quality is listed last, and its segments are in a folder beside the manifest's.
func TestAFilmInDASHIsPlayedAtItsBest(t *testing.T) {
	t.Parallel()
	for _, oneFile := range []string{"0", "1"} {
		dir := t.TempDir()
		mediatest.FFmpeg(t, nil, append(strings.Fields(`-f lavfi -i color=s=64x36:d=2[out0];color=s=128x72:d=2:c=white[out1];sine=d=2[out2] -map 0
			-b:v:0 50k -b:v:1 500k -adaptation_sets`), "id=0,streams=v id=1,streams=a", "-single_file", oneFile, filepath.Join(dir, "a.mpd"))...)
		manifest, _ := os.ReadFile(filepath.Join(dir, "a.mpd"))
		manifest = regexp.MustCompile(`(?s)<SegmentList.*?</SegmentList>`).ReplaceAll(manifest, nil)
		os.Mkdir(filepath.Join(dir, "lists"), 0o700)
		os.WriteFile(filepath.Join(dir, "lists", "a.mpd"), regexp.MustCompile(`initialization="|media="|<BaseURL>`).ReplaceAll(manifest, []byte("$0../")), 0o600)
		for _, at := range []string{dir, serve(t, http.FileServer(http.Dir(dir)).ServeHTTP)} {
			if frames := allFrames(t, config(at+"/lists/a.mpd")); len(frames) != 50 || !bright(230)(frames) || !loud(frames[25]) {
				t.Errorf("at %s with -single_file %s, it is silent, or shows %v", at, oneFile, brightness(frames))
			}
		}
	}
}

func TestDASHWithAFileForEachTrackIsPlayedFromItsOffsets(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	mediatest.FFmpeg(t, nil, "-f", "lavfi", "-i", "color=s=128x72:r=25:d=6,geq=30+N:128:128", "-qp", "0", filepath.Join(dir, "v.mp4"))
	mediatest.FFmpeg(t, nil, "-f", "lavfi", "-i", "sine=d=4,adelay=2000", filepath.Join(dir, "a.mp4"))
	const set = `<AdaptationSet contentType=%q><SegmentBase timescale="10" presentationTimeOffset="%d"/>` +
		`<Representation><BaseURL>%s</BaseURL></Representation></AdaptationSet>`
	sets := fmt.Sprintf(set, "video", 20, "v.mp4") + fmt.Sprintf(set, "audio", 10, "a.mp4")
	frames := allFrames(t, config(save(t, dir, "a.mpd", `<MPD mediaPresentationDuration="PT3S"><Period>`+sets+"</Period></MPD>")))
	if len(frames) != 75 || frames[0].Picture[0] != 80 || loud(frames[22]) || !loud(frames[26]) {
		t.Errorf("the tone begins at frame %d of %v", slices.IndexFunc(frames, loud), brightness(frames))
	}
}
