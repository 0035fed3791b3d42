package trials

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"layermesh/internal/video/encode"
	"layermesh/internal/video/feed"
	"layermesh/internal/video/feed/source"
	"layermesh/internal/video/media"
	"layermesh/internal/video/media/mediatest"
	"layermesh/internal/video/passthrough"
	"layermesh/internal/video/timed"
)

var firstSeed, seeds = flag.Uint64("first-feed", 0, "the first seed"), flag.Uint64("feeds", 2, "how many to try of each form")

var forms = map[string]func(writer) string{
	"MPEG-TS":       writer.stream,
	"DASH":          writer.manifest,
	"HLS muxed":     func(w writer) string { return w.ladder("mpegts", "muxed") },
	"HLS apart":     func(w writer) string { return w.ladder("mpegts", "mpegts") },
	"HLS packed":    func(w writer) string { return w.ladder("mpegts", "packed") },
	"HLS in MP4":    func(w writer) string { return w.ladder("fmp4", "fmp4") },
	"HLS, in a mix": func(w writer) string { return w.ladder("fmp4", "mpegts") },
}

// eachFeed gives a function the plans of some seeds, in each form but some. It fails the test with whatever that returns, and the log.
func eachFeed(t *testing.T, but []string, check func(ctx context.Context, all plan, input string, log *slog.Logger) error) {
	t.Parallel()
	for name, form := range forms {
		for seed := *firstSeed; seed < *firstSeed+*seeds && !slices.Contains(but, name); seed++ {
			t.Run(fmt.Sprint(name, " ", seed), func(t *testing.T) {
				t.Parallel()
				ctx, stop := context.WithTimeout(t.Context(), 5*time.Minute)
				defer stop()
				var log bytes.Buffer
				all := newPlan(rand.New(rand.NewPCG(seed, uint64(len(name)))))
				if err := check(ctx, all, form(writer{theStock(t), all, t.TempDir()}), slog.New(slog.NewTextHandler(&log, nil))); err != nil {
					t.Errorf("%v\n%s\n%s", err, all, &log)
				}
			})
		}
	}
}

// tally follows the numbers of the pictures that go out, and the holes that are told of.
type tally struct {
	next int           // the number that is expected
	told time.Duration // of holes before that
}

func (y *tally) hear(base []byte) {
	for _, gap := range timed.Gaps(base) {
		y.told += gap.Length
	}
}

func (y *tally) show(number int) error {
	missing := time.Duration(number-y.next) * time.Second / fps
	if number < y.next || (missing-y.told).Abs() > 10*time.Millisecond {
		return fmt.Errorf("picture %d follows %d, and the holes between come to %v", number, y.next-1, y.told)
	}
	*y = tally{next: number + 1}
	return nil
}

func numberOf(f media.Frame) (n int) {
	for bit := range 16 {
		n |= int(f.Picture[36*128+8*bit+4]>>7) << bit
	}
	return n
}

func TestAnyFeedIsEncodedWithEachFrameOnceAndAllThatGoesWithIt(t *testing.T) {
	eachFeed(t, nil, func(ctx context.Context, all plan, input string, log *slog.Logger) error {
		c := feed.Config{Config: source.Config{Input: input}, FFmpeg: mediatest.Program(), Clock: mediatest.Clock(), Hurry: true}
		c.Size, c.Segment = media.Size{Width: 128, Height: 72}, time.Second
		return feed.Run(ctx, c, log, func(_ context.Context, _ media.Cadence, frames <-chan media.Frame) error {
			var y tally
			var reached time.Duration
			for f := range frames {
				y.hear(timed.Append(nil, f.Events, log))
				y.told, reached = y.told+f.Into-reached, f.Into+time.Second/fps
				if n := numberOf(f); n == y.next-1 && n+1 < len(all)*fps && all[(n+1)/fps].lost {
					continue
				} else if err := y.show(n); err != nil {
					return err
				} else if err := all.check(n, f); err != nil {
					return fmt.Errorf("picture %d: %w", n, err)
				}
			}
			return y.show(len(all) * fps)
		})
	})
}

