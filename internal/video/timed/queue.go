package timed

import (
	"bytes"
	"slices"
	"sync"
	"time"
)

// A feed's times are in ticks, as a transport stream has them.
const (
	Second = 90_000
	Wrap   = 1 << 33
)

const (
	// mostQueued bounds the cues whose pictures never come.
	mostQueued = 1024
	// A cue whose picture has gone is given to the next, if that is within mostLate. Any earlier, it may be for after the feed's clock has gone back.
	mostLate = 2 * Second
	// Those for up to beforeStart before the first picture are given to that, since a decoder waits for a key frame.
	beforeStart = 30 * Second
)

func duration(ticks int64) time.Duration { return time.Duration(ticks) * time.Second / Second }
func ticks(d time.Duration) int64        { return d.Microseconds() * (Second / 10_000) / 100 }

// since returns how long after one time another is, the nearer way round.
func since(from, to int64) int64 { return (to-from+Wrap/2)&(Wrap-1) - Wrap/2 }

// Cue is an event, with its time in the feed.
type Cue struct {
	Kind Kind
	At   int64
	Data []byte
}

// repeats reports whether two cues are one. CMAF has a splice in every segment from its announcement on.
func (c Cue) repeats(old Cue) bool {
	return duration(since(old.At, c.At)).Abs() < time.Millisecond && bytes.Equal(c.Data, old.Data)
}

// Queue holds cues until their pictures come. Its zero value is empty, and it is safe for concurrent use.
type Queue struct {
	mu      sync.Mutex
	cues    []Cue
	begun   bool
	reached int64
}

// Add takes cues in any order.
func (q *Queue) Add(cues ...Cue) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, c := range cues {
		if s, _ := ParseSplice(c.Data); c.Kind == SCTE35 && s.ID != 0 && s.Way == "" { // it cancels any that has yet to happen
			q.cues = slices.DeleteFunc(q.cues, func(old Cue) bool {
				was, _ := ParseSplice(old.Data)
				return was.ID == s.ID && since(c.At, old.At) > 0
			})
		}
		if c.Kind == SCTE35 && slices.ContainsFunc(q.cues, c.repeats) {
			continue
		}
		q.cues = append(q.cues[max(len(q.cues)+1-mostQueued, 0):], c)
	}
}

// Take returns the events for the pictures from one time until another, with their times counted from the first.
// If pictures have been lost since the last call, their events come with the first.
func (q *Queue) Take(from, to int64) (events []Event) {
	q.mu.Lock()
	defer q.mu.Unlock()
	back := int64(beforeStart)
	if q.begun {
		back = max(since(q.reached, from), 0) + mostLate
	}
	q.begun, q.reached = true, to
	q.cues = slices.DeleteFunc(q.cues, func(c Cue) bool {
		at := since(from, c.At)
		due := at >= -back && at < since(from, to)
		if due {
			events = append(events, Event{c.Kind, duration(max(at, 0)), c.Data})
		}
		return due
	})
	return events
}
