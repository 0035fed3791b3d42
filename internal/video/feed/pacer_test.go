package feed

import (
	"fmt"
	"testing"
	"time"

	"layermesh/internal/video/media"
)

func TestPicturesAreDroppedOrRepeatedOnlyWhenTheyMustBe(t *testing.T) {
	for name, c := range map[string]struct {
		slots []int64 // of a fiftieth of a second
		want  string
	}{
		"frames":             {[]int64{0, 2, 4, 6, 8, 10, 12, 14, 16, 18, 20, 22}, "25 abcdefghijkl"},
		"fields":             {[]int64{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11}, "50 abcdefghijkl"},
		"jitter":             {[]int64{0, 2, 5, 6, 9, 11, 12, 15, 16, 18, 21, 22}, "25 abcdefghijkl"},
		"a late start":       {[]int64{0, 92, 94, 96, 98, 100, 102, 104, 106, 108, 110}, "25 abcdefghijk"},
		"a loss":             {[]int64{0, 2, 4, 10, 12, 14, 16, 18, 20, 22, 24}, "25 abcccdefghijk"},
		"frames then fields": {[]int64{0, 2, 4, 6, 8, 10, 12, 14, 16, 18, 20, 21, 22, 23, 24}, "25 abcdefghijkln"},
		"one picture":        {[]int64{0}, "50 a"},
	} {
		var fps float64
		var shown []byte
		p := pacer{segment: time.Second, mostFPS: MostFPS, slotRate: 50, emit: func(c media.Cadence, f media.Frame) {
			fps, shown = c.FPS(), append(shown, f.Picture...)
		}}
		for i, slot := range c.slots {
			p.addPicture(slot, []byte{'a' + byte(i)})
		}
		if p.finish(); fmt.Sprint(fps, " ", string(shown)) != c.want {
			t.Errorf("%s: got %v %s, want %s", name, fps, shown, c.want)
		}
	}
}

func TestALongWaitForAPictureIsKeptOnlyIfSoundFillsIt(t *testing.T) {
	for name, c := range map[string]struct{ soundFrom, soundFor, want int64 }{"a still": {0, 60, 3001}, "a jump": {0, 1, 13}, "a jump, with stray sound": {30, 1, 13}} {
		var frames int64
		p := pacer{segment: time.Second, mostFPS: MostFPS, slotRate: 50, emit: func(media.Cadence, media.Frame) { frames++ }}
		for slot := range int64(12) {
			p.addPicture(slot, nil)
		}
		p.sound.add(c.soundFrom*media.SampleRate, make([]byte, c.soundFor*media.SampleRate*media.SampleLen))
		p.addPicture(3000, nil)
		if p.finish(); frames != c.want {
			t.Errorf("%s: %d frames, want %d", name, frames, c.want)
		}
	}
}
