package feed

import (
	"fmt"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"layermesh/internal/video/media"
	"layermesh/internal/video/media/mediatest"
	"layermesh/internal/video/timed"
)

func wantFrames(t *testing.T, film []byte, want []media.Frame) {
	t.Helper()
	got := allFrames(t, config(written(t, "film.ts", film)))
	if len(got) != len(want) {
		t.Fatalf("it has %d frames, and not %d", len(got), len(want))
	}
	for n, f := range got {
		if w := want[n]; !reflect.DeepEqual(f, w) {
			t.Fatalf("frame %d differs: same picture %t, same sound %t, events %v", n, slices.Equal(f.Picture, w.Picture), slices.Equal(f.Sound, w.Sound), f.Events)
		}
	}
}

func TestAStreamIsTheSameHoweverItIsCutIntoPackets(t *testing.T) {
	t.Parallel()
	film := mediatest.FFmpeg(t, nil, strings.Fields("-f lavfi -i testsrc2=s=320x180:d=3[out0];sine=d=3:r=48000[out1] -c:v libx264 -threads 1 -x264-params cpu-independent=1 -preset veryfast -c:a aac -f mpegts -")...)
	want := allFrames(t, config(written(t, "film.ts", film)))
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			wantFrames(t, mediatest.Repacket(film, rand.New(rand.NewPCG(seed, 0)), seed%2 == 1), want)
		})
	}
}

func TestTinyPicturesAreAllKeptHoweverTheyAreCutIntoPackets(t *testing.T) {
	t.Parallel()
	path := mediatest.Cued(t, "ts")
	film, _ := os.ReadFile(path)
	want := allFrames(t, config(path))
	for seed := range uint64(200) {
		wantFrames(t, mediatest.Repacket(film, rand.New(rand.NewPCG(seed, 0)), false), want)
	}
}

func TestTheClockMayWrapAtAnyMoment(t *testing.T) {
	t.Parallel()
	film := clapperFilm(t, 48000, 0, 3, 0, "")
	want := allFrames(t, config(written(t, "film.ts", film)))
	for _, ms := range []int64{-10, 10, 300, 1500} {
		t.Run(fmt.Sprint(ms), func(t *testing.T) {
			wantFrames(t, mediatest.Restamp(film, func(bool, int64) int64 { return -ms * timed.Second / 1000 }), want)
		})
	}
}

func TestSoundGoesOnThoughOnlyOneClockJumps(t *testing.T) {
	t.Parallel()
	film := clapperFilm(t, 48000, 0, 12, 7, "")
	for name, c := range map[string]struct {
		ofSound   bool
		by, until int64
	}{"on": {true, 3600, 99}, "back": {true, -50, 99}, "a little": {true, 4, 99}, "and returns": {true, 3600, 5}, "the pictures'": {false, -50, 99}} {
		t.Run(name, func(t *testing.T) {
			clapperInStep(t, mediatest.Restamp(film, func(isSound bool, at int64) int64 {
				return timed.Second * (100 + map[bool]int64{true: c.by}[isSound == c.ofSound && at > 2*timed.Second && at < c.until*timed.Second])
			}))
		})
	}
}
