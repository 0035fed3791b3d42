package ingest

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"layermesh/internal/core/stream"
)

// over returns a live feed whose requests first pass a function, which may answer for the origin with a status.
func (s *station) over(before func(*http.Request) (status int)) *Feed {
	f := NewFeed(clientOver(DefaultURL, func(r *http.Request) (*http.Response, error) {
		if status := before(r); status != 0 {
			return handOver(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(status) }), r)
		}
		return s.roundTrip(r)
	}), unlogged)
	f.Live = true
	return f
}

// The segment after the last receipt was dropped, as after a 429 or a 410, so that receipt is not the next one's own.
func TestAcknowledgedSegmentsOutliveTheDiskThoughALaterOneWasDropped(t *testing.T) {
	withStation(t, func(s *station) {
		s.film(s.over(func(r *http.Request) int {
			if !strings.HasSuffix(r.URL.Path, "/2") {
				return 0
			}
			s.loseDisk()
			return http.StatusGone
		}), 4)
		if got := s.numbers(); len(got) < 2 || got[0] != 1 || got[1] != 2 {
			s.Errorf("two segments were acknowledged, and the new disk has %v", got)
		}
	})
}

// The age in a request that has sat in the buffers of a frozen origin is out of date, whichever encoder's it is.
// This runs in real time, which is what the handler goes by.
func TestARequestThatWasHeldUpDoesNotMoveTheTimetable(t *testing.T) {
	t.Parallel()
	f := stream.Format{Segment: 100 * time.Millisecond, Delay: usual.Delay, Ladder: usual.Ladder}
	for _, standby := range []bool{false, true} {
		t.Run(fmt.Sprint("standby: ", standby), func(t *testing.T) {
			t.Parallel()
			h := origin(t, "final", f, true)
			var puts atomic.Int32
			client := clientOn(func(w http.ResponseWriter, r *http.Request) {
				if r.Method == http.MethodPut && puts.Add(1) == 2 {
					time.Sleep(f.Delay / 3)
				}
				h.ServeHTTP(w, r)
			})
			client.token = token
			var due []int64
			feed, ready := NewFeed(client, unlogged), time.Now()
			for i := range 2 {
				if standby {
					feed = NewFeed(client, unlogged)
				}
				feed.closed, feed.Acked = false, func(_ Segment, ack Ack) { due = append(due, ack.DueMs) }
				feed.Add([][]byte{{byte(i)}})
				feed.queue[0].Ready = ready.Add(time.Duration(i-1) * f.Segment)
				if feed.Close(); feed.Run(t.Context()) != nil {
					t.Fatal("it was refused")
				}
			}
			if len(due) != 2 || due[1]-due[0] > f.Segment.Milliseconds()+1 {
				t.Errorf("segments that were ready one after the other are due at %v", due)
			}
		})
	}
}

func TestAFeedThatReturnsDrawsNoWarning(t *testing.T) {
	withStation(t, func(s *station) {
		var log strings.Builder
		feed := s.feed()
		feed.log = slog.New(slog.NewTextHandler(&log, nil))
		s.film(feed, 1)
		time.Sleep(usual.Delay / 2)
		s.film(feed, 1)
		if s.wantNumbers(1, 2); strings.Contains(log.String(), "WARN") {
			s.Errorf("the log says: %s", &log)
		}
	})
}

// The encoder died with its third segment unsent. That video is old by the time that another run begins.
func TestASegmentThatAnEarlierRunNeverHandedOverIsNotBroadcast(t *testing.T) {
	withStation(t, func(s *station) {
		ctx, die := context.WithCancel(s.Context())
		defer die()
		dir, feed := s.TempDir(), NewFeed(clientOver(DefaultURL, func(r *http.Request) (*http.Response, error) {
			if strings.HasSuffix(r.URL.Path, "/2") {
				die()
				return nil, io.EOF
			}
			return s.roundTrip(r)
		}), unlogged)
		done := feed.Remember(dir)
		for i := range 3 {
			feed.Add([][]byte{{byte(i)}})
		}
		feed.Run(ctx)
		done()
		time.Sleep(usual.Delay / 2)
		s.encode(dir, 1)
		if s.wantNumbers(1, 2, 3); len(s.video[3]) == 1 {
			s.Error("the third is the earlier run's")
		}
	})
}

func TestALongOutageKeepsOnlyTheNewestSegments(t *testing.T) {
	feed := NewFeed(nil, nil)
	for range 10 * mostQueued {
		feed.Add(nil)
	}
	if q := feed.queue; len(q) != mostQueued || q[len(q)-1].Index != 10*mostQueued-1 {
		t.Errorf("it kept %d, up to %d", len(q), q[len(q)-1].Index)
	}
}
