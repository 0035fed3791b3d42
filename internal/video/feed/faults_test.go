package feed

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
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
