package encode

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/ladder"
	"layermesh/internal/core/stream"
	"layermesh/internal/video/media"
	"layermesh/internal/video/media/mediatest"
)

func TestEverySegmentEndsOnAnAnchorAndNoFillerIsReferredTo(t *testing.T) {
	for frames := leastFrames; frames <= 60; frames++ {
		for _, key := range []bool{true, false} {
			shown := order(frames, stream.Group{Length: 3, Place: 1}, key)
			if key {
				shown = shown[1:]
			}
			if len(shown)%patternFrames != 0 || shown[len(shown)-1] != frames-1 {
				t.Errorf("%d frames are shown as %v", frames, shown)
			}
			for at, number := range shown {
				if number == filler && at%2 != 0 {
					t.Errorf("%v has a filler where others refer to it", shown)
				}
			}
		}
	}
}

func codingOf(t *testing.T, layers [][]byte) stream.Coding {
	t.Helper()
	c, err := media.ReadCoding(layers)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestUpperLayersHaveAKeyFrameEveryTwoSecondsAndAViewerMayFallAtAnySegment(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		fps     float64
		segment time.Duration
		preset  string
	}{
		{30, time.Second, ""}, {25, time.Second, "ultrafast"}, {24, 500 * time.Millisecond, ""}, {25, 200 * time.Millisecond, ""},
		{30, 100 * time.Millisecond, ""}, {3, time.Second, ""}, {30, 2 * time.Second, ""},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			cfg, count := config(400, 500), int(4*c.fps)
			cfg.Segment, cfg.Preset = c.segment, c.preset
			b, f := encodeFrames(t, cfg, c.fps, counted(count, small)), stream.Format{Segment: c.segment, Ladder: cfg.Ladder}
			for n, layers := range b {
				if got, want := codingOf(t, layers), stream.Grouped(f, int64(n), 0); got != want {
					t.Fatalf("segment %d has %+v, not %+v", n, got, want)
				}
			}
			length := int(stream.GroupLength(c.segment))
			for _, fall := range slices.Compact([]int{1, (length + 1) / 2, length}) {
				file := b.seen(t, append(slices.Repeat([]int{2}, fall), slices.Repeat([]int{1}, length-fall)...)...)
				wantCounted(t, file, count, c.fps)
				mediatest.Digests(t, file)
			}
		})
	}
}

func TestSegmentsOfTooFewFramesStandAlone(t *testing.T) {
	t.Parallel()
	b := encodeFrames(t, config(100, 200), 2, counted(8, small))
	for n, layers := range b {
		if got := codingOf(t, layers); got.Continues != 0 || got.Group.Length != 1 {
			t.Errorf("segment %d has %+v", n, got)
		}
	}
	wantCounted(t, b.seen(t, 1, 2), 8, 2)
}

func TestUnreferencedFramesAreALayerOfTheirOwn(t *testing.T) {
	t.Parallel()
	b := encodeFrames(t, config(100, 250, 50, 500, 100), 50, counted(200, small))
	for n, layers := range b {
		if got := codingOf(t, layers).Adds; got != 0b10100 {
			t.Errorf("in segment %d, the layers that add frames are %b", n, got)
		}
	}
	for _, half := range []int{2, 4} {
		whole := b.seen(t, half+1)
		wantCounted(t, whole, 200, 50)
		all, times := mediatest.Times(t, whole, "v"), mediatest.Times(t, b.seen(t, half), "v")
		if len(times) < 100 || len(times) > 110 {
			t.Errorf("layer %d has %d of 200 frames", half, len(times))
		}
		digests := mediatest.Digests(t, whole)
		for i, digest := range mediatest.Digests(t, b.seen(t, half)) {
			if at := slices.Index(all, times[i]); at < 0 || digests[at] != digest || i > 0 && times[i]-times[i-1] > 0.041 {
				t.Fatalf("layer %d's picture at %.3f s is not the whole rendition's, or comes over two frames after the last", half, times[i])
			}
		}
	}
}

func TestALadderSaysWhichLayersAreRenditions(t *testing.T) {
	for _, c := range []struct {
		ladder, want []int
		follows      bool
	}{
		{[]int{400, 500, 700, 1000, 1400}, []int{400, 500, 700, 1000, 1400}, false},
		{[]int{400, 1000, 200, 2000, 400}, []int{400, 1200, 0, 2400, 0}, false},
		{[]int{400, 100}, []int{400, 100}, false},
		{[]int{400, 800, 1200, 1600}, []int{400, 800, 1200, 1600}, false},
		{[]int{400, 1, 1, 2400}, []int{400, 0, 0, 2400}, true},
		{[]int{400, 1, 2100, 300}, []int{400, 0, 2400, 0}, true},
		{[]int{400, 600, 1, 2400}, []int{400, 600, 0, 2400}, true},
		{[]int{400, 600, 1800, 200}, []int{400, 600, 2000, 0}, true},
	} {
		if _, follows := RatesOf(c.ladder); !slices.Equal(renditionRates(c.ladder), c.want) || follows != c.follows {
			t.Errorf("%v has renditions of %v, and follows: %v", c.ladder, renditionRates(c.ladder), follows)
		}
	}
}

