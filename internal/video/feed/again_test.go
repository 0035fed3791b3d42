package feed

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"layermesh/internal/lab/known"
	"layermesh/internal/video/ffmpeg"
	"layermesh/internal/video/media"
	"layermesh/internal/video/media/mediatest"
)

// brightening writes a film of 8 s, whose pictures go from 30 to 229, with sound.
func brightening(t *testing.T, path string, options ...string) {
	mediatest.FFmpeg(t, nil, slices.Concat([]string{"-f", "lavfi", "-i", "color=s=128x72:r=25:d=8,geq=30+N:128:128", "-f", "lavfi", "-i", "anoisesrc=d=8,tremolo=f=3:d=1",
		"-c:v", "libx264", "-qp", "0", "-g", "25", "-bf", "0", "-c:a", "aac"}, options, []string{path})...)
}

// watchUntil returns the brightness of each picture until the test is done with them, or a minute has gone.
func watchUntil(t *testing.T, c Config, done <-chan struct{}, last byte) (seen []byte) {
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	go func() {
		select {
		case <-done:
			stop()
		case <-ctx.Done():
		}
	}()
	Run(ctx, c, quiet, each(func(f media.Frame) {
		if seen = append(seen, f.Picture[0]); f.Picture[0] == last {
			stop()
		}
	}))
	return seen
}

// onceEach wants every picture between two, in order.
func onceEach(t *testing.T, seen []byte, from, to int) {
	t.Helper()
	var want []byte
	for n := from; n <= to; n++ {
		want = append(want, byte(n))
	}
	if !bytes.HasPrefix(seen, want) || !slices.IsSorted(seen) {
		t.Errorf("its pictures were %v", seen)
	}
}

func listOf(from, to int, end string) string {
	list := fmt.Sprintf("#EXTM3U\n#EXT-X-TARGETDURATION:1\n#EXT-X-MEDIA-SEQUENCE:%d\n", from)
	for n := from; n < to; n++ {
		list += fmt.Sprintf("#EXTINF:1,\na%d.ts\n", n)
	}
	return list + end
}

// livePlaylist serves the segments of a brightening film, and whatever list is returned.
func livePlaylist(t *testing.T, list func(r *http.Request, fetched func(segment int) int) string) Config {
	dir := t.TempDir()
	brightening(t, filepath.Join(dir, "a.m3u8"), "-hls_time", "1")
	var fetches [8]atomic.Int32
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var n int
		if _, err := fmt.Sscanf(r.URL.Path, "/a%d.ts", &n); err == nil {
			fetches[n].Add(1)
			http.ServeFile(w, r, filepath.Join(dir, r.URL.Path))
		} else {
			fmt.Fprint(w, list(r, func(n int) int { return int(fetches[n].Load()) }))
		}
	}))
	t.Cleanup(site.Close)
	return config(site.URL + "/a.m3u8")
}

func TestAPlaylistThatIsOpenedAgainRepeatsNothing(t *testing.T) {
	t.Parallel()
	c := livePlaylist(t, func(_ *http.Request, fetched func(int) int) string {
		if fetched(2) < 2 {
			return listOf(0, 4, "")
		}
		return listOf(0, 8, "")
	})
	c.openLimit = 8 * time.Second
	onceEach(t, watchUntil(t, c, nil, 200), 55, 200)
}

// Once it has ended, ffmpeg would take it from its first segment.
func TestALivePlaylistThatEndsIsNotPlayedAgainUntilItGoesOn(t *testing.T) {
	t.Parallel()
	var ended atomic.Int32
	var began atomic.Pointer[time.Time]
	c := livePlaylist(t, func(r *http.Request, _ func(int) int) string {
		now := time.Now()
		switch began.CompareAndSwap(nil, &now); {
		case r.Header.Get("Key") != "SECRET":
			return ""
		case r.URL.Path == "/a.m3u8":
			return "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nvariant.m3u8\n"
		case now.Sub(*began.Load()) < 5*time.Second:
			return listOf(0, 5, "")
		case ended.Add(1) < 5:
			return listOf(0, 5, "#EXT-X-ENDLIST\n")
		case ended.Load() < 9:
			return listOf(0, 6, "")
		}
		return listOf(0, 8, "")
	})
	c.Options = []string{"-headers", "Key: SECRET"}
	onceEach(t, watchUntil(t, c, nil, 200), 80, 200)
}

