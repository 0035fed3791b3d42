package feed

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"layermesh/internal/video/media"
	"layermesh/internal/video/media/mediatest"
	"layermesh/internal/video/timed"
)

func pitches(f media.Frame) (all []int) {
	for _, sound := range append([][]byte{f.Sound}, f.Commentaries...) {
		all = append(all, mediatest.Pitch(sound))
	}
	return all
}

func TestCommentariesAreTakenFromEachKindOfFeed(t *testing.T) {
	t.Parallel()
	for name, open := range map[string]func(*testing.T) Config{
		"MPEG-TS": func(t *testing.T) Config { return config(mediatest.Trilingual(t, "a.ts", 2)) },
		"MP4":     func(t *testing.T) Config { return config(mediatest.Trilingual(t, "a.mp4", 2)) },
		"HLS": func(t *testing.T) Config {
			lists := mediatest.Trilingual(t, "%v.m3u8", 2, "-master_pl_name", "a.m3u8",
				"-var_stream_map", "v:0,agroup:x a:0,agroup:x,language:eng,default:yes a:1,agroup:x,language:spa a:2,agroup:x,language:cym")
			return config(filepath.Join(filepath.Dir(lists), "a.m3u8"))
		},
		"a stream that only ffmpeg can take apart": func(t *testing.T) Config {
			film, _ := os.ReadFile(mediatest.Trilingual(t, "a.mkv", 2))
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Write(film) }))
			t.Cleanup(server.Close)
			c := config(server.URL)
			c.Film = true
			return c
		},
		"one that can be opened only once": func(t *testing.T) Config {
			c := config(mediatest.Trilingual(t, "a.mkv", 2))
			c.Options = []string{"-stream_loop", "-1"}
			return c
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := open(t)
			c.Commentaries, c.Hurry = []string{"cym", "2"}, true
			until(t, c, func(frames []media.Frame) bool {
				return slices.Equal(pitches(frames[len(frames)-1]), []int{500, 3000, 1500})
			})
		})
	}
}

func TestEachCommentaryNeedsATrackOfItsOwn(t *testing.T) {
	t.Parallel()
	c := config(mediatest.Trilingual(t, "a.ts", 1))
	c.Commentaries = []string{"eng"}
	if got := pitches(allFrames(t, c)[10]); !slices.Equal(got, []int{1500, 500}) {
		t.Errorf("with the first track as a commentary, the tones are %v", got)
	}
	for _, c.Commentaries = range [][]string{{"fra"}, {"2", "spa"}, {"1", "2", "3"}} {
		if err := Run(t.Context(), c, quiet, each(func(media.Frame) {})); err == nil || !strings.Contains(err.Error(), "3 cym") {
			t.Errorf("asked for %q: %v", c.Commentaries, err)
		}
	}
}

// The backlog can make up for one wait, but not for one for each track.
func TestPicturesWaitOnlyOnceWhenAllTheSoundStops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const frame = media.SampleRate / 25
		pictures, began := make(chan block, 100), time.Now()
		for n := range int64(100) {
			pictures <- block{at: n * frame, rate: 50}
		}
		close(pictures)
		var ears []*ear
		for _, frames := range []int64{52, 50, 55} {
			sounds := make(chan block, frames)
			for n := range frames {
				sounds <- block{at: n * frame, data: make([]byte, frame*media.SampleLen)}
			}
			ears = append(ears, &ear{sounds: sounds})
		}
		p := pacer{segment: time.Second, mostFPS: MostFPS, jump: leastJump, patience: mostRush, emit: func(media.Frame, bool, bool) {}}
		if p.play(t.Context(), pictures, new(timed.Queue), ears...); time.Since(began) != mostRush || p.next != 100 {
			t.Errorf("%d frames took %v", p.next, time.Since(began))
		}
	})
}
