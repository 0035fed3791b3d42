package feed

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"layermesh/internal/video/media"
	"layermesh/internal/video/media/mediatest"
)

func TestALivePlaylistThatStallsIsPlayedOutAndResumesFromThePresent(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	mediatest.FFmpeg(t, nil, append(strings.Fields("-f lavfi -i color=s=128x72:r=25:d=30,geq=30+floor(T):128:128 -qp 0 -g 25 -hls_time 1 -hls_list_size 0"), filepath.Join(dir, "a.m3u8"))...)
	var shown atomic.Int32
	c := config(serveLive(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/a.m3u8" {
			http.ServeFile(w, r, filepath.Join(dir, r.URL.Path))
		} else if shown.Load() > 0 && shown.Load() < 50 {
			w.WriteHeader(http.StatusServiceUnavailable)
		} else {
			w.Write([]byte(listOf(0, map[bool]int{true: 2, false: 30}[shown.Load() < 50], "")))
		}
	}) + "/a.m3u8")
	c.openLimit = time.Hour
	ctx, stop := context.WithTimeout(t.Context(), patience)
	defer stop()
	var seconds []byte
	Run(ctx, c, quiet, each(func(f media.Frame) {
		if ctx.Err() == nil {
			if seconds = append(seconds, f.Picture[0]-30); shown.Add(1) == 60 {
				stop()
			}
		}
	}))
	if seconds = slices.Compact(seconds); !slices.Equal(seconds, []byte{0, 1, 27}) {
		t.Errorf("it showed %d frames, of the seconds %v", shown.Load(), seconds)
	}
}

func TestALivePlaylistOnDiskOutlivesARestartOfItsPackager(t *testing.T) {
	t.Parallel()
	c := config(filepath.Join(t.TempDir(), "a.m3u8"))
	brightening(t, c.Input, "-hls_time", "1")
	write := func(list string) {
		os.WriteFile(c.Input+".new", []byte(list), 0o600)
		os.Chtimes(c.Input+".new", time.Time{}, time.Now().Add(time.Hour))
		os.Rename(c.Input+".new", c.Input)
	}
	write(listOf(0, 2, ""))
	ctx, stop := context.WithTimeout(t.Context(), patience)
	defer stop()
	end := sync.OnceFunc(func() { write(listOf(0, 2, "#EXT-X-ENDLIST\n")) })
	log := &logbook{words: "the input is over", found: func() { write(listOf(0, 4, "")) }}
	err := Run(ctx, c, log.logger(), each(func(f media.Frame) {
		if end(); f.Picture[0] > 85 {
			stop()
		}
	}))
	if ctx.Err() != context.Canceled {
		t.Errorf("it did not go on: %v\n%s", err, log)
	}
}
