package feed

import (
	"testing"
	"time"

	"layermesh/internal/lab/bubble"
	"layermesh/internal/video/feed/source"
	"layermesh/internal/video/media"
	"layermesh/internal/video/timed"
)

func TestAPipedFilmIsNotTakenForALiveFeedsBacklog(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for read, live := range map[int64]bool{100: true, mostPieces: false} {
			r := &run{feed: &feed{source: new(source.Source)}, Opening: source.Opening{Pace: source.Pulled}}
			r.prepare()
			for n := range read {
				r.came.Note(n*timed.Second/MostFPS, 0)
			}
			var first block
			if r.place(&first); first.moment.Made.IsZero() == live {
				t.Errorf("with %d pictures read at once, the first is dated %v", read, first.moment.Made)
			}
		}
	})
}

func TestWhatALiveFeedLosesBetweenOpeningsIsCounted(t *testing.T) {
	const frame = 40 * time.Millisecond
	last := media.Moment{Made: time.Now(), Clock: "a"}
	for name, c := range map[string]struct {
		next media.Moment
		want time.Duration
	}{
		"by dates":         {media.Moment{Made: last.Made.Add(2*time.Second + frame)}, 2 * time.Second},
		"at once":          {media.Moment{Made: last.Made}, leastOutage},
		"by its clock":     {media.Moment{Made: last.Made.Add(time.Minute), Clock: "a,b", Ticks: timed.Second}, time.Second - frame},
		"only late":        {media.Moment{Made: last.Made.Add(time.Minute), Clock: "a,b", Ticks: timed.Second / 25}, 0},
		"a film, resuming": {},
	} {
		var o odometer
		o.count(last, frame)
		if o.reopen(0); o.count(c.next, frame)-frame != c.want {
			t.Errorf("%s: it has come to %v", name, o.into)
		}
	}
}

func TestABacklogKeepsItsAgeThoughItsFeedWasOpenedAgain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const stall, frame = 5 * time.Second, timed.Second / 25
		for name, c := range map[string]struct {
			from int64 // the second opening's first picture
			age  time.Duration
		}{
			"its clock has run on":    {1001 * timed.Second, 4 * time.Second},
			"it is another recording": {900 * timed.Second, 0},
		} {
			f := &feed{source: new(source.Source)}
			open := func(from, pictures int64) (first block) {
				r := &run{feed: f, Opening: source.Opening{Pace: source.Pushed}}
				r.prepare()
				for n := range pictures {
					r.came.Note(from+n*frame, -from)
				}
				r.place(&first)
				return first
			}
			open(1000*timed.Second, 1)
			time.Sleep(stall)
			if age := time.Since(open(c.from, 101).moment.Made); age != c.age {
				t.Errorf("%s: the first of 4 s that came at once is %v old", name, age)
			}
		}
	})
}
