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
	"sync"
	"sync/atomic"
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

// mostCalls is for a feed with a late track. It needs two, and two more after each stall.
const mostCalls = 6

// It counts calls, not seconds: half a gigabyte of pictures comes before the sound, as slowly as a busy machine likes.
func TestALiveFeedWhoseSoundBeginsLateIsHeard(t *testing.T) {
	t.Parallel()
	c, film := lateSound(t)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var calls atomic.Int32
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if calls.Add(1) > mostCalls {
			stop()
		}
		w.Write(film)
	}))
	defer site.Close()
	c.Input = site.URL + "/live"
	heard := false
	Run(ctx, c, quiet, func(run context.Context, _ media.Cadence, frames <-chan media.Frame) error {
		for f := range frames {
			if loud(f) {
				heard = true
				stop()
			}
		}
		if run.Err() == nil { // it has been played to its end
			stop()
		}
		return nil
	})
	if !heard {
		t.Errorf("its sound never came, in %d calls", calls.Load())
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

// It is not asked, so the lag must be learnt.
func TestAPlaylistOfMP4FragmentsKeepsItsSound(t *testing.T) {
	t.Parallel()
	files := http.FileServer(http.Dir(fragments(t, "4")))
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.UserAgent(), "Lavf") {
			files.ServeHTTP(w, r)
		}
	}))
	defer site.Close()
	hearBetween(t, config(site.URL+"/a.m3u8"), 100, 300)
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
			} else if where == "large" { // too much for ffmpeg to hold until the first sound
				c.Size = media.Size{Width: 1280, Height: 720}
			}
			hearBetween(t, c, 5, 150)
		})
	}
}

func TestAFilmOfMP4FragmentsHasSoundThoughItsServerCannotSeek(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "feed-23", `had sound thus`) {
		return
	}
	hearBetween(t, unseekable(t), 5, 150)
}

func TestAFilmOfMP4FragmentsHasSoundAfterItsFirst(t *testing.T) {
	t.Parallel()
	for _, size := range []media.Size{{Width: 128, Height: 72}, {Width: 1280, Height: 720}} {
		t.Run(fmt.Sprint(size.Height), func(t *testing.T) {
			t.Parallel()
			c := unseekable(t)
			c.Size = size
			hearBetween(t, c, 100, 290)
		})
	}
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
	return config(site.URL + "/a.mp4")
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
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	var heard []bool
	Run(ctx, c, quiet, each(func(f media.Frame) {
		if heard = append(heard, loud(f)); len(heard) == to {
			stop()
		}
	}))
	if len(heard) < to || slices.Contains(heard[from:to], false) {
		t.Errorf("its frames had sound thus: %v", heard)
	}
}

// Its sound's list stops growing at 3 s, as one does that ffmpeg writes during a gap.
func TestAPlaylistsPicturesDoNotWaitForASeparateListOfSound(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "feed-26", `its pictures stopped`) {
		return
	}
	dir := t.TempDir()
	brightening(t, filepath.Join(dir, "%v.m3u8"), "-map", "0", "-map", "1", "-hls_time", "1", "-hls_flags", "omit_endlist", "-hls_list_size", "0",
		"-var_stream_map", "v:0,agroup:x,name:a a:0,agroup:x,name:s", "-master_pl_name", "all.m3u8")
	os.WriteFile(filepath.Join(dir, "s.m3u8"), []byte(strings.ReplaceAll(listOf(0, 3, ""), "\na", "\ns")), 0o600)
	site := httptest.NewServer(http.FileServer(http.Dir(dir)))
	defer site.Close()
	c, done := config(site.URL+"/all.m3u8"), make(chan struct{})
	c.Options = []string{"-live_start_index", "0"}
	defer time.AfterFunc(20*time.Second, func() { close(done) }).Stop()
	if seen := watchUntil(t, c, done, 150); len(seen) == 0 {
		t.Error("it had no picture")
	} else if !slices.Contains(seen, 150) {
		t.Errorf("its pictures stopped after %d", len(seen))
	}
}

// The test holds up the pictures for less than a stall. Only a live feed should then catch up.
func TestAFilmWithALiveFeedsEndingIsNotRushedAfterAPause(t *testing.T) {
	t.Parallel()
	dir, site := shelf(t)
	c, slow := config(site+"/a.ts"), filepath.Join(dir, "ffmpeg")
	c.FFmpeg = ffmpeg.Program(slow)
	os.WriteFile(slow, []byte("#!/bin/sh\ncase \"$*\" in *rawvideo*) ;; *) exec ffmpeg \"$@\";; esac\nffmpeg \"$@\" | { head -c 400000; sleep 4.2; cat; }\n"), 0o700)
	if _, took := watchFor(t, c, 140); took < 7*time.Second {
		t.Errorf("with a pause of 3 s, 5.6 s of it came in %v", took)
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

// A feed that was called again for its empty sound track may by then have none.
func TestPicturesAreNotPlayedAsSound(t *testing.T) {
	t.Parallel()
	c := config(filepath.Join(t.TempDir(), "film.ts"))
	os.WriteFile(c.Input, clapperFilm(t, 48000, 0, 3, 9, "", "-an"), 0o600)
	c.apart = true
	heard := 0
	c.decode(t.Context(), &pacer{segment: time.Second, mostFPS: MostFPS, emit: func(_ media.Cadence, f media.Frame) {
		if loud(f) {
			heard++
		}
	}}, nil)
	if heard > 0 {
		t.Errorf("%d frames had sound", heard)
	}
}

// heldPipe holds up its reader.
type heldPipe struct {
	*ffmpeg.Aside
	until <-chan struct{}
}

func (p heldPipe) Await()                     { <-p.until; p.Aside.Await() }
func (p heldPipe) Read(b []byte) (int, error) { <-p.until; return p.Aside.Read(b) }

// All of the sound fits in its pipe, whose reader is held up, as on a busy machine.
func TestAFilesSoundIsNotLostInItsOwnPipe(t *testing.T) {
	t.Parallel()
	c := config(filepath.Join(t.TempDir(), "film.mkv"))
	mediatest.FFmpeg(t, nil, "-f", "lavfi", "-i", "color=s=128x72:r=25:d=4", "-f", "lavfi", "-i", "sine=d=0.12", "-c:a", "pcm_s16le", c.Input)
	c.apart = true
	decoder, err := c.start(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	defer decoder.Wait()
	begun, heard := make(chan struct{}), []bool{}
	begin := sync.OnceFunc(func() { close(begun) })
	defer time.AfterFunc(30*time.Second, begin).Stop()
	readApart(decoder.Out, heldPipe{decoder.Aside, begun}, c.Size.PictureLen(), &pacer{segment: time.Second, mostFPS: MostFPS, stored: true, emit: func(_ media.Cadence, f media.Frame) {
		if heard = append(heard, loud(f)); len(heard) == 2 {
			begin()
		}
	}}, func() {})
	if len(heard) < 2 || !heard[1] {
		t.Error("its sound was lost")
	}
}
