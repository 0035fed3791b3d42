package feed

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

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
	os.Chtimes(filepath.Join(dir, "a.m3u8"), time.Time{}, time.Now().Add(time.Hour)) // or its packager would seem dead to a test that waits for its turn
	server := httptest.NewServer(http.FileServer(http.Dir(dir)))
	t.Cleanup(server.Close)
	return dir, server.URL
}

// watchFor returns the brightness of so many pictures, and how long they took.
func watchFor(t *testing.T, c Config, n int) (seen []byte, took time.Duration) {
	ctx, stop := context.WithTimeout(t.Context(), patience)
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
		"a playlist": site + "/a.m3u8?key=1", "a film on the web": site + "/a.mp4", "a stream on the web": site + "/a.ts",
		"file:": "file:" + ts, "concat:": "concat:" + ts + "|" + ts,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if _, took := watchFor(t, config(input), 100); took < 2*time.Second {
				t.Errorf("4 s of it came in %v", took)
			}
		})
	}
}

// The test holds up the pictures, as a pause of the whole program does. To sleep would stop the clock too.
func TestAFileGoesOnAfterAPause(t *testing.T) {
	t.Parallel()
	dir, _ := shelf(t)
	c, slow := config(filepath.Join(dir, "a.ts")), filepath.Join(dir, "ffmpeg")
	script := fmt.Sprintf("#!/bin/sh\n'%s' \"$@\" | { head -c 400000; timeout 6 tail -f /dev/null; cat; }\n", c.FFmpeg)
	c.FFmpeg, c.Meter = ffmpeg.Program(slow), new(Meter)
	mediatest.Script(t, slow, script)
	if seen, _ := watchFor(t, c, 140); seen[139] < seen[0]+139 || bytes.Count(seen, seen[:1]) > 2 {
		t.Errorf("its pictures were %v", seen)
	}
	if h := c.Meter.Health(); h.Stalled+h.Slow < 2*time.Second {
		t.Errorf("the pause was not counted: %+v", h)
	}
}

// lateSound has 20 s of pictures, and a sound track that begins after 15.
func lateSound(t *testing.T) (c Config, film []byte) {
	c = config("")
	c.Size = media.Size{Width: 640, Height: 360}
	return c, mediatest.FFmpeg(t, nil, "-f", "lavfi", "-i", "color=s=128x72:r=25:d=20", "-itsoffset", "15", "-f", "lavfi", "-i", "sine=d=5", "-c:a", "mp2", "-f", "matroska", "-")
}

func TestAFileWhoseSoundBeginsLateIsPlayed(t *testing.T) {
	t.Parallel()
	c, film := lateSound(t)
	c.Input, c.Hurry = filepath.Join(t.TempDir(), "film.mkv"), true
	os.WriteFile(c.Input, film, 0o600)
	var heard []bool
	err := Run(t.Context(), c, quiet, each(func(f media.Frame) { heard = append(heard, loud(f)) }))
	if first := slices.Index(heard, true); err != nil || len(heard) != 500 || first < 374 || first > 375 || slices.Contains(heard[first:], false) {
		t.Errorf("of %d frames, the first with sound is number %d: %v", len(heard), first, err)
	}
}

// ffmpeg's first complaint is then of something else.
func TestAFileWhoseSoundIsUselessIsPlayedToItsEnd(t *testing.T) {
	t.Parallel()
	for _, noise := range []string{`amount=lt(n\,600)`, "amount=0:drop=1"} {
		c, _ := lateSound(t)
		film := mediatest.FFmpeg(t, nil, "-f", "lavfi", "-i", "color=s=128x72:r=25:d=20", "-f", "lavfi", "-i", "sine=d=20",
			"-c:v", "libx264", "-g", "25", "-c:a", "mp2", "-bsf:a", "noise="+noise, "-f", "mpegts", "-")
		c.Input = filepath.Join(t.TempDir(), "film.ts")
		os.WriteFile(c.Input, film[10*188:], 0o600) // as a live feed is joined, between key frames
		t.Run(noise, func(t *testing.T) {
			if seen, _ := hurriedWith(t, c); len(seen) < 450 {
				t.Errorf("%d frames", len(seen))
			}
		})
	}
}

