package feed

import (
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"layermesh/internal/lab/known"
	"layermesh/internal/video/media"
	"layermesh/internal/video/media/mediatest"
)

// hurried returns the brightness of each frame of a file, and how many have sound.
func hurried(t *testing.T, path string) (seen []byte, heard int) {
	return hurriedWith(t, config(path))
}

func hurriedWith(t *testing.T, c Config) (seen []byte, heard int) {
	c.Hurry = true
	err := Run(t.Context(), c, quiet, each(func(f media.Frame) {
		if seen = append(seen, f.Picture[0]); loud(f) {
			heard++
		}
	}))
	if err != nil {
		t.Fatalf("after %d frames: %v", len(seen), err)
	}
	return seen, heard
}

// slides makes a film at 25 frames a second, with a tone throughout, but only those of its pictures that are chosen.
func slides(t *testing.T, seconds, chosen string) string {
	path := filepath.Join(t.TempDir(), "slides.mkv")
	mediatest.FFmpeg(t, nil, "-f", "lavfi", "-i", "color=s=128x72:r=25:d="+seconds, "-f", "lavfi", "-i", "sine=r=8000:d="+seconds,
		"-vf", "geq='30+mod(N,199)':128:128,select='"+chosen+"'", "-fps_mode", "vfr", "-c:v", "ffv1", "-c:a", "pcm_s16le", path)
	return path
}

func TestAFileIsPlayedWholeHoweverLongItsStills(t *testing.T) {
	t.Parallel()
	for name, chosen := range map[string]string{
		"in the middle": "not(between(t,2,105))", "at the start": "not(between(t,0.01,105))", "at the end": "lt(t,2)", "throughout": "not(mod(n,750))",
	} {
		t.Run(name, func(t *testing.T) {
			c := config(slides(t, "110", chosen))
			c.mostSound = 16 << 20 // or the film would have to be far longer
			if seen, heard := hurriedWith(t, c); len(seen) != 110*25 || heard != len(seen) || seen[0] != 30 {
				t.Errorf("%d frames, %d of them with sound", len(seen), heard)
			}
		})
	}
}

// showsInTurn checks a show of eight slides of 30 s, coded as usual, so that ffmpeg holds several back.
func showsInTurn(t *testing.T, claimed string, mostSound int) {
	c := config(filepath.Join(t.TempDir(), "slides.mkv"))
	c.mostSound, c.FPS = mostSound, 1
	mediatest.FFmpeg(t, nil, "-f", "lavfi", "-i", "color=s=128x72:r=1/30:d=240,geq=30+20*N:128:128", "-f", "lavfi", "-i", "sine=r=8000:d=240",
		"-r", claimed, "-fps_mode", "vfr", "-c:v", "libx264", "-c:a", "pcm_s16le", c.Input)
	seen, _ := hurriedWith(t, c)
	for i := range 8 {
		if at := 30*i + 15; at >= len(seen) || (int(seen[at])-20)/20 != i {
			t.Fatalf("slide %d was not shown in its turn: %v", i, seen)
		}
	}
}

func TestSlidesAreShownInTheirTurn(t *testing.T) {
	t.Parallel()
	for _, claimed := range []string{"1/30", "1"} {
		t.Run(claimed, func(t *testing.T) { showsInTurn(t, claimed, 0) })
	}
}

func TestSlidesAreShownInTheirTurnHoweverSlow(t *testing.T) {
	if known.Bug(t, "feed-17", `not shown in its turn`) {
		return
	}
	showsInTurn(t, "1", 16<<20)
}

func TestAFileThatBeginsSlowlyLosesNoPictureLater(t *testing.T) {
	t.Parallel()
	if seen, _ := hurried(t, slides(t, "16", "gte(t,12)+not(mod(n,25))")); len(slices.Compact(seen)) != 12+4*25 {
		t.Errorf("its pictures were %v", seen)
	}
}

// changeOfCodec returns a silent transport stream, and one with a tone in another codec that follows on.
func changeOfCodec(t *testing.T, from, to string) (first, second []byte) {
	return clapperFilm(t, 48000, 0, 3, 9, "", "-c:a", from), clapperFilm(t, 48000, 3, 60, 3, "", "-c:a", to)
}

func TestAFeedIsCalledAgainOnlyIfItsSoundChangesCodec(t *testing.T) {
	t.Parallel()
	gap := `noise=amount=0:drop=between(n\,100\,1500)`
	for name, films := range map[string]func() (first, second []byte){
		"to mp2": func() ([]byte, []byte) { return changeOfCodec(t, "aac", "mp2") },
		"to aac": func() ([]byte, []byte) { return changeOfCodec(t, "mp2", "aac") },
		"to ac3": func() ([]byte, []byte) { return changeOfCodec(t, "aac", "ac3") },
		"a gap":  func() ([]byte, []byte) { return clapperFilm(t, 48000, 0, 60, 40, "", "-bsf:a", gap), nil },
		"damage": func() ([]byte, []byte) {
			return clapperFilm(t, 48000, 0, 60, 0, "", "-bsf:a", "noise=amount=1000"), nil
		},
	} {
		first, second := films()
		site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Write(slices.Concat(first, second)) }))
		c := config(site.URL)
		err := c.decode(t.Context(), &pacer{segment: time.Second, mostFPS: MostFPS, emit: func(media.Cadence, media.Frame) { time.Sleep(time.Millisecond) }}, nil)
		if site.Close(); (err != nil) != (second != nil) {
			t.Errorf("%s: it ended with %v", name, err)
		}
	}
}

func TestALiveFeedsSoundReturnsAfterAChangeOfCodec(t *testing.T) {
	t.Parallel()
	first, second := changeOfCodec(t, "aac", "mp2")
	var calls atomic.Int32
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if calls.Add(1) == 1 {
			w.Write(first)
		}
		for piece := range slices.Chunk(second, len(second)/570) { // at ten times its pace
			if _, err := w.Write(piece); err != nil {
				return
			}
			w.(http.Flusher).Flush()
			time.Sleep(10 * time.Millisecond)
		}
		if calls.Load() == 1 { // a live feed does not end or stall
			for r.Context().Err() == nil {
				w.Write(second)
				time.Sleep(time.Second)
			}
		}
	}))
	defer site.Close()
	ctx, stop := context.WithTimeout(t.Context(), 30*time.Second)
	defer stop()
	heard := 0
	Run(ctx, config(site.URL), quiet, each(func(f media.Frame) {
		if heard++; !loud(f) {
			heard = 0
		} else if heard == 25 {
			stop()
		}
	}))
	if ctx.Err() != context.Canceled {
		t.Error("the sound never came back")
	}
}

func TestAFileKeepsItsSoundThroughAChangeOfCodec(t *testing.T) {
	if known.Bug(t, "feed-18", `have sound`) {
		return
	}
	first, second := changeOfCodec(t, "aac", "mp2")
	path := filepath.Join(t.TempDir(), "film.ts")
	os.WriteFile(path, slices.Concat(first, second), 0o600)
	if seen, heard := hurried(t, path); heard < 50*25 {
		t.Errorf("of %d frames, %d have sound", len(seen), heard)
	}
}
