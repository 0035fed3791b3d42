package feed

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"layermesh/internal/video/media"
	"layermesh/internal/video/media/mediatest"
)

func TestCaptionsStayWithTheirPictures(t *testing.T) {
	t.Parallel()
	for fps, perSecond := range map[string]int{"25": 25, "30000/1001": 30, "60000/1001": 60} {
		path := mediatest.Captioned(t, fps, "ON", "UP", "GO")
		// Each caption is five pairs of bytes, one to a picture, from a tenth of the way through its second.
		var want []int
		for second := range 3 {
			for pair := range 5 {
				want = append(want, second*perSecond+perSecond/10+pair)
			}
		}
		// ffmpeg takes as many threads as it believes there are cores.
		film, _ := os.ReadFile(path)
		// The second time, its clock goes back.
		twice := slices.Concat(want, want)
		for i := range want {
			twice[len(want)+i] += 3 * perSecond
		}
		for _, cores := range []int{1, 16} {
			c := config(written(t, "twice.ts", slices.Concat(film, film)))
			c.Size, c.Options, c.AnySender = media.Size{Width: 640, Height: 360}, []string{"-cpucount", fmt.Sprint(cores)}, true
			if got := captioned(allFrames(t, c)); !slices.Equal(got, twice) {
				t.Errorf("at %s, on %d cores, captions are in frames %v, want %v", fps, cores, got, twice)
			}
		}
	}
}

func TestCaptionsGoOnWhenASenderBeginsAgainAtAnotherSize(t *testing.T) {
	t.Parallel()
	film, _ := os.ReadFile(mediatest.Captioned(t, "25", "ON", "UP", "GO"))
	other := mediatest.FFmpeg(t, film, "-i", "-", "-s", "160x90", "-c:v", "libx264", "-c:a", "copy", "-f", "mpegts", "-")
	got := captioned(allFrames(t, config(written(t, "twice.ts", slices.Concat(film, other)))))
	if len(got) != 30 || got[29]-got[15] != got[14]-got[0] {
		t.Errorf("captions are in frames %v", got)
	}
}

// captioned returns the number of the frame that has each pair of bytes.
func captioned(frames []media.Frame) (numbers []int) {
	for n, f := range frames {
		for range slices.Chunk(f.Captions, 3) {
			numbers = append(numbers, n)
		}
	}
	return numbers
}

func TestCaptionsFindTheirPicturesInWhateverOrderTheyCome(t *testing.T) {
	const pictures, step = 26, media.SampleRate / 25
	for _, lead := range []int{0, 1, 18, -1, -18} { // by how many pictures the captions come first
		got := ""
		c := captioner{pass: func(b block) { got += string(b.data) + string(b.captions) }}
		for n := -pictures; n < 2*pictures; n++ {
			if n >= 0 && n < pictures {
				c.add(int64(n*step), block{data: []byte{'A' + byte(n)}}, true)
			}
			if m := n + lead; m >= 0 && m < pictures {
				c.add(int64(m*step+(m%3-1)*4*samplesPerMs), block{data: []byte{'a' + byte(m)}}, false)
			}
		}
		if got != "AaBbCcDdEeFfGgHhIiJjKkLlMmNnOoPpQqRrSsTtUuVvWwXxYyZz" {
			t.Errorf("with a lead of %d: %s", lead, got)
		}
	}
}
