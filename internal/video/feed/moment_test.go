package feed

import (
	"testing"

	"layermesh/internal/lab/bubble"
	"layermesh/internal/video/feed/source"
	"layermesh/internal/video/timed"
)

func TestAPipedFilmIsNotTakenForALiveFeedsBacklog(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for read, live := range map[int64]bool{100: true, mostPieces: false} {
			r := &run{feed: &feed{source: new(source.Source)}, Opening: source.Opening{Pace: source.Pulled}}
			r.prepare()
			for n := range read {
				r.came.Note(n * timed.Second / MostFPS)
			}
			var first block
			if r.place(&first); first.moment.Made.IsZero() == live {
				t.Errorf("with %d pictures read at once, the first is dated %v", read, first.moment.Made)
			}
		}
	})
}
