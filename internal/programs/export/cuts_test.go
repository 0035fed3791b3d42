package export

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/ledger/archive"
	"layermesh/internal/video/timed"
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

func TestAPauseIsAHoleUnlessTheSourcesClockShowsThatNothingWasLost(t *testing.T) {
	t.Parallel()
	const pause = "at 0:00:02, 2s is missing (the feed paused)"
	for name, c := range map[string]struct {
		seconds []int64 // of each segment, by the source's clock
		want    []string
	}{
		"it follows on":       {[]int64{0, 1, 2, 3, 4}, nil},
		"it has run on":       {[]int64{0, 1, 4, 5, 6}, []string{pause}},
		"it jumps just after": {[]int64{0, 1, 2, 90, 91}, []string{pause}},
	} {
		a := broadcast(t, "vvppvvv", func(n int) [][]byte {
			layers, place := theClip(n), timed.PlaceEvent(c.seconds[n-min(n/4, 1)*2]*timed.Second)
			layers[0] = timed.Append(slices.Clone(layers[0]), []timed.Event{place}, slog.Default())
			return layers
		})
		t.Run(name, func(t *testing.T) {
			got, _ := write(t, a.choose(t, archive.Span{First: 1, Last: 5}), 1)
			wantHoles(t, got, c.want...)
		})
	}
}