// advised encodes frames with some advice for each group in turn. It returns the ladder that each segment named, too.
func advised(t *testing.T, c Config, fps float64, frames <-chan media.Frame, advice ...ladder.Rates) (b broadcast, named [][]int) {
	t.Helper()
	c.Ladder = Following(advice[0])
	c.Advice = func() (ladder.Rates, bool) {
		rates := advice[0]
		advice = advice[1:]
		return rates, rates.Top > 0
	}
	err := (&Reel{Frames: frames}).Run(t.Context(), c, media.NewCadence(fps, c.Segment), quiet, func(s Segment) error {
		b, named = append(b, s.Layers), append(named, s.Ladder)
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return b, named
}

func TestTheLadderFollowsAdviceAndLosesNoFrame(t *testing.T) {
	t.Parallel()
	size := media.Size{Width: 640, Height: 360}
	first, last := ladder.Rates{Base: 100, Top: 600}, ladder.Rates{Base: 100, Top: 400}
	steps := []struct {
		advice, want ladder.Rates
		lines        int
	}{
		{first, first, 360},
		{ladder.Rates{Base: 100, Top: 150}, ladder.Rates{Base: 100, Top: 150}, 270},
		{ladder.Rates{Base: 100, Middle: 150, Top: 400}, ladder.Rates{Base: 100, Middle: 150, Top: 400}, 360},
		{ladder.Rates{Base: 400, Top: 400}, last, 360}, // the base stays
		{ladder.Rates{}, last, 360},
		{ladder.Rates{Base: 100, Top: 5}, last, 360}, // which has no room for a picture
	}
	for _, fps := range []float64{25, 50} {
		c, count := config(), 2*len(steps)*int(fps)
		c.Size = size
		var advice []ladder.Rates
		for _, s := range steps {
			advice = append(advice, s.advice)
		}
		b, named := advised(t, c, fps, counted(count, size), advice...)
		for n, layers := range b {
			step, f := steps[n/2], stream.Format{Ladder: named[n]}
			if got, _ := RatesOf(named[n]); got != step.want || slices.Max(media.Lines(layers)) != step.lines {
				t.Errorf("at %v fps, segment %d names %v, and has %v lines", fps, n, named[n], media.Lines(layers))
			}
			for j, layer := range layers {
				if f.Omits(j) != (len(layer) == 0) {
					t.Errorf("segment %d names %v, and its layer %d has %d bytes", n, named[n], j+1, len(layer))
				}
			}
			if got := codingOf(t, layers); got.Adds.Has(3) != (fps == 50) || got.Continues == 0 != (n%2 == 0) {
				t.Errorf("at %v fps, segment %d has %+v", fps, n, got)
			}
		}
		wantCounted(t, b.seen(t, 4), count, fps)
		mediatest.Digests(t, b.seen(t, 4))
		mediatest.Digests(t, b.seen(t, 2))
	}
}

func TestAFollowingLadderNamesTheRatesThatItHas(t *testing.T) {
	t.Parallel()
	const seconds, fps = 16, 50
	raw := mediatest.FFmpeg(t, nil, "-f", "lavfi", "-i", fmt.Sprintf("testsrc2=s=320x180:d=%d:r=%d,noise=c0s=12:c0f=t,format=yuv420p", seconds, fps), "-f", "rawvideo", "-")
	frames := make(chan media.Frame, seconds*fps)
	for picture := range slices.Chunk(raw, small.PictureLen()) {
		frames <- media.Frame{Picture: picture}
	}
	close(frames)
	high, low := ladder.Rates{Base: 100, Top: 1500}, ladder.Rates{Base: 100, Top: 400}
	b, named := advised(t, config(), fps, frames, high, high, high, high, low, low, low, low)
	for n := 2; n < seconds; n += 2 {
		kept, spare := (len(b[n][2])+len(b[n+1][2]))/250, (len(b[n][3])+len(b[n+1][3]))/250
		top := named[n][2] + named[n][3]
		t.Log(named[n], kept, spare)
		if kept+spare > top*115/100 || kept+spare < top*85/100 {
			t.Errorf("the group from segment %d names %v, and has %d and %d kbit/s", n, named[n], kept, spare)
		}
		if off := spare - named[n][3]; n%8 == 6 && max(off, -off) > top/10 {
			t.Errorf("the group from segment %d names %v, but %d kbit/s are unreferenced", n, named[n], spare)
		}
	}
}

func TestAQuickerWorkerMayBeginInMidGroup(t *testing.T) {
	t.Parallel()
	c := config(400, 2000)
	c.Size, c.Segment, c.Cores, c.Live, c.Clock = hd, 400*time.Millisecond, 32, true, nil
	c.FFmpeg = slowPreset(t, c.FFmpeg)
	b, extra := encodeFrames(t, c, 25, counted(150, hd)), 0
	for n, layers := range b {
		got := codingOf(t, layers)
		if int(got.Group.Place) != n%5 {
			t.Errorf("segment %d has %+v", n, got)
		}
		if got.Group.Place > 0 && got.Continues == 0 {
			extra++
		}
	}
	if extra == 0 {
		t.Error("it waited for the end of a group")
	}
	wantCounted(t, b.seen(t, 2), 150, 25)
	mediatest.Digests(t, b.seen(t, 2))
}
