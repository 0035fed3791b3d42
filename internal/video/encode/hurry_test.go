package encode

import (
	"log/slog"
	"testing"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/video/media"
)

func hurriedConfig(delay time.Duration) Config {
	c := config(400, 500)
	c.Segment, c.Delay = 400*time.Millisecond, delay
	return c
}

func TestTheRunUpLastsUntilTheEncoderHasCaughtUp(t *testing.T) {
	for name, c := range map[string]struct {
		took  []time.Duration // in milliseconds; the last goes on
		first int
	}{
		"a quick start":          {[]time.Duration{900, 700, 600}, 5},
		"a slow one":             {[]time.Duration{1500, 1400, 1300, 1200, 1100, 1000, 900, 800, 700, 600}, 10},
		"too much effort, first": {[]time.Duration{700, 800, 900, 1000, 1100, 1100, 1100, 900, 600}, 10},
		"never":                  {[]time.Duration{600, 1500}, 25},
	} {
		var r runUp
		n, g := 0, stream.Group{Length: 5}
		for ; !r.admits(g, 400*time.Millisecond, c.took[min(n, len(c.took)-1)]*time.Millisecond); n++ {
			g = g.Next()
		}
		if n != c.first {
			t.Errorf("%s: the first to be sent is %d, not %d", name, n, c.first)
		}
	}
}

func TestTheBacklogOfAStallIsDroppedAtALowDelay(t *testing.T) {
	for name, c := range map[string]struct {
		delay time.Duration
		took  []time.Duration
		want  string
	}{
		"a stall":       {2200, []time.Duration{600, 1600, 1300, 1000, 700, 610, 600}, ".xxxx.."},
		"a short one":   {2200, []time.Duration{600, 900, 700, 600}, "...."},
		"a slower pace": {2200, []time.Duration{600, 1200, 1200, 1200, 1200, 1200}, ".xxx.."},
		"a usual delay": {8000, []time.Duration{600, 4600, 600}, "..."},
	} {
		up, got := catchUp{patience: hurriedConfig(c.delay * time.Millisecond).patience()}, ""
		for _, took := range c.took {
			got += map[bool]string{false: ".", true: "x"}[up.drops(lateness{took * time.Millisecond, took * time.Millisecond})]
		}
		if got != c.want {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}
}

func TestNothingIsDroppedIfOnlyTheDatesWaverOrTheSourceHasPaused(t *testing.T) {
	up := catchUp{patience: hurriedConfig(2200 * time.Millisecond).patience()}
	for _, took := range []lateness{{3 * time.Second, 0}, {4 * time.Second, 0}, {3 * time.Second, 0}, {3 * time.Second, time.Second}} {
		if up.drops(took) {
			t.Errorf("it drops one that took %v", took)
		}
	}
}

func TestOnlyALiveFeedAtALowDelayHasARunUp(t *testing.T) {
	t.Parallel()
	const segments = 30
	for _, c := range []struct {
		delay time.Duration
		made  time.Time
		whole bool
	}{{2200 * time.Millisecond, time.Now(), false}, {2200 * time.Millisecond, time.Time{}, true}, {3 * time.Second, time.Now(), true}} {
		frames := make(chan media.Frame, 10*segments)
		for range cap(frames) {
			frames <- media.Frame{Picture: make([]byte, small.PictureLen()), Moment: media.Moment{Made: c.made}}
		}
		close(frames)
		var got broadcast
		err := Run(t.Context(), hurriedConfig(c.delay), media.NewCadence(25, 400*time.Millisecond), frames, slog.New(slog.DiscardHandler), func(layers [][]byte) error {
			got = append(got, layers)
			return nil
		})
		if err != nil || len(got) == 0 || (len(got) == segments) != c.whole || codingOf(t, got[0]).Group.Place != 0 {
			t.Errorf("%+v: %d segments, and %v", c, len(got), err)
		}
	}
}

// At the usual delay it waits for fifteen.
func TestAtALowDelayASegmentWaitsForOnlyAFewMoreFrames(t *testing.T) {
	t.Parallel()
	const segment, more = 10, 7
	frames, made, ended := make(chan media.Frame, segment+more), make(chan bool, 2), make(chan error)
	for range cap(frames) {
		frames <- media.Frame{Picture: make([]byte, small.PictureLen())}
	}
	go func() {
		ended <- Run(t.Context(), hurriedConfig(2200*time.Millisecond), media.NewCadence(25, 400*time.Millisecond), frames, slog.New(slog.DiscardHandler), func([][]byte) error {
			made <- true
			return nil
		})
	}()
	select {
	case <-made:
	case <-time.After(time.Minute):
		t.Errorf("no segment came of %d frames", segment+more)
	}
	close(frames)
	if err := <-ended; err != nil {
		t.Error(err)
	}
}

func TestAChangeOfCadenceHasNoRunUp(t *testing.T) {
	t.Parallel()
	c := hurriedConfig(2200 * time.Millisecond)
	for turns, want := range map[bool]int{true: 1, false: 0} {
		timing := c.newTiming()
		timing.runUp.over = true
		frames, got := make(chan media.Frame, 1), 0
		frames <- media.Frame{Picture: make([]byte, small.PictureLen()), Moment: media.Moment{Made: time.Now()}, Turns: turns}
		close(frames)
		err := (&Reel{Frames: frames, Timing: &timing}).Run(t.Context(), c, media.NewCadence(25, c.Segment), quiet, func(Segment) error {
			got++
			return nil
		})
		if err != nil || got != want {
			t.Errorf("with a turn %t, %d segments went out: %v", turns, got, err)
		}
	}
}
