package feed

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"layermesh/internal/lab/bubble"
	"layermesh/internal/video/media"
	"layermesh/internal/video/timed"
)

// paced returns the rate and the pictures of the frames that are made of pictures at these times, which are in slots, and how many were counted as repeats.
func paced(t *testing.T, slotRate int64, slots []int64, sound ...block) (fps float64, shown []byte, repeats int) {
	pictures, sounds := make(chan block, len(slots)), make(chan block, len(sound))
	s := sieve{pass: func(b block) { pictures <- b }}
	for i, slot := range slots {
		s.add(block{at: slot * media.SampleRate / slotRate, data: []byte{'a' + byte(i)}, rate: float64(slotRate)})
	}
	for _, b := range sound {
		sounds <- b
	}
	s.flush()
	close(pictures)
	close(sounds)
	p := pacer{segment: time.Second, mostFPS: MostFPS, jump: leastJump, patience: patience, emit: func(f media.Frame, repeated, _ bool) {
		if shown = append(shown, f.Picture...); repeated {
			repeats++
		}
	}}
	p.play(t.Context(), pictures, sounds)
	return p.cadence.FPS(), shown, repeats
}

func TestPicturesAreDroppedOrRepeatedOnlyWhenTheyMustBe(t *testing.T) {
	for name, c := range map[string]struct {
		slots []int64 // of a fiftieth of a second
		want  string
	}{
		"frames":             {[]int64{0, 2, 4, 6, 8, 10, 12, 14, 16, 18, 20, 22}, "25 abcdefghijkl 0"},
		"fields":             {[]int64{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11}, "50 abcdefghijkl 0"},
		"jitter":             {[]int64{0, 2, 5, 6, 9, 11, 12, 15, 16, 18, 21, 22}, "25 abcdefghijkl 0"},
		"a late start":       {[]int64{0, 92, 94, 96, 98, 100, 102, 104, 106, 108, 110}, "25 abcdefghijk 0"},
		"a loss":             {[]int64{0, 2, 4, 16, 18, 20, 22, 24, 26, 28, 30}, "25 abccccccdefghijk 3"},
		"frames then fields": {[]int64{0, 2, 4, 6, 8, 10, 12, 14, 16, 18, 20, 21, 22, 23, 24}, "25 abcdefghijkln 0"},
		"fields then frames": {[]int64{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 12, 14}, "50 abcdefghijkkllm 0"},
		"one picture":        {[]int64{0}, "25 a 0"},
	} {
		if fps, shown, repeats := paced(t, 50, c.slots); fmt.Sprint(fps, " ", string(shown), " ", repeats) != c.want {
			t.Errorf("%s: got %v %s %d, want %s", name, fps, shown, repeats, c.want)
		}
	}
}

// told returns how much the frames say is missing, of a hundred pictures of which some are left out.
func told(t *testing.T, stored bool, isLeftOut func(slot int64) bool, like block) (missing time.Duration) {
	pictures := make(chan block, 100)
	for slot := range int64(100) {
		if like.at, like.data, like.rate = slot*media.SampleRate/25, []byte{1}, 50; !isLeftOut(slot) {
			pictures <- like
		}
	}
	close(pictures)
	var base []byte
	p := pacer{segment: time.Second, mostFPS: MostFPS, jump: leastJump, stored: stored, emit: func(f media.Frame, _, _ bool) {
		base = timed.Append(base, f.Events, slog.Default())
	}}
	p.play(t.Context(), pictures, nil)
	for _, gap := range timed.Gaps(base) {
		missing += gap.Length
	}
	if len(timed.Events(base)) > 0 {
		t.Errorf("players are given %v", timed.Events(base))
	}
	return missing
}

func TestTheFramesTellOfEveryPictureThatAFeedLost(t *testing.T) {
	long := func(n int64) bool { return n >= 20 && n < 57 }
	few := func(n int64) bool { return n == 15 || n == 17 || n == 60 || n == 61 }
	halved := func(n int64) bool { return n > 20 && n < 80 && n%2 == 1 }
	for name, c := range map[string]struct {
		stored, damaged bool
		isLeftOut       func(int64) bool
		frames          time.Duration
	}{
		"many, live":               {isLeftOut: long, frames: 37},
		"two gaps, close together": {isLeftOut: func(n int64) bool { return n >= 20 && n < 46 && n != 30 }, frames: 25},
		"one or two, live":         {isLeftOut: few, frames: 4},
		"a rate that falls":        {isLeftOut: halved},
		"the same, by damage":      {isLeftOut: halved, damaged: true, frames: 30},
		"a film's still":           {isLeftOut: long, stored: true},
		"a film's short ones":      {isLeftOut: few, stored: true},
		"many of a damaged film":   {isLeftOut: long, stored: true, damaged: true, frames: 37},
		"a few of a damaged film":  {isLeftOut: few, stored: true, damaged: true, frames: 4},
	} {
		if got := told(t, c.stored, c.isLeftOut, block{damaged: c.damaged, mapped: true}); got != c.frames*40*time.Millisecond {
			t.Errorf("%s: they tell of %v", name, got)
		}
	}
}

