package feed

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"layermesh/internal/lab/known"
	"layermesh/internal/video/media"
	"layermesh/internal/video/media/mediatest"
)

func TestATransportStreamWithOneKeyPictureCanBeLooped(t *testing.T) {
	if t.Parallel(); known.Bug(t, "feed-11", `the loop ended`) {
		return
	}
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
