package feed

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"layermesh/internal/lab/bubble"
	"layermesh/internal/lab/known"
	"layermesh/internal/video/feed/source"
	"layermesh/internal/video/media"
	"layermesh/internal/video/media/mediatest"
	"layermesh/internal/video/timed"
)

// stretch is so many seconds of a live feed at one rate.
type stretch struct{ fps, seconds float64 }

// followed returns each cadence of a feed with the second at which it begins, and how many holes the frames tell of.
func followed(t *testing.T, guess float64, feed ...stretch) (cadences string, holes int) {
	pictures := make(chan block)
	go func() {
		defer close(pictures)
		began := 0.0
		for _, s := range feed {
			for n := 0.0; n < s.fps*s.seconds; n++ {
				ms := int64(math.Round(1000 * (began + n/s.fps)))
				pictures <- block{at: ms * samplesPerMs, data: []byte{1}, rate: guess}
			}
			began += s.seconds
		}
	}()
	var last media.Cadence
	p := pacer{segment: time.Second, mostFPS: MostFPS, jump: leastJump}
	p.mayTurn = func() bool { return (p.next-p.turned)%int64(p.cadence.Frames) == 0 }
	p.emit = func(f media.Frame, _, _ bool) {
		if holes += len(timed.Gaps(timed.Append(nil, f.Events, slog.Default()))); p.cadence != last {
			last = p.cadence
			cadences += fmt.Sprintf(" %.4g@%.0f", last.FPS(), p.played(p.next-1).Seconds())
		}
	}
	p.play(t.Context(), pictures, nil)
	return strings.TrimSpace(cadences), holes
}

func TestTheCadenceFollowsTheFeedsRate(t *testing.T) {
	for name, c := range map[string]struct {
		feed []stretch
		want string
	}{
		"a slow slate first":       {[]stretch{{5, 600}, {50, 20}}, "5@0 50@603"},
		"a slate at half the rate": {[]stretch{{25, 600}, {50, 20}}, "25@0 50@603"},
		"an advert first":          {[]stretch{{24, 10}, {60 / 1.001, 20}}, "24@0 59.94@13"},
		"a faster advert first":    {[]stretch{{30, 10}, {25, 30}}, "30@0"},
		"a slower stretch":         {[]stretch{{5, 10}, {30, 8}, {25, 26}, {30, 10}}, "5@0 30@13 25@27 30@47"},
		"a long slate first":       {[]stretch{{25, 600}, {30, 300}}, "25@0 30@782"},
		"adverts in a match":       {[]stretch{{50, 600}, {25, 120}, {50, 60}, {60, 120}, {50, 60}}, "50@0"},
		"a much faster advert":     {[]stretch{{25, 600}, {60, 30}, {25, 60}}, "25@0 60@603 25@633"},
		"a slow slate in a match":  {[]stretch{{50, 10}, {5, 600}, {50, 10}}, "50@0"},
		"a rate that is not whole": {[]stretch{{12.5, 600}}, "13@0"},
		"a little too fast":        {[]stretch{{5, 10}, {60.6, 20}}, "5@0 60@14"},
		"too fast to keep":         {[]stretch{{120, 60}}, "60@0"},
	} {
		if got, holes := followed(t, 2*c.feed[0].fps+0.001, c.feed...); got != c.want || holes > slowSteps {
			t.Errorf("%s: got %s, with %d holes; want %s", name, got, holes, c.want)
		}
	}
}

func TestEachRateHasAConsumerOfWholeSegments(t *testing.T) {
	t.Parallel()
	var film []byte
	for _, fps := range []string{"5", "50"} {
		film = append(film, mediatest.FFmpeg(t, nil, strings.Fields("-f lavfi -i testsrc2=s=128x72:r="+fps+
			" -f lavfi -i sine -t 7 -c:v libx264 -preset ultrafast -c:a aac -f mpegts -")...)...)
	}
	c := config(filepath.Join(t.TempDir(), "film.ts"))
	if err := os.WriteFile(c.Input, film, 0o600); err != nil {
		t.Fatal(err)
	}
	c.Hurry = true
	var rates, counts []int
	var into time.Duration
	err := Run(t.Context(), c, quiet, func(_ context.Context, cadence media.Cadence, frames <-chan media.Frame) error {
		rates, counts = append(rates, cadence.Frames), append(counts, 0)
		for f := range frames {
			if isFirst := counts[len(counts)-1] == 0; f.Turns != (isFirst && len(counts) > 1) {
				t.Errorf("after %v frames, one has a turn: %t", counts, f.Turns)
			}
			if counts[len(counts)-1]++; (f.Into - into).Abs() > time.Millisecond {
				t.Errorf("a frame is at %v, and not %v", f.Into, into)
			}
			into = f.Into + cadence.Length/time.Duration(cadence.Frames)
		}
		return nil
	})
	if err != nil || fmt.Sprint(rates) != "[5 50]" || counts[0]%5 != 0 || (into-14*time.Second).Abs() > time.Second/2 {
		t.Errorf("%v frames at %v a second last %v: %v", counts, rates, into, err)
	}
}

// Known issue feed-turn-late (feed): A change of frame rate delays one segment by half a second, so a standby may take over.
func TestTheNextRatesConsumerStartsWhileTheLastFinishes(t *testing.T) {
	if known.Bug(t, "feed-turn-late", `it started after`) {
		return
	}
	bubble.Test(t, func(t *testing.T) {
		began := time.Now()
		consume := func(ctx context.Context, c media.Cadence, frames <-chan media.Frame) error {
			if waited := time.Since(began); waited > 0 {
				t.Errorf("it started after %v", waited)
			}
			defer time.Sleep(time.Second / 4) // as its workers finish
			return each(func(media.Frame) {})(ctx, c, frames)
		}
		a := &onAir{feed: &feed{Config: Config{Meter: new(Meter)}, source: new(source.Source), log: quiet, consume: consume}, ctx: t.Context()}
		for _, fps := range []float64{25, 50} {
			a.emit(source.Pushed, media.NewCadence(fps, time.Second), media.Frame{}, false, false)
		}
		close(a.frames)
		<-a.consumed
	})
}
