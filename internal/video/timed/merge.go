package timed

import (
	"bytes"
	"slices"
)

const (
	// Two lists' copies of an event come within mostApart of each other. A date range may be listed some segments later in one.
	mostApart      = 60 * Second
	mostRemembered = 1 << 10
)

// given is an event that has been taken, and the queues that have had it.
type given struct {
	Event
	taken int64
	by    []*Queue
}

// Merge has [Queue.Take] give the events of another of a ladder's lists too. Packagers put an event in one list, or in all: it is given once.
func (q *Queue) Merge(other *Queue) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.others = append(q.others, other)
}

// Take returns the events for the pictures from one time until another, with their times counted from the first.
// If pictures have been lost since the last call, their events come with the first.
func (q *Queue) Take(from, to int64) []Event {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.begun {
		q.played += min(max(Since(q.reached, to), 0), beforeStart)
	}
	events := q.take(from, to, mostLate)
	if len(q.others) == 0 {
		return events
	}
	q.given = slices.DeleteFunc(q.given, func(g given) bool { return q.played-g.taken > mostApart })
	events = q.unheard(q, events)
	for _, other := range q.others {
		other.mu.Lock()
		// Its list may be read well after the pictures' own.
		events = append(events, q.unheard(other, other.take(from, to, beforeStart))...)
		other.mu.Unlock()
	}
	return events
}

// unheard returns those of a queue's events that no other has given.
func (q *Queue) unheard(by *Queue, events []Event) (fresh []Event) {
	for _, e := range events {
		i := slices.IndexFunc(q.given, func(g given) bool {
			return g.Kind == e.Kind && bytes.Equal(g.Data, e.Data) && !slices.Contains(g.by, by)
		})
		if i >= 0 {
			q.given[i].by = append(q.given[i].by, by)
			continue
		}
		fresh = append(fresh, e)
		q.given = bounded(append(q.given, given{e, q.played, []*Queue{by}}), mostRemembered)
	}
	return fresh
}
