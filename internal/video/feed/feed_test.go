package feed

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"layermesh/internal/video/media"
	"layermesh/internal/video/media/mediatest"
)

var quiet = slog.New(slog.DiscardHandler)

func config(input string) Config {
	return Config{FFmpeg: "ffmpeg", Input: input, Size: media.Size{Width: 128, Height: 72}, Segment: time.Second}
}

// each calls a function with each frame.
func each(do func(media.Frame)) Consumer {
	return func(_ context.Context, _ media.Cadence, frames <-chan media.Frame) error {
		for f := range frames {
			do(f)
		}
		return nil
	}
}

func loud(f media.Frame) bool { return slices.Max(f.Sound) > 0 }

// film makes a file from a filter graph, and returns its frames.
func film(t *testing.T, graph string) (frames []media.Frame) {
	path := filepath.Join(t.TempDir(), "film.mkv")
	mediatest.FFmpeg(t, nil, "-f", "lavfi", "-i", graph, "-c:a", "pcm_s16le", path)
	if err := Run(t.Context(), config(path), quiet, each(func(f media.Frame) { frames = append(frames, f) })); err != nil {
		t.Fatal(err)
	}
	return frames
}

func TestSoundStaysWithItsPicture(t *testing.T) {
	t.Parallel()
	// After one second the picture turns white and a tone starts.
	frames := film(t, "color=black:s=320x180:r=25:d=2,negate=enable='gte(t,1)'[out0];sine=r=44100:d=1,adelay=1000[out1]")
	light := slices.IndexFunc(frames, func(f media.Frame) bool { return f.Picture[0] > 128 })
	var sound []byte
	for _, f := range frames {
		sound = append(sound, f.Sound...)
	}
	tone := float64(slices.IndexFunc(sound, func(b byte) bool { return b > 0 })/media.SampleLen) / media.SampleRate
	if len(frames) != 50 || light != 25 || tone < 0.997 || tone > 1.003 {
		t.Errorf("of %d frames, the light is in number %d, and the tone starts at %.4f s", len(frames), light, tone)
	}
}

func TestASilentSquarePictureGetsBarsAndSilence(t *testing.T) {
	t.Parallel()
	frames := film(t, "color=white:s=200x200:r=60:d=1")
	row := frames[0].Picture[:128]
	if len(frames) != 60 || row[20] > 20 || row[64] < 200 || slices.ContainsFunc(frames, loud) {
		t.Errorf("got %d frames, whose first row is %v", len(frames), row)
	}
}

func TestInputThatCannotBeDecodedIsNamed(t *testing.T) {
	path := filepath.Join(t.TempDir(), "notes.mp4")
	if err := os.WriteFile(path, bytes.Repeat([]byte("not video "), 999), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, input := range []string{path, path + ".absent"} {
		err := Run(t.Context(), config(input), quiet, nil)
		if err == nil || !strings.HasPrefix(err.Error(), "no video could be decoded from "+input) || strings.Contains(err.Error(), "\n") {
			t.Errorf("got %v", err)
		}
	}
}

func TestAFeedThatDropsAndReturnsCarriesOn(t *testing.T) {
	t.Parallel()
	for _, scheme := range []string{"srt", "rtmp"} {
		t.Run(scheme, func(t *testing.T) {
			t.Parallel()
			var running sync.WaitGroup
			defer running.Wait()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()

			c := config(mediatest.FreeAddress(t, scheme))
			c.Listen = true
			first, kill := context.WithCancel(ctx)
			defer kill()
			running.Go(func() {
				mediatest.Send(first, c.Input)
				mediatest.Send(ctx, c.Input)
			})
			var log strings.Builder
			heard, ups := map[int]int{}, 0 // frames with sound, for each time that the feed came up
			listen := each(func(f media.Frame) {
				if loud(f) {
					heard[ups]++
				}
				if heard[1] == 30 {
					kill()
				}
				if heard[2] == 30 {
					cancel()
				}
			})
			err := Run(ctx, c, slog.New(slog.NewTextHandler(&log, nil)), func(ctx context.Context, c media.Cadence, frames <-chan media.Frame) error {
				ups++
				return listen(ctx, c, frames)
			})
			if err != nil || heard[2] < 30 || strings.Contains(log.String(), "/key") {
				t.Errorf("error %v; heard %v; the log:\n%s", err, heard, &log)
			}
		})
	}
}

func TestASourceThatAnswersAndSaysNothingIsCalledAgain(t *testing.T) {
	t.Parallel()
	source, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer source.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	go func() {
		defer cancel()
		for range 2 {
			if call, err := source.Accept(); err == nil {
				defer call.Close()
			}
		}
	}()
	c := config("rtmp://" + source.Addr().String() + "/live")
	c.openLimit = 3 * time.Second
	if err := Run(ctx, c, quiet, nil); err != nil || ctx.Err() != context.Canceled {
		t.Errorf("after one call: %v, %v", err, ctx.Err())
	}
}

func TestAConsumerThatFailsEndsTheFeed(t *testing.T) {
	want := errors.New("the encoder has crashed")
	if err := Run(t.Context(), config(TestPattern), quiet, func(context.Context, media.Cadence, <-chan media.Frame) error { return want }); err != want {
		t.Errorf("got %v", err)
	}
}

func FuzzReadMatroska(f *testing.F) {
	const segment, rate, picture, sound = "\x18\x53\x80\x67\xff", "\x23\xe3\x83\x84\x01\xfd\x22\x8a", "\xa3\x86\x81\x00\x00\x80ab", "\xa3\x88\x83\x00\x00\x80wxyz"
	f.Add([]byte(segment + rate + picture + sound + "\xe7\x81\x21" + picture + sound))
	f.Fuzz(func(t *testing.T, data []byte) {
		readMatroska(bytes.NewReader(data), 2, &pacer{segment: time.Second, mostFPS: MostFPS, emit: func(c media.Cadence, f media.Frame) {
			if len(f.Picture) != 2 || len(f.Sound) == 0 || len(f.Sound)%media.SampleLen != 0 || c.Frames > MostFPS {
				t.Fatalf("got %v at %v", f, c)
			}
		}})
	})
}
