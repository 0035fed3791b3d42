package feed

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"layermesh/internal/video/media"
	"layermesh/internal/video/media/mediatest"
)

func TestATransportStreamWithOneKeyPictureCanBeLooped(t *testing.T) {
	t.Parallel()
	const pictures = 90
	path := filepath.Join(t.TempDir(), "film.ts")
	mediatest.FFmpeg(t, nil, "-f", "lavfi", "-i", "testsrc2=s=320x180:r=30", "-f", "lavfi", "-i", "sine", "-t", "3",
		"-c:v", "libx264", "-preset", "veryfast", "-threads", "1", "-c:a", "aac", path)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	c, count := config(path), 0
	c.Loop = true
	err := Run(ctx, c, quiet, func(_ context.Context, _ media.Cadence, frames <-chan media.Frame) error {
		for range frames {
			if count++; count > 2*pictures {
				stop()
			}
		}
		return nil
	})
	if err != nil {
		t.Errorf("the loop ended after %d frames: %v", count, err)
	}
}

// The longer film is opened afresh each time round, and the shorter is played from memory.
func TestEachTimeRoundALoopIsTheSame(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"70.ts", "70.mp4", "20.ts"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			pictures, _ := strconv.Atoi(name[:2])
			c := config(filepath.Join(t.TempDir(), name))
			mediatest.FFmpeg(t, nil, "-f", "lavfi", "-i", "testsrc2=s=320x180:r=50", "-f", "lavfi", "-i", "sine", "-t", fmt.Sprint(float64(pictures)/50),
				"-c:v", "libx264", "-preset", "veryfast", "-g", "50", "-c:a", "aac", c.Input)
			c.Loop = true
			frames, _ := until(t, c, count(4*pictures))
			for i, f := range frames[pictures : 4*pictures] {
				if first := frames[i%pictures]; !bytes.Equal(f.Picture, first.Picture) || !bytes.Equal(f.Sound, first.Sound) {
					t.Fatalf("frame %d differs from the first time round", pictures+i)
				}
			}
		})
	}
}

func TestALoopedStillKeepsItsRateAndAllItsSound(t *testing.T) {
	t.Parallel()
	c := config(filepath.Join(t.TempDir(), "slate.mkv"))
	mediatest.FFmpeg(t, nil, "-f", "lavfi", "-i", "color=s=128x72:r=25:d=0.04[out0];sine=r=48000:d=1,adelay=1000[out1]", "-c:a", "pcm_s16le", c.Input)
	c.Loop = true
	frames, log := until(t, c, count(150))
	if heard := len(slices.DeleteFunc(frames, loud)); !strings.Contains(log, "fps=25\n") || heard != 75 {
		t.Errorf("%d of 150 frames are silent; the log:\n%s", heard, log)
	}
}

func TestALoopedFileKeepsEveryPart(t *testing.T) {
	t.Parallel()
	c := config(written(t, "film.ts", slices.Concat(clapperFilm(t, 48000, 0, 2, 9, ""), clapperFilm(t, 48000, 2, 3, 2, "", "-c:a", "mp2"))))
	c.Loop = true
	if frames, _ := until(t, c, count(150)); len(slices.DeleteFunc(frames, loud)) != 100 {
		t.Error("it did not have the tone for a second each time round")
	}
}

func TestWhatIsOnTheWebMayBeLooped(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"a.mp4", "a.ts", "a.m3u8"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			brightening(t, filepath.Join(dir, name), "-t", "3")
			c := config(serve(t, http.FileServer(http.Dir(dir)).ServeHTTP) + "/" + name)
			c.Loop = true
			if frames, _ := until(t, c, count(85)); !bytes.Equal(brightness(frames[75:]), brightness(frames[:10])) {
				t.Errorf("its pictures were %v", brightness(frames))
			}
		})
	}
}
