package subtitle

import (
	"context"
	"slices"
	"strings"
	"sync"

	"layermesh/internal/video/media"
	"layermesh/internal/video/timed"
)

// mostHeld cues wait for their pictures. That is about half an hour of speech.
const mostHeld = 512

// Queue holds the cues of one track, with their times on the timeline. One goroutine adds to it, and another asks what is shown.
type Queue struct {
	room chan struct{}
	more chan struct{} // has been read

	mu           sync.Mutex
	cues         []Cue
	begun, ended bool
	reached      int64 // every cue that begins before this has been added
}

// NewQueue returns an empty one.
func NewQueue() *Queue {
	return &Queue{room: make(chan struct{}, mostHeld), more: make(chan struct{}, 1)}
}

// Add takes some cues, in the order of their times. It waits while the queue is full.
func (q *Queue) Add(ctx context.Context, cues ...Cue) {
	for _, c := range cues {
		if q.Reach(c.From); c.Text == "" || c.To <= c.From {
			continue
		}
		select {
		case q.room <- struct{}{}:
		case <-ctx.Done():
			return
		}
		q.change(func() { q.cues = append(q.cues, c) })
	}
}

// Reach says that every cue which begins before a time has been added.
func (q *Queue) Reach(at int64) {
	q.change(func() {
		if !q.begun || timed.Since(q.reached, at) > 0 {
			q.begun, q.reached = true, at
		}
	})
}

// End says that no more are worth waiting for.
func (q *Queue) End() { q.change(func() { q.ended = true }) }

func (q *Queue) change(do func()) {
	q.mu.Lock()
	defer q.mu.Unlock()
	do()
	select {
	case q.more <- struct{}{}:
	default:
	}
}

// Has reports whether all that is shown at a time has been added.
func (q *Queue) Has(at int64) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.ended || q.begun && timed.Since(at, q.reached) > 0
}

// Await waits for that. If the context ends first, the queue is never waited for again.
func (q *Queue) Await(ctx context.Context, at int64) {
	for !q.Has(at) {
		select {
		case <-q.more:
		case <-ctx.Done():
			q.End()
		}
	}
}

// At returns all that is shown at a time, and forgets what has ended.
func (q *Queue) At(now int64) string {
	q.mu.Lock()
	defer q.mu.Unlock()
	var lines []string
	q.cues = slices.DeleteFunc(q.cues, func(c Cue) bool {
		over := timed.Since(c.To, now) >= 0
		if !over && timed.Since(c.From, now) >= 0 && !slices.Contains(lines, c.Text) { // a cue is repeated in each segment that it spans
			lines = append(lines, c.Text)
		}
		if over {
			<-q.room
		}
		return over
	})
	return media.PlainText(strings.Join(lines, "\n"))
}
