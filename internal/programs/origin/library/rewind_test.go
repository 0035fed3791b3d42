package library

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/ledger"
	"layermesh/internal/ledger/archive"
	"layermesh/internal/network/objectserver"
	"layermesh/internal/network/programme"
)

func TestViewersCanRewindOnlyWithinTheLatestMatch(t *testing.T) {
	const s = time.Second
	st := ledger.Status{Format: stream.Format{Segment: s, Delay: 8 * s}, Last: stream.Mark{Seq: 100, Due: 1000 * s}, Time: 992*s + s/2}
	ended, live := programme.Match{ID: 1, State: programme.Ended, First: 20, Last: 49}, programme.Match{ID: 2, State: programme.Live, First: 50}
	for _, c := range []struct {
		matches  []programme.Match
		furthest time.Duration
		want     archive.Span
	}{
		{nil, time.Hour, archive.Span{First: 1, Last: 92}},
		{nil, 30 * s, archive.Span{First: 63, Last: 92}},
		{nil, 0, archive.Span{}},
		{[]programme.Match{ended, live}, time.Hour, archive.Span{First: 50, Last: 92}},
	} {
		if st.Programme = (programme.Programme{Matches: c.matches, Count: uint32(len(c.matches))}); reachable(st, c.furthest) != c.want {
			t.Errorf("%+v gives %v", c, reachable(st, c.furthest))
		}
	}
	if st.Time += 2 * time.Hour; reachable(st, time.Hour).First <= 100 {
		t.Error("a match can be rewound for ever")
	}
}

func TestAPauseBringsNoOlderVideoWithinReach(t *testing.T) {
	const s = time.Second
	due := func(seq uint32) time.Duration { return time.Duration(seq)*s + time.Duration(min(seq/10, 1))*time.Hour } // a rehearsal, and an hour later the match
	st := ledger.Status{Format: stream.Format{Segment: s, Delay: 8 * s, Began: s}, Last: stream.Mark{Seq: 15, Due: due(15)}}
	c := archive.NewCatalogue(st.Format, st.Last, s, programme.Programme{})
	held := archive.Spans{{First: 1, Last: 15}}
	p := &rewinder{
		inFlight: objectserver.New(objectserver.Config{}).Held,
		silent:   func(context.Context) bool { return true },
		furthest: 20 * s, status: func() ledger.Status { return st }, catalogue: func() archive.Catalogue { return c },
		known: func() (archive.Stock, error) { return archive.Stock{Held: held}, nil },
		read: func(_ context.Context, seq uint32) (stream.Segment, error) {
			return stream.Segment{Manifest: &stream.Manifest{Heading: stream.Heading{Seq: seq, Due: due(seq)}}}, nil
		},
	}
	for _, c := range []struct{ now, first uint32 }{{15, 10}, {29, 10}, {30, 11}, {33, 14}, {35, 0}} {
		if st.Time, p.expires = due(c.now), (time.Time{}); p.Reach(t.Context()).First != c.first || p.Reach(t.Context()).Doubtful {
			t.Errorf("%+v gives %+v", c, p.Reach(t.Context()))
		}
	}
	if st.Time, p.expires, p.tooOld, held[0].First = due(15), (time.Time{}), 0, 12; !p.Reach(t.Context()).Doubtful {
		t.Error("it is sure that a silent member does not have the start")
	}
}

func TestNeitherAReturningFeedNorAStaleInventoryDeniesOlderVideo(t *testing.T) {
	const s = time.Second
	st := ledger.Status{Format: stream.Format{Segment: s, Delay: 8 * s, Began: 100 * s}, Last: stream.Mark{Seq: 21, Due: 208 * s}, Time: 200 * s}
	held := archive.Spans{{First: 1, Last: 21}}
	p := &rewinder{
		furthest: time.Hour, status: func() ledger.Status { return st }, known: func() (archive.Stock, error) { return archive.Stock{Held: held}, nil },
		catalogue: func() archive.Catalogue { return archive.NewCatalogue(st.Format, st.Last, s, programme.Programme{}) },
		inFlight: func(yield func(*stream.Manifest, int) bool) {
			yield(&stream.Manifest{Heading: stream.Heading{Seq: st.Last.Seq, Due: st.Last.Due}}, 1)
		},
	}
	if reach := p.Reach(t.Context()); reach.Last != 20 || reach.Doubtful {
		t.Errorf("just after a pause that followed segment 20, the reach is %+v", reach)
	}
	if held[0].Last, p.expires = 10, (time.Time{}); !p.Reach(t.Context()).Doubtful {
		t.Error("it is sure that nobody has what was made while it was away")
	}
}

func TestChannelsShareOneUploadForReplays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const upload, size, seconds = 6e6, 10_000, 100
		all := Replays(upload)
		channels := []*rewinder{{own: Replays(upload / 3), all: all}, {own: Replays(upload / 3), all: all}, {own: Replays(upload / 3), all: all}}
		// got returns each one's part of the whole, when the first few ask for all that they can get.
		got := func(asking int) (parts [3]float64) {
			for range 100 * seconds {
				for i, p := range channels[:asking] {
					for p.Allow(nil, 1, size) {
						parts[i] += size / (seconds * upload * rewindShare)
					}
				}
				time.Sleep(10 * time.Millisecond)
			}
			return parts
		}
		if parts := got(1); parts[0] < 0.95 || parts[0] > 1.05 {
			t.Errorf("alone, one got %v", parts)
		}
		if parts := got(3); min(parts[0], parts[1], parts[2]) < 0.32 || parts[0]+parts[1]+parts[2] > 1.05 {
			t.Errorf("together, they got %v", parts)
		}
	})
}
