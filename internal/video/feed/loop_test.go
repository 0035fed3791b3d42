package feed

import (
	"bytes"
	"context"
	"fmt"
	"path/filepath"
	"strconv"
	"testing"
	"time"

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
	c, count := Config{FFmpeg: "ffmpeg", Input: path, Loop: true, Size: media.Size{Width: 128, Height: 72}, Segment: time.Second}, 0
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
			ctx, stop := context.WithTimeout(t.Context(), time.Minute)
			defer stop()
			var frames []media.Frame
			c, _ = c.resolve()
			c.Loop = true
			c.decode(ctx, &pacer{segment: time.Second, mostFPS: MostFPS, emit: func(_ media.Cadence, f media.Frame) {
				if frames = append(frames, f); len(frames) == 4*pictures {
					stop()
				}
			}}, nil)
			if len(frames) < 4*pictures {
				t.Fatalf("the loop ended after %d frames", len(frames))
			}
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
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	c.Loop = true
	fps, frames, heard := 0.0, 0, 0
	c.decode(ctx, &pacer{segment: time.Second, mostFPS: MostFPS, emit: func(cadence media.Cadence, f media.Frame) {
		if fps, frames = cadence.FPS(), frames+1; frames > 150 {
			stop()
		} else if loud(f) {
			heard++
		}
	}}, nil)
	if fps != 25 || heard != 75 {
		t.Errorf("at %v frames a second, %d of 150 have the tone", fps, heard)
	}
}
