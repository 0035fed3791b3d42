package encode

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"layermesh/internal/video/media"
	"layermesh/internal/video/timed"
)

// A second is dropped within the second segment. The feed then ends in the third, and the next run begins 3 s later.
func TestTheSegmentsTellOfAllThatLiesBetweenTheirFrames(t *testing.T) {
	t.Parallel()
	var cuts Cuts
	var got []string
	log := slog.New(slog.DiscardHandler)
	for _, spans := range [][][2]int{{{0, 35}, {60, 85}}, {{160, 185}}} {
		frames := make(chan media.Frame, 100)
		for _, span := range spans {
			for n := span[0]; n < span[1]; n++ {
				frames <- media.Frame{Picture: make([]byte, small.PictureLen()), Into: time.Duration(n) * time.Second / 25}
			}
		}
		close(frames)
		err := (&Reel{Frames: frames}).Run(t.Context(), config(400), media.NewCadence(25, time.Second), log, func(s Segment) error {
			got = append(got, fmt.Sprint(timed.Gaps(cuts.Mark(s, log))))
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	if fmt.Sprint(got) != "[[] [{400ms 1s true}] [] [{0s 3s true}]]" {
		t.Errorf("got %v", got)
	}
}
