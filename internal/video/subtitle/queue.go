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
	begun chan struct{}
	begin func()
	room  chan struct{}

	mu   sync.Mutex
	cues []Cue
}

// NewQueue returns an empty one.
func NewQueue() *Queue {
	q := &Queue{begun: make(chan struct{}), room: make(chan struct{}, mostHeld)}
	q.begin = sync.OnceFunc(func() { close(q.begun) })
	return q
}

// Begun is closed once there has been a call of Add, even with no cues.
func (q *Queue) Begun() <-chan struct{} { return q.begun }

// Add takes some cues. It waits while the queue is full.
func (q *Queue) Add(ctx context.Context, cues ...Cue) {
	defer q.begin()
	for _, c := range cues {
		if c.Text == "" || c.To <= c.From {
			continue
		}
		if len(q.room) == mostHeld {
			q.begin()
		}
		select {
		case q.room <- struct{}{}:
		case <-ctx.Done():
			return
		}
		q.mu.Lock()
		q.cues = append(q.cues, c)
		q.mu.Unlock()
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
