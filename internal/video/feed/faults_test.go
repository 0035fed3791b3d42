package feed

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"layermesh/internal/video/media"
)

func TestAFinishedPlaylistIsPlayedOnceThroughAFaultOfItsServer(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(http.ResponseWriter, []byte){
		"unavailable": func(w http.ResponseWriter, _ []byte) { w.WriteHeader(http.StatusServiceUnavailable) },
		"hung up on":  func(http.ResponseWriter, []byte) { panic(http.ErrAbortHandler) },
		"a page":      func(w http.ResponseWriter, _ []byte) { fmt.Fprint(w, "<html>Back soon") },
		"cut short": func(w http.ResponseWriter, data []byte) {
			w.Header().Set("Content-Length", fmt.Sprint(len(data)))
			w.Write(data[:len(data)/8])
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			brightening(t, filepath.Join(dir, "a.m3u8"), "-hls_time", "1", "-hls_list_size", "0")
			var first, fourth atomic.Int32
			c := config(serve(t, func(w http.ResponseWriter, r *http.Request) {
				data, _ := os.ReadFile(filepath.Join(dir, r.URL.Path))
				if r.URL.Path == "/a0.ts" && first.Add(1) == 1 || r.URL.Path == "/a3.ts" && fourth.Add(1) <= 4 {
					fault(w, data)
				} else {
					w.Write(data)
				}
			}) + "/a.m3u8")
			seen, _ := untilSaid(t, c, "the input is over")
			onceEach(t, seen, 30, 229)
		})
	}
}

func TestAFilmOnTheWebIsPlayedOnceThoughItsServerStalls(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "a.ts")
	brightening(t, path)
	film, _ := os.ReadFile(path)
	var calls atomic.Int32
	c := config(serve(t, func(w http.ResponseWriter, r *http.Request) {
		if w.Header().Set("ETag", `"1"`); calls.Add(1) > 1 {
			http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(film))
			return
		}
		w.Header().Set("Content-Length", fmt.Sprint(len(film)))
		w.Write(film[:len(film)/2])
		w.(http.Flusher).Flush()
		<-r.Context().Done()
	}) + "/a.ts")
	seen, _ := untilSaid(t, c, "the input is over")
	onceEach(t, seen, 30, 229)
}

func TestALoopGoesOnThoughItsLastSegmentAlwaysFails(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	brightening(t, filepath.Join(dir, "a.m3u8"), "-t", "3", "-hls_time", "1", "-hls_list_size", "0")
	c := config(serve(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/a2.ts" {
			w.WriteHeader(http.StatusServiceUnavailable)
		} else {
			http.ServeFile(w, r, filepath.Join(dir, r.URL.Path))
		}
	}) + "/a.m3u8")
	c.Loop = true
	until(t, c, func(frames []media.Frame) bool { return !slices.IsSorted(brightness(frames)) })
}

// wantWhole wants all of a brightening film, with its sound.
func wantWhole(t *testing.T, frames []media.Frame) {
	t.Helper()
	onceEach(t, brightness(frames), 30, 229)
	if i := slices.IndexFunc(frames, func(f media.Frame) bool { return !loud(f) }); i >= 0 && i < 198 {
		t.Errorf("frame %d has no sound", i)
	}
}

func TestAFilmOnTheWebIsWholeAfterAnOutage(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"mpd 503", "mpd 404", "mpd 200", "ts 200", "mp4 200"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			dir, name, status := t.TempDir(), "", 0
			fmt.Sscan("/a."+kind, &name, &status)
			brightening(t, dir+name, map[bool][]string{true: {"-seg_duration", "1"}, false: {"-movflags", "faststart"}}[name == "/a.mpd"]...)
			var broken atomic.Bool
			var refused atomic.Int32
			c := config(serve(t, func(w http.ResponseWriter, r *http.Request) {
				data, err := os.ReadFile(dir + r.URL.Path)
				if broken.Load() && refused.Add(1) <= 4 {
					w.WriteHeader(status)
					fmt.Fprint(w, "<html>Back soon")
				} else if w.Header().Set("ETag", `"1"`); err != nil {
					http.NotFound(w, r)
				} else if (name != "/a.mpd" || strings.Contains(r.URL.Path, "00006")) && !broken.Swap(true) {
					http.ServeContent(w, r, name, time.Now(), io.NewSectionReader(bytes.NewReader(data[:len(data)/8]), 0, int64(len(data))))
				} else {
					http.ServeContent(w, r, name, time.Now(), bytes.NewReader(data))
				}
			}) + name)
			wantWhole(t, allFrames(t, c))
		})
	}
}