// check wants a frame to have its own sound, in the languages that it is labelled with, and its own subtitle.
func (all plan) check(n int, f media.Frame) error {
	if len(f.Labels) != 2 && len(f.Subtitles) == 0 || len(f.Labels) > 0 && f.Labels[0].Language+f.Labels[len(f.Labels)-1].Language != "enes" {
		return fmt.Errorf("its labels are %v", f.Labels)
	}
	for track, sound := range append([][]byte{f.Sound}, f.Commentaries...) {
		level, steady := 0.0, isLoud(max(n-1, 0)) == isLoud(n+1)
		if sound != nil {
			level = mediatest.Loudness(sound)
		}
		switch {
		case !all.hasSound(n, track) && level < 3000, !steady:
		case level < 100 || (level > 3000) != isLoud(n) && all.hasSound(n, track):
			return fmt.Errorf("sound %d has the level %.0f", track, level)
		case all.hasSound(n, track) && mediatest.Pitch(sound) != mediatest.Tones[track] || !slices.Contains(all[n/fps].tracks,
			track) && n%fps > 1:
			return fmt.Errorf("sound %d is at %d Hz", track, mediatest.Pitch(sound))
		}
	}
	if len(f.Subtitles) > 0 && f.Subtitles[0].Text != all.words(n) {
		return fmt.Errorf("its subtitle is %q", f.Subtitles[0].Text)
	}
	return nil
}

func TestAnyLadderIsPassedThroughWithEachFrameOnceAndItsSound(t *testing.T) {
	eachFeed(t, []string{"MPEG-TS", "DASH"}, func(ctx context.Context, all plan, input string, log *slog.Logger) error {
		ladder, err := passthrough.Open(ctx, passthrough.Config{Input: input, Segment: time.Second, Hurry: true}, log)
		if err != nil {
			return err
		}
		defer ladder.Close()
		var y tally
		var cuts encode.Cuts
		err = ladder.Run(ctx, func(layers [][]byte) error {
			s := encode.Segment{Layers: layers}
			s.From, s.To = ladder.Span()
			y.hear(cuts.Mark(s, log))
			return all.checkSegment(&y, layers)
		})
		if err != nil {
			return err
		}
		return y.show(len(all) * fps)
	})
}

// checkSegment knows each picture and packet by its bytes.
func (all plan) checkSegment(y *tally, layers [][]byte) error {
	r := media.NewReader(bytes.NewReader(layers[0]))
	video, sound := must(r.Next()), must(r.Next())
	isFirst := func(units [][]byte) bool { return bytes.HasSuffix(video.Samples[0].Payload, units[len(units)-1]) }
	first := slices.IndexFunc(stocked.pictures, isFirst)
	if err := y.show(first); err != nil {
		return err
	} else if y.next += fps - 1; len(video.Samples) != fps || len(layers) != 2 {
		return fmt.Errorf("the segment of picture %d has %d pictures, and %d layers", first, len(video.Samples), len(layers))
	}
	for i, s := range sound.Samples {
		at := (int(sound.Start)+i*media.PacketSamples)*second/media.SampleRate - int(video.Start)*second/media.VideoScale + first*frameTicks
		near := stocked.sounds[english][max(at/packetTicks-3, 0) : at/packetTicks+4]
		isOwn := slices.ContainsFunc(near, func(unit []byte) bool { return bytes.Equal(unit, s.Payload) })
		if !isOwn && (all.hasSound(at/frameTicks, english) || !bytes.Equal(s.Payload, media.Silence(1))) {
			found := slices.IndexFunc(stocked.sounds[english], func(unit []byte) bool { return bytes.Equal(unit, s.Payload) })
			return fmt.Errorf("picture %d has packet %d of the main sound, in place of %d", at/frameTicks, found, at/packetTicks)
		}
	}
	return nil
}
