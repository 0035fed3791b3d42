package feed

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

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
		for _, cores := range []int{1, 16} {
			var got []int
			p := &pacer{segment: time.Second, mostFPS: MostFPS}
			p.emit = func(_ media.Cadence, f media.Frame) {
				for range slices.Chunk(f.Captions, 3) {
					got = append(got, int(p.next-1))
				}
			}
			c := Config{FFmpeg: "ffmpeg", Input: path, Size: media.Size{Width: 1280, Height: 720}, Options: []string{"-cpucount", fmt.Sprint(cores)}}
			if err := c.decode(t.Context(), p, nil); err != nil || !slices.Equal(got, want) {
				t.Errorf("at %s, on %d cores, captions are in frames %v, want %v (%v)", fps, cores, got, want, err)
			}
		}
	}
}

func TestCaptionsFindTheirPicturesInWhateverOrderTheyCome(t *testing.T) {
	const fps, count = 25, 20
	for name, c := range map[string]struct {
		lead  int   // by how many pictures the captions come first
		ahead int64 // of the pictures' clock, the captions' is, as after a jump back
	}{
		"just before":       {1, 0},
		"long before":       {5, 0},
		"after":             {-3, 0},
		"with a wrong time": {1, 3600 * media.SampleRate},
	} {
		var got, want strings.Builder
		p := &pacer{segment: time.Second, mostFPS: MostFPS, slotRate: 2 * fps, emit: func(_ media.Cadence, f media.Frame) {
			fmt.Fprintf(&got, "%s%s ", f.Picture, f.Captions)
		}}
		// The pictures are held until the last caption has come, as they are until the sound begins.
		q := queue{pacer: p, hasSound: true}
		for n := -count; n < 2*count; n++ {
			if n >= 0 && n < count {
				q.addPicture(int64(2*n), []byte{'A' + byte(n)})
				fmt.Fprintf(&want, "%c", 'A'+n)
				if n < count/2 {
					fmt.Fprintf(&want, "%c", 'a'+n)
				}
				want.WriteByte(' ')
			}
			if m := n + c.lead; m >= 0 && m < count/2 {
				q.addCaptions(p.slotTime(int64(2*m))+8*samplesPerMs+c.ahead, []byte{'a' + byte(m)})
				if m == count/2-1 {
					q.pass(len(q.held))
				}
			}
		}
		if q.finish(); got.String() != want.String() {
			t.Errorf("%s: got %s", name, &got)
		}
	}
}
