package feed

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"layermesh/internal/lab/known"
	"layermesh/internal/video/ffmpeg"
	"layermesh/internal/video/media"
	"layermesh/internal/video/media/mediatest"
)

// shelf has a film of 6 s that grows brighter with every picture, as a.mp4, as a.ts, and as a live playlist that has stopped growing.
func shelf(t *testing.T) (dir, site string) {
	dir = t.TempDir()
	for _, out := range [][]string{{"a.mp4"}, {"a.ts"}, {"-hls_time", "3", "-hls_flags", "omit_endlist", "a.m3u8"}} {
		out[len(out)-1] = filepath.Join(dir, out[len(out)-1])
		mediatest.FFmpeg(t, nil, append([]string{"-f", "lavfi", "-i", "color=s=128x72:r=25:d=6,geq=30+N:128:128", "-qp", "0", "-g", "25", "-bf", "0"}, out...)...)
	}
	server := httptest.NewServer(http.FileServer(http.Dir(dir)))
	t.Cleanup(server.Close)
	return dir, server.URL
}

// watchFor returns the brightness of so many pictures, and how long they took.
func watchFor(t *testing.T, c Config, n int) (seen []byte, took time.Duration) {
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	var began time.Time
	err := Run(ctx, c, quiet, each(func(f media.Frame) {
		if len(seen) == 0 {
			began = time.Now()
		}
		if len(seen) == n {
			stop()
		} else {
			seen, took = append(seen, f.Picture[0]), time.Since(began)
		}
	}))
	if err != nil || len(seen) < n {
		t.Fatalf("%d pictures came: %v", len(seen), err)
	}
	return seen, took
}

func TestWhatComesInARushIsPlayedInRealTime(t *testing.T) {
	t.Parallel()
	dir, site := shelf(t)
	ts := filepath.Join(dir, "a.ts")
	for name, input := range map[string]string{
		"a playlist": site + "/a.m3u8?key=1", "a film on the web": site + "/a.mp4", "file:": "file:" + ts, "concat:": "concat:" + ts + "|" + ts,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if _, took := watchFor(t, config(input), 100); took < 2*time.Second {
				t.Errorf("4 s of it came in %v", took)
			}
		})
	}
}

// The test holds up the pictures, as a pause of the whole program does.
func TestAFileGoesOnAfterAPause(t *testing.T) {
	t.Parallel()
	dir, _ := shelf(t)
	c, slow := config(filepath.Join(dir, "a.ts")), filepath.Join(dir, "ffmpeg")
	c.FFmpeg = ffmpeg.Program(slow)
	os.WriteFile(slow, []byte("#!/bin/sh\nffmpeg \"$@\" | { head -c 400000; sleep 6; cat; }\n"), 0o700)
	if seen, _ := watchFor(t, c, 140); seen[139] < seen[0]+139 || bytes.Count(seen, seen[:1]) > 2 {
		t.Errorf("its pictures were %v", seen)
	}
}

func TestAPlaylistThatIsOpenedAgainRepeatsNothing(t *testing.T) {
	if known.Bug(t, "feed-13", `it went back`) {
		return
	}
	_, site := shelf(t)
	c := config(site + "/a.m3u8")
	c.openLimit = 8 * time.Second
	if seen, _ := watchFor(t, c, 160); seen[159] < seen[100] {
		t.Errorf("it went back from picture %d to %d", seen[100], seen[159])
	}
}

// lateSound has 20 s of pictures, and a sound track that begins after 15.
func lateSound(t *testing.T) (c Config, film []byte) {
	c.FFmpeg, c.Size, c.Segment = "ffmpeg", media.Size{Width: 1280, Height: 720}, time.Second
	return c, mediatest.FFmpeg(t, nil, "-f", "lavfi", "-i", "color=s=128x72:r=25:d=20", "-itsoffset", "15", "-f", "lavfi", "-i", "sine=d=5", "-c:a", "mp2", "-f", "matroska", "-")
}

func TestAFeedWhoseSoundDoesNotComeStillHasAPicture(t *testing.T) {
	t.Parallel()
	c, film := lateSound(t)
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Write(film) }))
	defer site.Close()
	c.Input = site.URL + "/live"
	watchFor(t, c, 10)
}

func TestAFileWhoseSoundBeginsLateIsPlayed(t *testing.T) {
	if known.Bug(t, "feed-16", `begins late`) {
		return
	}
	c, film := lateSound(t)
	c.Input = filepath.Join(t.TempDir(), "film.mkv")
	os.WriteFile(c.Input, film, 0o600)
	watchFor(t, c, 10)
}
