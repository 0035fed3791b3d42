package export

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/lab/known"
	"layermesh/internal/ledger/archive"
	"layermesh/internal/video/encode"
	"layermesh/internal/video/media"
	"layermesh/internal/video/timed"
	"layermesh/internal/video/timeline"
)

func TestWhatTheEncoderLeftOutIsListedOnce(t *testing.T) {
	t.Parallel()
	cut := func(at, length time.Duration) []timed.Event {
		e := timed.CutEvent(length * time.Millisecond)
		e.At = at * time.Millisecond
		return []timed.Event{e}
	}
	cuts := map[int][]timed.Event{0: cut(0, 9000), 1: cut(0, 1500), 4: cut(0, 2500), 5: cut(400, 1000), 10: cut(400, 1000)}
	a := broadcast(t, "vvppvvpvpvv", func(n int) [][]byte {
		layers := theClip(n)
		layers[0] = timed.Append(slices.Clone(layers[0]), cuts[n], slog.Default())
		return layers
	})
	got, _ := write(t, a.choose(t, archive.Span{First: 1, Last: 7}), 1)
	wantHoles(t, got,
		"at 0:00:01, 1.5s is missing ("+string(LeftOut)+")",
		"at 0:00:02, 2s is missing (the feed paused)",
		"at 0:00:02, 500ms is missing ("+string(LeftOut)+")",
		"at 0:00:03, 1s is missing ("+string(LeftOut)+")",
		"at 0:00:06, 1s is missing ("+string(LeftOut)+")",
	)
}

func TestATakeOverAtAnUnknownPointIsNoProof(t *testing.T) {
	f := stream.Format{Segment: time.Second, Delay: 8 * time.Second, Ladder: []int{1}}
	w := writer{length: f.Segment, next: 2, last: must(stream.Sign(key, id.Name, f, 1, time.Hour, [][]byte{{1}})).Manifest}
	next := must(stream.Sign(key, id.Name, f, 2, time.Hour+f.Segment, [][]byte{{1}}))
	next.Omitted = stream.MaybeOmitted
	if w.join(next); w.Unproved == nil || len(w.Holes) > 0 {
		t.Errorf("got %+v", w.Result)
	}
}

// pausedFeed returns the export of a feed whose segments stopped for 2 s, though its clock runs on evenly through that.
// Those after the pause were made so much later than that clock says.
func pausedFeed(t *testing.T, stalled time.Duration) Result {
	var cuts encode.Cuts
	began := time.Now()
	a := broadcast(t, "vvppvvv", func(n int) [][]byte {
		layers, resumed := theClip(n), time.Duration(min(n/4, 1))
		from := (time.Duration(n) - 2*resumed) * time.Second
		moment := media.Moment{Made: began.Add(from + resumed*stalled), Clock: "camera", Ticks: timeline.Ticks(from)}
		s := encode.Segment{Layers: [][]byte{slices.Clone(layers[0])}, Moment: moment, From: from, To: from + time.Second}
		layers[0] = cuts.Mark(s, slog.Default())
		return layers
	})
	got, _ := write(t, a.choose(t, archive.Span{First: 1, Last: 5}), 1)
	return got
}

// A sender that stamps by counting frames does that when its camera stalls.
func TestAPauseIsAHoleThoughTheSourcesClockStoodStill(t *testing.T) {
	t.Parallel()
	wantHoles(t, pausedFeed(t, 2*time.Second), "at 0:00:02, 2s is missing (the feed paused)")
}

// Known issue feed-harmless-pause (feed): An export lists a pause as a hole, even if the feed then caught up and lost nothing.

func TestAPauseThatIsMadeUpIsNoHole(t *testing.T) {
	if known.Bug(t, "feed-harmless-pause", `the feed paused`) {
		return
	}
	wantHoles(t, pausedFeed(t, 0))
}