// To wait out what was lost would leave the encoder just as far behind, and losing more.
func TestAPlaylistsLostSegmentIsNotWaitedOut(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	mediatest.FFmpeg(t, nil, "-f", "lavfi", "-i", "color=s=128x72:r=25:d=8,geq=30+N:128:128", "-f", "lavfi", "-i", "sine=d=8",
		"-qp", "0", "-g", "25", "-bf", "0", "-hls_time", "1", "-hls_list_size", "0", filepath.Join(dir, "a.m3u8"))
	for _, lost := range []string{"a2.ts", "a4.ts", "a5.ts"} {
		os.Remove(filepath.Join(dir, lost))
	}
	site := httptest.NewServer(http.FileServer(http.Dir(dir)))
	defer site.Close()
	if seen, _ := watchFor(t, config(site.URL+"/a.m3u8"), 100); len(slices.Compact(slices.Clone(seen))) < 100 {
		t.Errorf("its pictures were %v", seen)
	}
}

func TestAPlaylistOfMP4FragmentsHasSoundFromItsStart(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"4 web", "4 disk", "14 web", "4 large"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			seconds, where, _ := strings.Cut(kind, " ")
			dir := fragments(t, seconds)
			site := httptest.NewServer(http.FileServer(http.Dir(dir)))
			defer site.Close()
			c := config(site.URL + "/a.m3u8")
			if where == "disk" {
				c.Input = filepath.Join(dir, "a.m3u8")
			} else if where == "large" {
				c.Size = media.Size{Width: 1280, Height: 720}
			}
			hearBetween(t, c, 5, 150)
		})
	}
}

func TestAFilmOfMP4FragmentsHasSoundThoughItsServerCannotSeek(t *testing.T) {
	t.Parallel()
	hearBetween(t, unseekable(t), 5, 295)
}

// unseekable is a film of three fragments of 4 s, whose server sends it only whole.
func unseekable(t *testing.T) Config {
	dir := fragments(t, "4")
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		for _, name := range []string{"init.mp4", "a0.m4s", "a1.m4s", "a2.m4s"} {
			part, _ := os.ReadFile(filepath.Join(dir, name))
			w.Write(part)
		}
	}))
	t.Cleanup(site.Close)
	c := config(site.URL + "/download")
	c.Film = true
	return c
}

// fragments returns the folder of a playlist. ffmpeg reads all the pictures of each segment before any of its sound.
func fragments(t *testing.T, seconds string) string {
	dir := t.TempDir()
	mediatest.FFmpeg(t, nil, "-f", "lavfi", "-i", "color=s=128x72:r=25:d=16,geq=30+N/2:128:128", "-f", "lavfi", "-i", "sine=d=16",
		"-g", "25", "-hls_time", seconds, "-hls_list_size", "0", "-hls_segment_type", "fmp4", filepath.Join(dir, "a.m3u8"))
	return dir
}

// hearBetween wants sound between two frames.
func hearBetween(t *testing.T, c Config, from, to int) {
	var heard []bool
	for _, f := range allFrames(t, c) {
		heard = append(heard, loud(f))
	}
	if len(heard) < to || slices.Contains(heard[from:to], false) {
		t.Errorf("its frames had sound thus: %v", heard)
	}
}

func TestAFilmThatCannotBeReadIsGivenItsRealReason(t *testing.T) {
	t.Parallel()
	c := config(filepath.Join(t.TempDir(), "film.mp4"))
	mediatest.FFmpeg(t, nil, "-f", "lavfi", "-i", "testsrc=d=1", "-movflags", "faststart", c.Input)
	film, _ := os.ReadFile(c.Input)
	os.WriteFile(c.Input, film[:bytes.Index(film, []byte("mdat"))+4], 0o600)
	if err := Run(t.Context(), c, quiet, each(func(media.Frame) {})); err == nil || !strings.Contains(err.Error(), "partial file") {
		t.Error(err)
	}
}
