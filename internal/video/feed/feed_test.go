package feed

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"layermesh/internal/lab/bubble"
	"layermesh/internal/video/feed/source"
	"layermesh/internal/video/media"
	"layermesh/internal/video/media/mediatest"
)

var quiet = slog.New(slog.DiscardHandler)

func config(input string) Config {
	return Config{Config: source.Config{Input: input}, FFmpeg: mediatest.Program(), Clock: mediatest.Clock(), Size: media.Size{Width: 128, Height: 72}, Segment: time.Second}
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
	return allFrames(t, config(path))
}

// allFrames returns those of a film, without waiting for it to play.
func allFrames(t *testing.T, c Config) (frames []media.Frame) {
	t.Helper()
	ctx, stop := context.WithTimeout(t.Context(), patience)
	defer stop()
	c.Hurry = true
	if err := Run(ctx, c, quiet, each(func(f media.Frame) { frames = append(frames, f) })); err != nil || ctx.Err() != nil {
		t.Fatalf("after %d frames: %v", len(frames), cmp.Or(err, ctx.Err()))
	}
	return frames
}

// patience is how long any test waits for what must happen.
const patience = 5 * time.Minute

// until returns a feed's frames up to one that the test is waiting for, and the log.
func until(t *testing.T, c Config, enough func([]media.Frame) bool) (frames []media.Frame, log string) {
	t.Helper()
	ctx, stop := context.WithTimeout(t.Context(), patience)
	defer stop()
	var said logbook
	err := Run(ctx, c, said.logger(), each(func(f media.Frame) {
		if ctx.Err() == nil {
			if frames = append(frames, f); enough(frames) {
				stop()
			}
		}
	}))
	if ctx.Err() != context.Canceled {
		t.Fatalf("after %d frames: %v; the log:\n%s", len(frames), cmp.Or(err, ctx.Err()), &said)
	}
	return frames, said.String()
}

func count(n int) func([]media.Frame) bool {
	return func(frames []media.Frame) bool { return len(frames) == n }
}

// logbook keeps a log, and may end a test's run at some words.
type logbook struct {
	mu    sync.Mutex
	text  strings.Builder
	words string
	found func()
}

func (l *logbook) logger() *slog.Logger { return slog.New(slog.NewTextHandler(l, nil)) }

func (l *logbook) Write(line []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.found != nil && bytes.Contains(line, []byte(l.words)) {
		l.found()
	}
	return l.text.Write(line)
}

func (l *logbook) String() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.String()
}

// untilSaid returns the brightness of a feed's frames up to when the log has some words, and the log.
func untilSaid(t *testing.T, c Config, words string) (seen []byte, log string) {
	t.Helper()
	ctx, stop := context.WithTimeout(t.Context(), patience)
	defer stop()
	said := logbook{words: words, found: stop}
	if err := Run(ctx, c, said.logger(), each(func(f media.Frame) { seen = append(seen, f.Picture[0]) })); ctx.Err() != context.Canceled {
		t.Fatalf("it never said %q, and ended with %v:\n%s", words, err, &said)
	}
	return seen, said.String()
}

func brightness(frames []media.Frame) (seen []byte) {
	for _, f := range frames {
		seen = append(seen, f.Picture[0])
	}
	return seen
}

