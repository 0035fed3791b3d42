package ingest

import (
	"net/http"
	"testing"
	"time"

	"layermesh/internal/core/stream"
)

// As TestARequestThatWasHeldUpDoesNotMoveTheTimetable, but the first request out of a frozen
// origin's buffers is the standby's. Its age is as far out of date, and must not be believed either.
func TestStandbysHeldUpRequestDoesNotMoveTheTimetable(t *testing.T) {
	f := stream.Format{Segment: 100 * time.Millisecond, Delay: 2 * time.Second, Ladder: format.Ladder}
	h, requests := origin(t, "final", f, true), 0
	c := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if requests++; requests == 2 {
			time.Sleep(f.Delay / 2)
		}
		h.ServeHTTP(w, r)
	}))
	var due []int64
	feeds := []*Feed{NewFeed(c, quiet), NewFeed(c, quiet)}
	for _, feed := range feeds {
		feed.Acked = func(_ Segment, ack Ack) { due = append(due, ack.DueMs) }
		feed.Add(Synthetic(f, 1))
		feed.Close()
	}
	for _, feed := range feeds {
		if err := feed.Run(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	if step := due[1] - due[0]; step > f.Segment.Milliseconds()+1 {
		t.Fatalf("two segments that were ready together are due %d ms apart", step)
	}
}
