package encode

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"layermesh/internal/lab/bubble"
	"layermesh/internal/video/ffmpeg"
	"layermesh/internal/video/media"
	"layermesh/internal/video/media/mediatest"
)

var hd = media.Size{Width: 1280, Height: 720}

// idleCrew returns one whose workers are never started.
func idleCrew(c Config, fps float64) *crew {
	return newCrew(c, media.NewCadence(fps, c.Segment), quiet, func([]string) *worker { return &worker{in: make(chan []byte)} })
}

// describe gives the preset and the lines of each rendition.
func describe(p plan) string {
	var words []string
	for _, part := range p.parts {
		words = append(words, fmt.Sprint(part.effort.preset, "/", part.size.Height))
	}
	return strings.Join(words, " ")
}

func TestTheFirstEffortSuitsTheCores(t *testing.T) {
	for _, c := range []struct {
		cores int
		fps   float64
		live  bool
		want  string
	}{
		{32, 50, true, "slow/432 slow/720 slow/720"},
		{4, 30, true, "medium/432 medium/720 medium/720"},
		{4, 50, true, "medium/432 veryfast/720 veryfast/720"},
		{1, 30, true, "superfast/360 superfast/360 superfast/360"},
		{1, 30, false, "veryfast/432 superfast/720 superfast/720"},
	} {
		cfg := config(400, 1200, 2400)
		cfg.Size, cfg.Cores, cfg.Live = hd, c.cores, c.live
		if got := describe(idleCrew(cfg, c.fps).next()); got != c.want {
			t.Errorf("%+v: got %s", c, got)
		}
	}
}

func TestOneLargeRenditionBeginsQuickAndImprovesIfThereIsTime(t *testing.T) {
	cfg := config(DefaultLadder()...)
	cfg.Size, cfg.Cores, cfg.Live = hd, 4, true
	c := idleCrew(cfg, 50)
	first := describe(c.next())
	for range 40 {
		c.next()
	}
	if later := describe(c.next()); first != "medium/432 veryfast/720" || later != "medium/432 medium/720" {
		t.Errorf("it began with %s, and went on to %s", first, later)
	}
}

// machine runs a governor for some seconds, on so many real cores. It returns the furthest that it was behind live, and how often it changed.
func machine(g *governor, costs []float64, cores float64, seconds int) (worst float64, changes int) {
	behind := 0.0
	for range seconds {
		level := g.choose(costs)
		load := costs[level] / cores
		behind = max(behind+load-1, 0)
		worst = max(worst, behind)
		g.judge(load, time.Second, costs)
		if g.choose(costs) != level {
			changes++
		}
	}
	return worst, changes
}

func TestTheEffortFallsAtOnceAndComesBackWithoutHunting(t *testing.T) {
	cfg := config(400, 2400)
	cfg.Size, cfg.Cores = hd, 8
	for _, left := range []float64{0.95, 0.7, 0.5, 0.35} {
		c := idleCrew(cfg, 50)
		g, costs := &c.governor, c.costs()
		machine(g, costs, 100, 100) // by when it has risen from its first effort
		best := g.choose(costs)
		worst, changes := machine(g, costs, left*costs[best], 3600)
		if worst >= 2 || changes > 16 || g.choose(costs) == best {
			t.Errorf("with %v of the CPU that it needs, it fell %.1f s behind, and changed %d times in an hour", left, worst, changes)
		}
		machine(g, costs, 2*costs[best], 1200)
		if got := g.choose(costs); got != best {
			t.Errorf("twenty minutes after it had its CPU back, it makes effort %d, not %d", got, best)
		}
	}
}

// stripes is how many bits of its number a counted picture shows, each in black or white, which no loss of quality can confuse.
const stripes = 10

// counted returns frames that show their numbers, as [wantCounted] expects.
func counted(count int, size media.Size) <-chan media.Frame {
	frames := make(chan media.Frame, count)
	for i := range count {
		row := make([]byte, size.Width)
		for x := range row {
			row[x] = byte(16 + 219*(i>>(x*stripes/size.Width)&1))
		}
		frames <- media.Frame{Picture: append(bytes.Repeat(row, size.Height), bytes.Repeat([]byte{128}, size.Width*size.Height/2)...)}
	}
	close(frames)
	return frames
}

// wantCounted checks that a file shows every one of those frames once, in order and on time.
func wantCounted(t *testing.T, file []byte, count int, fps float64) {
	t.Helper()
	wantEven(t, mediatest.Times(t, file, "v"), count, fps)
	wantEven(t, mediatest.Times(t, file, "a"), int(float64(count)/fps*media.SampleRate/media.PacketSamples), float64(media.SampleRate)/media.PacketSamples)
	pictures := mediatest.Pictures(t, file, media.Size{Width: 8 * stripes, Height: 2})
	if len(pictures) != count {
		t.Fatalf("%d frames came out as %d", count, len(pictures))
	}
	for i, p := range pictures {
		number := 0
		for bit := range stripes {
			number |= int(p[8*bit+4]>>7) << bit
		}
		if number != i {
			t.Fatalf("picture %d shows number %d", i, number)
		}
	}
}

// slowPreset returns an ffmpeg whose best preset runs at a third of the speed of live. It notes if it is given another.
func slowPreset(t *testing.T, program ffmpeg.Program) ffmpeg.Program {
	wrapper := filepath.Join(t.TempDir(), "ffmpeg")
	script := fmt.Sprintf("#!/bin/sh\ncase \"$*\" in *'-preset slow'*) set -- -readrate 0.33 \"$@\";; *-preset*) : >\"$0.eased\";; esac\nexec '%s' \"$@\"\n", program)
	mediatest.Script(t, wrapper, script)
	return ffmpeg.Program(wrapper)
}

func TestAnFFmpegThatIsTooSlowGivesWayToAQuickerAndNoFrameIsLost(t *testing.T) {
	t.Parallel()
	c := config(2000)
	c.Size, c.Cores, c.Live, c.Clock = hd, 32, true, nil
	c.FFmpeg = slowPreset(t, c.FFmpeg)
	b := encodeFrames(t, c, 25, counted(125, hd))
	if _, err := os.Stat(string(c.FFmpeg) + ".eased"); err != nil {
		t.Error("it kept to a preset that is slower than live")
	}
	wantCounted(t, b.seen(t, 1), 125, 25)
}

// pausing is the input of an ffmpeg whose machine stops for three seconds, once.
type pausing struct {
	writes int
}

func (p *pausing) Write(data []byte) (int, error) {
	if p.writes++; p.writes == 10 {
		time.Sleep(3 * time.Second)
	}
	return len(data), nil
}

func (*pausing) Close() error { return nil }

func TestOnePauseIsNotTakenForASlowMachine(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := &worker{dog: new(watchdog), in: make(chan []byte, 50)}
		for range 50 {
			w.in <- nil
		}
		close(w.in)
		w.write(new(pausing))
		if load := time.Duration(w.busy.Load()).Seconds(); load == 0 || load > easedLoad {
			t.Errorf("a second's pictures had a load of %.2f", load)
		}
	})
}

func encodeFrames(t *testing.T, c Config, fps float64, frames <-chan media.Frame) (b broadcast) {
	t.Helper()
	err := Run(t.Context(), c, media.NewCadence(fps, c.Segment), frames, quiet, func(layers [][]byte) error {
		b = append(b, layers)
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return b
}