func TestAFilmOnTheWebIsPlayedOnce(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"ts ends", "mp4 ends", "ts breaks", "mkv breaks", "ts stalls"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			ending, fault, _ := strings.Cut(kind, " ")
			path := filepath.Join(t.TempDir(), "a."+ending)
			brightening(t, path, "-movflags", "faststart")
			film, _ := os.ReadFile(path)
			var calls, others, late atomic.Int32
			done := make(chan struct{})
			site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if !strings.HasPrefix(r.UserAgent(), "Lavf") {
					if others.Add(1) == 4 {
						close(done)
					}
				} else if others.Load() > 0 {
					late.Add(1)
				} else if calls.Add(1) == 1 && fault != "ends" {
					w.Header().Set("Content-Length", fmt.Sprint(len(film)))
					w.Write(film[:len(film)/2])
					if w.(http.Flusher).Flush(); fault == "stalls" {
						<-r.Context().Done()
					}
					return
				}
				http.ServeFile(w, r, path)
			}))
			defer site.Close()
			seen := watchUntil(t, config(site.URL+"/a."+ending), done, 0)
			if onceEach(t, seen, 30, 229); len(seen) > 201 || others.Load() < 4 || late.Load() > 0 {
				t.Errorf("%d pictures; it was asked about %d times, and fetched %d times after that", len(seen), others.Load(), late.Load())
			}
		})
	}
}

// playOnce returns a source's pictures, up to when the encoder has been waiting a while for it to change.
func playOnce(t *testing.T, name string, options []string, serve http.HandlerFunc) []byte {
	var asked atomic.Int32
	done := make(chan struct{})
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.UserAgent(), "Lavf") {
			asked.Store(0)
		} else if asked.Add(1) == 4 {
			close(done)
		}
		serve(w, r)
	}))
	defer site.Close()
	c := config(site.URL + name)
	c.Options = options
	seen := watchUntil(t, c, done, 0)
	if asked.Load() < 4 {
		t.Error("it was never taken to be over")
	}
	return seen
}

func TestAFilmWithNoEndingIsPlayedOnceIfItIsSaidToBeOne(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "a.mkv")
	brightening(t, path)
	film, _ := os.ReadFile(path)
	var calls atomic.Int32
	seen := playOnce(t, "/download?id=1", []string{"-re"}, func(w http.ResponseWriter, r *http.Request) {
		if w.Header().Set("Content-Length", fmt.Sprint(len(film))); calls.Add(1) == 1 {
			w.Write(film[:len(film)*7/8]) // more than is passed over before it would be taken for live
		} else {
			w.Write(film)
		}
	})
	onceEach(t, seen, 30, 229)
}

// ffmpeg passes over a segment that it cannot fetch, and so comes to the list's end in a moment.
func TestAFinishedPlaylistOutlivesAFaultOfItsServer(t *testing.T) {
	t.Parallel()
	const always, hangUp = 1000, 0
	for name, c := range map[string]struct{ from, to, openings, status, whole, last int }{
		"the rest is unavailable":   {3, 7, 3, http.StatusServiceUnavailable, 229, 229},
		"the rest is refused, once": {3, 7, 1, http.StatusForbidden, 229, 229},
		"it asks for patience":      {3, 7, 3, http.StatusTooManyRequests, 229, 229},
		"its last has gone":         {7, 7, always, http.StatusNotFound, 204, 204},
		"one is unavailable, once":  {3, 3, 1, http.StatusServiceUnavailable, 104, 229},
		"one is hung up on, once":   {3, 3, 1, hangUp, 104, 229},
		"the rest is hung up on":    {3, 7, 3, hangUp, 229, 229},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			brightening(t, filepath.Join(dir, "a.m3u8"), "-hls_time", "1", "-hls_list_size", "0", "-start_number", "10")
			var openings atomic.Int32
			seen := playOnce(t, "/a.m3u8", nil, func(w http.ResponseWriter, r *http.Request) {
				n := -1
				if fmt.Sscanf(r.URL.Path, "/a1%d.ts", &n); n < 0 && strings.HasPrefix(r.UserAgent(), "Lavf") {
					openings.Add(1)
				}
				if n < c.from || n > c.to || int(openings.Load()) > c.openings {
					http.ServeFile(w, r, filepath.Join(dir, r.URL.Path))
				} else if c.status == hangUp {
					panic(http.ErrAbortHandler)
				} else {
					w.WriteHeader(c.status)
				}
			})
			if onceEach(t, seen, 30, c.whole); !slices.Contains(seen, byte(c.last)) {
				t.Errorf("it never came to picture %d", c.last)
			}
		})
	}
}

