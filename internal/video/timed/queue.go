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
	// mostQueued bounds the cues whose pictures never come. A film may be read many minutes before it is shown.
	mostQueued = 1 << 14
	// A splice is sent several times. So many of the last are recognised.
	recentSplices = 64
	// A cue whose picture has gone is given to the next, if that is within mostLate.
	mostLate = 2 * Second
	// A cue may be up to slack after the start of its picture.
	slack = Second / 10
	// Those for up to beforeStart before the first picture are given to that, since a decoder waits for a key frame.
	beforeStart = 30 * Second
)

func duration(ticks int64) time.Duration { return time.Duration(ticks) * time.Second / Second }
func ticks(d time.Duration) int64        { return d.Microseconds() * (Second / 10_000) / 100 }

// Since returns how long after one time another is, the nearer way round.
func Since(from, to int64) int64 { return (to-from+Wrap/2)&(Wrap-1) - Wrap/2 }

// Cue is an event, with its time in the feed.
type Cue struct {
	Kind Kind
	At   int64
	Data []byte
}

// placed is a cue with its time on the timeline.
type placed struct {
	Cue
	own     int64 // by the feed's clock
	passed  bool  // the feed came to that time, and its clock has jumped since
	dormant bool  // it is before the present clock began, and so may be for another
}

// Queue holds cues until their pictures come. Whatever reads the feed adds them, and tells it of each picture as that is read, by the feed's own times.
// They are taken by the timeline's when the pictures go out, which may be much later. Its zero value is empty, and it is safe for concurrent use.
type Queue struct {
	mu      sync.Mutex
	cues    []*placed
	splices []*placed // the latest, even if they have been taken
	untimed []Event   // for the next picture to be read, or so long after it
	doubted []Cue     // which are late, or repeats, unless the clock jumps at that picture
	shift   int64
	jumped  bool // since the last picture

	reading     bool
	first, last int64 // of the pictures that have been read with that shift
	now, shown  int64 // when the latest is decoded, and is shown

	begun   bool
	reached int64

	others []*Queue // that are merged with it
	given  []given
	played int64 // how much has been taken
}

func bounded[T any](all []T, most int) []T { return all[max(len(all)-most, 0):] }

// Expect takes events whose times count from the next picture, as those of a playlist's segment do.
func (q *Queue) Expect(events ...Event) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.untimed = bounded(append(q.untimed, events...), mostQueued)
}

// Shift says what puts the feed's times on the timeline, from its next picture on. A cue whose picture has yet to come goes by the new clock.
func (q *Queue) Shift(by int64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if Since(q.shift, by) == 0 {
		return
	}
	for _, c := range slices.Concat(q.cues, q.splices) {
		if c.passed = c.passed || q.reading && !c.dormant && Since(q.last, c.At) <= slack; !c.passed {
			c.At, c.dormant = c.own+by, true
		}
	}
	q.shift, q.jumped = by, true
}

// Read takes the times of the feed's next picture. If that stands for a run of them, it takes their length too.
func (q *Queue) Read(decoded, shown int64, length time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.now, q.shown = decoded+q.shift, shown+q.shift
	if q.jumped || !q.reading {
		q.resume()
	}
	q.last += max(Since(q.last, q.shown+ticks(length)), 0)
	for _, e := range q.untimed {
		q.doubted = append(q.doubted, Cue{e.Kind, shown + ticks(e.At), e.Data})
	}
	for _, c := range q.doubted {
		if !q.repeats(c) {
			q.place(c)
		}
	}
	q.untimed, q.doubted = nil, nil
}

// resume is for the first picture by a clock. It is given any cue whose own picture made way for an advert.
func (q *Queue) resume() {
	reach := min(Since(q.first, q.shown), beforeStart) + mostLate
	for _, c := range slices.Concat(q.cues, q.splices) {
		if ago := Since(c.At, q.shown); c.dormant && (ago <= reach || !q.reading) {
			c.At, c.dormant = c.At+max(ago, 0), false
		}
	}
	q.first, q.last, q.reading, q.jumped = q.shown, q.shown, true, false
}

// Add takes cues as they come in the feed.
func (q *Queue) Add(cues ...Cue) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, c := range cues {
		if q.isLate(c) || q.repeats(c) {
			q.doubted = bounded(append(q.doubted, c), mostQueued)
		} else {
			q.place(c)
		}
	}
}

func (q *Queue) isLate(c Cue) bool { return q.reading && Since(q.now, c.At+q.shift) < -mostLate/2 }

// repeats reports whether a splice is one that is known, and the feed has not come round to its time again.
func (q *Queue) repeats(c Cue) bool {
	return slices.ContainsFunc(q.splices, func(old *placed) bool {
		isSame := bytes.Equal(c.Data, old.Data) && duration(Since(old.own, c.At)).Abs() < time.Millisecond
		return isSame && (!old.passed || q.jumped || Since(q.first, c.At+q.shift) < 0)
	})
}

// place queues a cue. One that is late is for the picture that has just been read.
func (q *Queue) place(c Cue) {
	p := placed{Cue: Cue{c.Kind, c.At + q.shift, c.Data}, own: c.At}
	if c.Kind == SCTE35 {
		q.cancel(p.Cue)
		q.splices = bounded(append(q.splices, new(p)), recentSplices)
	}
	if q.isLate(c) {
		p.At = q.shown
	}
	q.cues = bounded(append(q.cues, &p), mostQueued)
}

// cancel forgets whatever a message takes back, if that had yet to happen when it came. So it may be announced again.
func (q *Queue) cancel(c Cue) {
	if s, _ := ParseSplice(c.Data); s.Timed && q.reading { // its own time may be that of what it cancels
		c.At = q.now
	}
	for _, event := range eventsOf(c.Data) {
		gone := func(old *placed) bool {
			if old.Kind == SCTE35 && !old.passed && Since(c.At, old.At) > 0 {
				old.Data = without(old.Data, event.id)
			}
			return old.Data == nil
		}
		if event.cancelled {
			q.doubted = slices.DeleteFunc(q.doubted, func(old Cue) bool { return old.Kind == SCTE35 && without(old.Data, event.id) == nil })
			q.cues, q.splices = slices.DeleteFunc(q.cues, gone), slices.DeleteFunc(q.splices, gone)
		}
	}
}

// take is [Queue.Take] for its own cues, of which those that are so late are still given.
func (q *Queue) take(from, to, late int64) (events []Event) {
	back := int64(beforeStart)
	if q.begun {
		back = max(Since(q.reached, from), 0) + late
	}
	q.begun, q.reached = true, to
	q.cues = slices.DeleteFunc(q.cues, func(c *placed) bool {
		at := Since(from, c.At)
		if c.dormant || at < -back || at >= Since(from, to) {
			return false
		}
		events = append(events, Event{c.Kind, duration(max(at, 0)), c.Data})
		return true
	})
	return events
}