func TestAJumpInALiveFeedWithNoTimelineIsNoHole(t *testing.T) {
	pictures := make(chan block, 40)
	for n := range int64(40) {
		pictures <- block{at: (n + n/20*2500) * media.SampleRate / 25, data: []byte{1}, rate: 50}
	}
	close(pictures)
	p := pacer{segment: time.Second, mostFPS: MostFPS, jump: leastJump}
	p.emit = func(f media.Frame, _, _ bool) {
		if p.skipped > 0 || len(f.Events) > 0 {
			t.Errorf("%v is said to be missing, with %v", p.skipped, f.Events)
		}
	}
	p.play(t.Context(), pictures, nil)
}

func TestALongWaitForAPictureIsKeptOnlyIfSoundFillsIt(t *testing.T) {
	for name, c := range map[string]struct{ soundFrom, soundFor, want int64 }{"a still": {0, 60, 3001}, "a jump": {0, 1, 13}, "a jump, with stray sound": {30, 1, 13}} {
		sound := block{at: c.soundFrom * media.SampleRate, data: make([]byte, c.soundFor*media.SampleRate*media.SampleLen)}
		if _, shown, _ := paced(t, 50, []int64{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 3000}, sound); int64(len(shown)) != c.want {
			t.Errorf("%s: %d frames, want %d", name, len(shown), c.want)
		}
	}
}

func TestALiveFeedWaitsOnlySoLongForItsSound(t *testing.T) {
	for late, wantSilent := range map[time.Duration]bool{mostRush - time.Millisecond: false, mostRush + time.Millisecond: true} {
		bubble.Test(t, func(t *testing.T) {
			pictures, sounds := make(chan block, 1), make(chan block, 2)
			pictures <- block{data: []byte("a"), rate: 50}
			close(pictures)
			sounds <- block{expected: true}
			time.AfterFunc(late, func() { sounds <- block{data: make([]byte, media.SampleRate*media.SampleLen)} })
			began, got := time.Now(), ""
			p := pacer{segment: time.Second, mostFPS: MostFPS, jump: leastJump, patience: mostRush, emit: func(_ media.Frame, _, silent bool) {
				got += fmt.Sprint(silent, " after ", time.Since(began))
			}}
			p.play(t.Context(), pictures, sounds)
			if want := fmt.Sprint(wantSilent, " after ", min(late, mostRush)); got != want {
				t.Errorf("with sound %v late, silence is %s, want %s", late, got, want)
			}
		})
	}
}

func TestThePicturesAfterALeapSayIfItIsReal(t *testing.T) {
	for name, c := range map[string]struct {
		then []int64 // after the first twelve slots, of a tenth of a second
		want string
	}{
		"one ahead":   {[]int64{62, 13, 14}, "lno"},
		"two ahead":   {[]int64{36012, 36013, 14, 15}, "llop"},
		"one behind":  {[]int64{-50, 13, 14}, "lno"},
		"a jump on":   {[]int64{36012, 36013, 36014, 36015, 36016}, "mnopq"},
		"a jump back": {[]int64{-50, -49, -48, -47, -46}, "mnopq"},
		"a pause":     {[]int64{24, 25, 26, 27}, "llllllllllllmnop"},
	} {
		if _, shown, _ := paced(t, 10, append([]int64{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11}, c.then...)); string(shown) != "abcdefghijkl"+c.want {
			t.Errorf("%s: got %s", name, shown)
		}
	}
}

// This is an input that only ffmpeg takes apart, so it has no timeline.
func TestSoundThatGoesBackFurtherThanItsPicturesIsHeardWithThem(t *testing.T) {
	const step = media.SampleRate / 25
	pictures, sounds := make(chan block, 200), make(chan block, 200)
	seen, heard := sieve{pass: func(b block) { pictures <- b }}, sieve{pass: func(b block) { sounds <- b }}
	for _, run := range [][3]int64{{1000, 1000, 1050}, {50, 38, 100}} {
		for n := run[1]; n < run[2]; n++ {
			if heard.add(block{at: n * step, data: make([]byte, step*media.SampleLen)}); n >= run[0] {
				seen.add(block{at: n * step, data: []byte{1}, rate: 50})
			}
		}
	}
	close(pictures)
	close(sounds)
	silences := 0
	p := pacer{segment: time.Second, mostFPS: MostFPS, jump: leastJump, patience: patience, emit: func(_ media.Frame, _, silent bool) {
		silences += map[bool]int{true: 1}[silent]
	}}
	if p.play(t.Context(), pictures, sounds); p.next != 100 || silences > 0 {
		t.Errorf("of %d frames, %d are silent", p.next, silences)
	}
}

func TestAWholeFrameAmongFieldsIsNoLoss(t *testing.T) {
	pictures := make(chan block, 60)
	for n := range int64(60) {
		if n != 31 {
			pictures <- block{at: n * media.SampleRate / 50, data: []byte{1}, rate: 50}
		}
	}
	close(pictures)
	p := pacer{segment: time.Second, mostFPS: MostFPS, jump: leastJump, emit: func(f media.Frame, _, _ bool) {
		if len(f.Events) > 0 {
			t.Errorf("a frame tells of %v", f.Events)
		}
	}}
	p.play(t.Context(), pictures, nil)
}