// The second opening has the pictures that the first missed.
func TestAFinishedPlaylistIsNotRepeatedFromASegmentThatWasCutShort(t *testing.T) {
	t.Parallel()
	for name, missed := range map[string]string{"and no more": "", "and its last was missed": "/a7.ts"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			brightening(t, filepath.Join(dir, "a.m3u8"), "-hls_time", "1", "-hls_list_size", "0")
			var openings atomic.Int32
			seen := playOnce(t, "/a.m3u8", nil, func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path == "/a0.ts" {
					openings.Add(1)
				}
				switch data, _ := os.ReadFile(filepath.Join(dir, r.URL.Path)); {
				case openings.Load() == 1 && r.URL.Path == missed:
					w.WriteHeader(http.StatusServiceUnavailable)
				case openings.Load() == 1 && r.URL.Path == "/a3.ts":
					w.Header().Set("Content-Length", fmt.Sprint(len(data)))
					w.Write(data[:len(data)/8])
				default:
					w.Write(data)
				}
			})
			if from := slices.Index(seen, 131); from < 0 || !slices.IsSorted(seen) {
				t.Errorf("its pictures were %v", seen)
			} else {
				onceEach(t, seen[from:], 131, 229)
			}
		})
	}
}

// It has the same times as the one that broke off.
func TestAFinishedPlaylistThatIsReplacedIsPlayedFromItsStart(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	brightening(t, filepath.Join(dir, "a.m3u8"), "-hls_time", "1")
	var openings atomic.Int32
	seen := playOnce(t, "/a.m3u8", nil, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/a.m3u8" && strings.HasPrefix(r.UserAgent(), "Lavf") {
			openings.Add(1)
		}
		switch first := openings.Load() == 1; {
		case r.URL.Path == "/a.m3u8" && first:
			fmt.Fprint(w, listOf(0, 4, "#EXT-X-ENDLIST\n"))
		case r.URL.Path == "/a.m3u8":
			fmt.Fprint(w, listOf(3, 8, "#EXT-X-ENDLIST\n"))
		case r.URL.Path == "/a3.ts" && first:
			w.WriteHeader(http.StatusServiceUnavailable)
		default:
			http.ServeFile(w, r, filepath.Join(dir, r.URL.Path))
		}
	})
	onceEach(t, seen, 30, 229)
}

func TestAFilmOnTheWebMayBeLooped(t *testing.T) {
	t.Parallel()
	_, site := shelf(t)
	c := config(site + "/a.mp4")
	c.Loop = true
	if seen, _ := watchFor(t, c, 160); !bytes.Equal(seen[150:], seen[:10]) {
		t.Errorf("its pictures were %v", seen)
	}
}

func TestOnlyWhatHasBeenBroadcastIsPassedOver(t *testing.T) {
	const fps, had = 25, 1000
	frame := func(picture, level int) media.Frame {
		return media.Frame{Picture: fmt.Append(nil, picture), Sound: []byte{byte(level), byte(level >> 8)}}
	}
	moving := func(n int) media.Frame { return frame(n, 0) }
	for name, c := range map[string]struct {
		source   func(n int) media.Frame
		from     int
		apart    time.Duration
		min, max int // the first that is broadcast
	}{
		"from its start":   {moving, 0, 0, had, had},
		"from further on":  {moving, 851, 0, had, had},
		"from its last":    {moving, had - 1, 0, had, had},
		"after a gap":      {moving, had + 50, 0, had + 50, had + 50},
		"sent again, live": {moving, 0, time.Second / fps, 0, 6 * fps},
		"black at each end": {func(n int) media.Frame {
			if n < 100 || n > had-30 {
				n = 0
			}
			return moving(n)
		}, 0, 0, had, had},
		"talk over a still": {func(n int) media.Frame {
			return frame(0, 500+rand.New(rand.NewPCG(uint64(n), 0)).IntN(9000)+rand.IntN(10))
		}, 851, 0, had, had},
		"later talk over a still": {func(n int) media.Frame {
			return frame(n%fps, 500+rand.New(rand.NewPCG(uint64(n), 0)).IntN(9000))
		}, had + 50, 0, had + 50, had + 50},
		"talk over a still that was silent": {func(n int) media.Frame { return frame(0, 500*min(n/had, 1)) }, had, 0, had, had},
		"moving, with sound that was missed": {func() func(int) media.Frame {
			made := 0
			return func(n int) media.Frame { made++; return frame(n, 500*min(made/had, 1)) }
		}(), 0, 0, had, had},
		"a live test card": {func(int) media.Frame { return frame(0, 500) }, had, time.Second / fps, had, had + 6*fps},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cadence, before, emitted := media.NewCadence(fps, time.Second), new(past), 0
				run := func(from, to int, apart time.Duration) {
					s := sieve{past: before, emit: func(media.Cadence, media.Frame) { emitted++ }}
					for emitted = 0; from < to; from++ {
						time.Sleep(apart)
						s.add(cadence, c.source(from))
					}
					s.flush()
				}
				run(0, had, 0)
				if run(c.from, 3*had, c.apart); 3*had-emitted < c.min || 3*had-emitted > c.max {
					t.Errorf("it went on from frame %d", 3*had-emitted)
				}
			})
		})
	}
}