func written(t *testing.T, name string, data []byte) string {
	path := filepath.Join(t.TempDir(), name)
	if err := os.WriteFile(path, data, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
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
			ctx, cancel := mediatest.Clock().WithTimeout(t.Context(), time.Minute)
			defer cancel()

			c := config(mediatest.FreeAddress(t, scheme))
			c.Listen = true
			first, kill := context.WithCancel(ctx)
			defer kill()
			running.Go(func() {
				mediatest.Send(first, c.Input)
				mediatest.Send(ctx, c.Input)
			})
			var log logbook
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
			err := Run(ctx, c, log.logger(), func(ctx context.Context, c media.Cadence, frames <-chan media.Frame) error {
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
	ctx, cancel := mediatest.Clock().WithTimeout(t.Context(), time.Minute)
	var calls atomic.Int32
	go func() {
		defer cancel()
		for range 2 {
			if call, err := source.Accept(); err == nil {
				calls.Add(1)
				defer call.Close()
			}
		}
	}()
	c := config("rtmp://" + source.Addr().String() + "/live")
	if err := Run(ctx, c, quiet, nil); err != nil || calls.Load() < 2 {
		t.Errorf("after %d calls: %v", calls.Load(), err)
	}
}

func TestAConsumerThatFailsEndsTheFeed(t *testing.T) {
	want := errors.New("the encoder has crashed")
	if err := Run(t.Context(), config(TestPattern), quiet, func(context.Context, media.Cadence, <-chan media.Frame) error { return want }); err != want {
		t.Errorf("got %v", err)
	}
}

func TestTheDefaultSoundTrackIsTakenUnlessAnotherIsChosen(t *testing.T) {
	t.Parallel()
	// The second is the only one with a tone.
	tracks := strings.Fields("-f lavfi -i color=s=128x72:d=2 -f lavfi -i anullsrc=d=2 -f lavfi -i sine=d=2 -map 0 -map 1 -map 2 -c:v libx264 -c:a aac " +
		"-metadata:s:a:0 language=eng -metadata:s:a:1 language=cym")
	for name, marks := range map[string]string{
		"a.mkv":  "-disposition:a:0 0 -disposition:a:1 default",
		"a.mp4":  "-disposition:a:0 0 -disposition:a:1 default",
		"a.ts":   "-disposition:a:0 visual_impaired",
		"a.m3u8": "-master_pl_name a.m3u8 -var_stream_map",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir, options := t.TempDir(), strings.Fields(marks)
			c, out := config(filepath.Join(dir, name)), name
			if name == "a.m3u8" {
				options, out = append(options, "v:0,agroup:x a:0,agroup:x,language:eng a:1,agroup:x,language:cym,default:yes"), "%v.m3u8"
			}
			mediatest.FFmpeg(t, nil, slices.Concat(tracks, options, []string{filepath.Join(dir, out)})...)
			for c.SoundTrack = range map[string]bool{"": true, "1": true, "2": true, "ENG": true, "cym": true} {
				c.Hurry = true
				frames, log := until(t, c, count(40))
				taken, other := "2 cym", `commentaries="1 en English`
				if c.SoundTrack == "1" || c.SoundTrack == "ENG" {
					taken, other = "1 eng", `commentaries="2 cy Cymraeg`
				} else if name == "a.ts" { // in which it is a description for the blind
					other = `left_out="1 eng`
				}
				if loud(frames[20]) != (taken == "2 cym") || !strings.Contains(log, `taken="`+taken) || !strings.Contains(log, other) {
					t.Errorf("asked for %q, it had a tone: %v; the log:\n%s", c.SoundTrack, loud(frames[20]), log)
				}
			}
			c.SoundTrack = "fra"
			if err := Run(t.Context(), c, quiet, nil); err == nil || !strings.Contains(err.Error(), `no sound track "fra"`) || !strings.Contains(err.Error(), "2 cym") {
				t.Errorf("asked for one that it lacks: %v", err)
			}
		})
	}
}

func TestWhatCannotBeUsedIsRefusedWithItsTrueCause(t *testing.T) {
	t.Parallel()
	tone := func(format string) []byte {
		return mediatest.FFmpeg(t, nil, "-f", "lavfi", "-i", "sine=d=3", "-f", format, "-")
	}
	for input, want := range map[string]string{
		written(t, "a.mp3", tone("mp3")):   "sound but no picture",
		written(t, "a.ts", tone("mpegts")): "sound but no picture",
		written(t, "a.flv", tone("flv")):   "sound but no picture",
		written(t, "a.mp4", nil):           "it is empty",
		written(t, "a.m3u8", []byte("#EXTM3U\n#EXT-X-KEY:METHOD=SAMPLE-AES,URI=\"skd://a\"\n")): "DRM",
		t.TempDir(): "directory",
	} {
		if err := Run(t.Context(), config(input), quiet, nil); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", input, err, want)
		}
	}
}

func TestAnEncoderThatCannotKeepUpIsCounted(t *testing.T) {
	t.Parallel()
	ctx, stop := context.WithTimeout(t.Context(), patience)
	defer stop()
	c, log := config(TestPattern), logbook{words: "FALLEN BEHIND", found: stop}
	c.Meter = new(Meter)
	Run(ctx, c, log.logger(), func(ctx context.Context, _ media.Cadence, _ <-chan media.Frame) error { <-ctx.Done(); return nil })
	if h := c.Meter.Health(); h.Dropped.Pictures != testFPS || h.Dropped.Time.Round(time.Millisecond) != time.Second || h.Made.Pictures <= backlogSeconds*testFPS || h.Repeated.Pictures > 0 {
		t.Errorf("got %+v", h)
	}
}

func TestTimeWithNoFramesIsCounted(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var m Meter
		for _, wait := range []time.Duration{time.Hour, time.Second, 5 * time.Second} {
			time.Sleep(wait)
			m.add(time.Second/25, false, true, 0, 0, false)
		}
		if h := m.Health(); !h.Up || h.Stalled != 5*time.Second || h.Silent.Pictures != 3 {
			t.Errorf("got %+v", h)
		}
		if time.Sleep(7 * time.Second); m.Health().Up || m.Health().Stalled != 12*time.Second {
			t.Errorf("while it is down: %+v", m.Health())
		}
	})
}

func TestAFilesNameMayLookLikeAnAddress(t *testing.T) {
	t.Chdir(t.TempDir())
	mediatest.FFmpeg(t, nil, "-f", "lavfi", "-i", "color=s=128x72:d=1", "file:match 12:30.mkv")
	if frames := allFrames(t, config("match 12:30.mkv")); len(frames) != 25 {
		t.Errorf("%d frames", len(frames))
	}
}
