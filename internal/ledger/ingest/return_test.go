package ingest

import (
	"log/slog"
	"strings"
	"sync"
	"testing"
	"time"

	"layermesh/internal/core/stream"
)

func TestAFeedThatReturnsDrawsNoWarning(t *testing.T) {
	f := stream.Format{Segment: 100 * time.Millisecond, Delay: 2 * time.Second, Ladder: format.Ladder}
	var log strings.Builder
	feed := NewFeed(serve(t, origin(t, "final", f, true)), slog.New(slog.NewTextHandler(&log, nil)))
	var first sync.Once
	feed.Acked = func(Segment, Ack) {
		first.Do(func() {
			time.Sleep(f.Delay / 2)
			feed.Add(Synthetic(f, 2))
			feed.Close()
		})
	}
	feed.Add(Synthetic(f, 1))
	if err := feed.Run(t.Context()); err != nil || strings.Contains(log.String(), "WARN") {
		t.Errorf("got %v, and the log says: %s", err, &log)
	}
}