// Its segments have 25 pictures, so the second run shows those that the first left out, each with other sound.
func TestAPlaylistWhoseFramesAreHalvedRepeatsNothing(t *testing.T) {
	t.Parallel()
	c := livePlaylist(t, func(_ *http.Request, fetched func(int) int) string {
		switch {
		case fetched(0) == 0:
			return listOf(0, 3, "")
		case fetched(2) < 2:
			return listOf(0, 4, "")
		}
		return listOf(0, 8, "")
	})
	c.openLimit, c.FPS, c.Segment = 8*time.Second, 13, 2*time.Second
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	var seen []byte
	Run(ctx, c, quiet, each(func(f media.Frame) {
		if seen = append(seen, f.Picture[0]); f.Picture[0] > 160 {
			stop()
		}
	}))
	if ctx.Err() != context.Canceled || !slices.IsSorted(seen) {
		t.Errorf("its pictures were %v", seen)
	}
}

// It was on air for 40 s, and is sent again in real time. Only its length tells a film from a live feed.
func TestAStillWithAFilmsEndingIsPassedOverOnlyIfItHasALength(t *testing.T) {
	t.Parallel()
	t.Run("live", func(t *testing.T) {
		t.Parallel()
		stillReturns(t, true, func([]byte) int { return 0 })
	})
	t.Run("film", func(t *testing.T) {
		t.Parallel()
		stillReturns(t, false, func(film []byte) int { return len(film) })
	})
}

func TestALiveStillWhoseServerMakesUpALengthIsNotPassedOver(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "feed-28", `on air: false`) {
		return
	}
	stillReturns(t, true, func([]byte) int { return 1<<31 - 1 })
}

// stillReturns sends a still that has been broadcast, with the length given unless that is 0, and wants it on air only if it is live.
func stillReturns(t *testing.T, live bool, length func(film []byte) int) {
	const seconds, fps = 40, 25
	film := mediatest.FFmpeg(t, nil, "-f", "lavfi", "-i", fmt.Sprintf("color=s=128x72:r=%d:d=%d", fps, seconds), "-c:v", "mjpeg", "-f", "matroska", "-")
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if n := length(film); n > 0 {
			w.Header().Set("Content-Length", fmt.Sprint(n))
		}
		due := time.Now()
		for piece := range slices.Chunk(film, len(film)/seconds/10) {
			w.Write(piece)
			if w.(http.Flusher).Flush(); r.Context().Err() != nil {
				return
			}
			due = due.Add(time.Second / 10)
			time.Sleep(time.Until(due))
		}
	}))
	defer site.Close()
	ctx, stop := context.WithTimeout(t.Context(), map[bool]time.Duration{true: 35 * time.Second, false: 12 * time.Second}[live])
	defer stop()
	c := config(site.URL + "/a.mkv").choosePace()
	first := sieve{past: c.past, emit: func(media.Cadence, media.Frame) {}}
	still := config(filepath.Join(t.TempDir(), "a.mkv"))
	os.WriteFile(still.Input, film, 0o600)
	still.decode(ctx, &pacer{segment: time.Second, mostFPS: MostFPS, emit: first.add}, nil)
	if wasUp, why := c.read(ctx, quiet, each(func(media.Frame) { stop() })); wasUp != live {
		t.Errorf("on air: %v; it ended with %v", wasUp, why)
	}
}

// Its server may hang up on one caller to take another.
func TestALiveFeedIsNotCalledASecondTimeAfterAHiccup(t *testing.T) {
	t.Parallel()
	dir, _ := shelf(t)
	film, _ := os.ReadFile(filepath.Join(dir, "a.ts"))
	var calls atomic.Int32
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasPrefix(r.UserAgent(), "Lavf") {
			calls.Add(1)
		}
		w.(http.Flusher).Flush() // so it has no length
		w.Write(film)
	}))
	defer site.Close()
	c, slow := config(site.URL+"/a.ts"), filepath.Join(dir, "ffmpeg")
	c.FFmpeg = ffmpeg.Program(slow)
	os.WriteFile(slow, []byte("#!/bin/sh\ncase \"$*\" in *rawvideo*) ;; *) exec ffmpeg \"$@\";; esac\nffmpeg \"$@\" | { head -c 400000; sleep 4; cat; }\n"), 0o700)
	if watchFor(t, c, 100); calls.Load() > 0 {
		t.Error("it was called while ffmpeg had it open")
	}
}

func TestAFilmIsNotTakenForLiveBecauseItsRunEnded(t *testing.T) {
	t.Parallel()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	site := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { stop(); <-r.Context().Done() }))
	defer site.Close()
	if c := config(site.URL + "/a.mkv").choosePace(); !c.isFilm(ctx) || c.past.endless {
		t.Error("it was taken for live before its server had had time to answer")
	}
}
