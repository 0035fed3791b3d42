package subtitle

import (
	"context"
	"slices"
	"strings"
	"sync"

	"layermesh/internal/video/media"
	"layermesh/internal/video/timed"
)

const (
	// mostHeld cues wait for their pictures. That is about half an hour of speech.
	mostHeld = 512
	// Pictures that go back by over leastRewind have another clock.
	leastRewind = timed.Second / 2
)

// Queue holds the cues of one track. One goroutine adds to it, and another asks what is shown.
type Queue struct {
	begun chan struct{}
	begin func()
	room  chan struct{}
	last  int64 // the start of the last that was added

	mu      sync.Mutex
	cues    []held
	shown   int64 // the last time that was asked about
	rewound bool  // that has gone back, and no cue has yet followed it
}

type held struct {
	Cue
	rewinds bool // the feed's clock goes back before it, so it is not for the pictures that have its times now
}

// NewQueue returns an empty one.
func NewQueue() *Queue {
	q := &Queue{begun: make(chan struct{}), room: make(chan struct{}, mostHeld)}
	q.begin = sync.OnceFunc(func() { close(q.begun) })
	return q
}

// Begun is closed once there has been a call of Add, even with no cues.
func (q *Queue) Begun() <-chan struct{} { return q.begun }

// Add takes some cues, which may follow a break in their playlist. It waits while the queue is full.
func (q *Queue) Add(ctx context.Context, afterBreak bool, cues ...Cue) {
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
		back := afterBreak && q.last != 0 && timed.Since(q.last, c.From) < 0
		if back && q.rewound {
			q.forget(len(q.cues))
		}
		q.cues = append(q.cues, held{c, back && !q.rewound})
		q.last, q.rewound, afterBreak = c.From, q.rewound && !afterBreak, false
		q.mu.Unlock()
	}
}

// At returns all that is shown at a time, and forgets what has ended.
func (q *Queue) At(now int64) string {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.shown != 0 && timed.Since(q.shown, now) < -leastRewind {
		next := slices.IndexFunc(q.cues, func(c held) bool { return c.rewinds })
		if q.rewound = next < 0; next >= 0 {
			q.cues[next].rewinds = false
			q.forget(next)
		}
	}
	var lines []string
	barred := false
	q.cues, q.shown = slices.DeleteFunc(q.cues, func(c held) bool {
		if barred = barred || c.rewinds; barred {
			return false
		}
		over := timed.Since(c.To, now) >= 0
		if !over && timed.Since(c.From, now) >= 0 && !slices.Contains(lines, c.Text) { // a cue is repeated in each segment that it spans
			lines = append(lines, c.Text)
		}
		if over {
			<-q.room
		}
		return over
	}), now
	return media.PlainText(strings.Join(lines, "\n"))
}

// forget drops the first so many. The caller holds the lock.
func (q *Queue) forget(count int) {
	q.cues = q.cues[count:]
	for range count {
		<-q.room
	}
}
