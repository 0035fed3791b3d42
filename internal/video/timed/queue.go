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
	// A cue whose picture has gone is given to the next, if that is within mostLate. Any earlier, it may be for after the feed's clock has gone back.
	mostLate = 2 * Second
	// The clock has jumped if it goes back by leastJump, or on by twice that. The times of decoded pictures may be out by up to slack.
	leastJump, slack = Second / 2, Second / 10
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

// stretch is a run of pictures with no jump of the clock. A time means something only within one, since a feed may come to it again.
type stretch struct {
	number      int
	first, last int64
}

func (s stretch) holds(at int64) bool {
	return Since(s.last, at) <= slack && Since(at, s.last) <= s.last-s.first+slack
}

// placed is a cue, with the first stretch that it may be for.
type placed struct {
	Cue
	stretch int
	passed  bool // that stretch came to its time, and has ended
}

// Queue holds cues until their pictures come. Whatever reads the feed adds them, and tells it of each picture as that is read.
// They are taken when the pictures go out, which may be much later. Its zero value is empty, and it is safe for concurrent use.
type Queue struct {
	mu        sync.Mutex
	cues      []*placed
	splices   []*placed // the latest, even if they have been taken
	untimed   []Event   // for the next picture to be read, or so long after it
	doubted   []Cue     // which are late, or repeats, unless the clock goes back at that picture
	stretches []stretch // from the one that is being taken to the one that is being read
	now, next int64     // when the last picture to be read is decoded, and the next should be
	shown     int64     // and when that last is shown

	begun   bool
	reached int64

	others []*Queue // that are merged with it
	given  []given
	played int64 // how much has been taken, whatever the clock has done
	shift  int64
}

func bounded[T any](all []T, most int) []T { return all[max(len(all)-most, 0):] }

// Expect takes events whose times count from the next picture, as those of a playlist's segment do.
func (q *Queue) Expect(events ...Event) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.untimed = bounded(append(q.untimed, events...), mostQueued)
}

// Read takes the times of the feed's next picture. If that stands for a run of them, it takes their length too.
func (q *Queue) Read(decoded, shown int64, length time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if step, old := Since(q.next, decoded), q.reading(); old.number == 0 || step < -leastJump || step > 2*leastJump {
		for _, c := range slices.Concat(q.cues, q.splices) {
			if !c.passed && old.number > 0 && old.holds(c.At) {
				c.stretch, c.passed = old.number, true
			}
		}
		q.stretches = bounded(append(q.stretches, stretch{old.number + 1, shown, shown}), mostQueued)
	}
	s := &q.stretches[len(q.stretches)-1]
	s.last += max(Since(s.last, shown+ticks(length)), 0)
	q.now, q.next, q.shown = decoded, decoded+ticks(length), shown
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

// reading returns the stretch that is being read. Before the first picture, its number is 0.
func (q *Queue) reading() (s stretch) {
	if n := len(q.stretches); n > 0 {
		s = q.stretches[n-1]
	}
	return s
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

func (q *Queue) isLate(c Cue) bool { return len(q.stretches) > 0 && Since(q.now, c.At) < -mostLate/2 }

// repeats reports whether a splice is one that is known, and the feed has not come round to its time again.
func (q *Queue) repeats(c Cue) bool {
	return slices.ContainsFunc(q.splices, func(old *placed) bool {
		return bytes.Equal(c.Data, old.Data) && duration(Since(old.At, c.At)).Abs() < time.Millisecond && (!old.passed || Since(q.reading().first, c.At) < 0)
	})
}

// place queues a cue. One that is late is for the picture that has just been read.
func (q *Queue) place(c Cue) {
	p := placed{Cue: c, stretch: q.reading().number}
	if c.Kind == SCTE35 {
		q.cancel(c)
		q.splices = bounded(append(q.splices, new(p)), recentSplices)
	}
	if q.isLate(c) {
		p.At = q.shown
	}
	q.cues = bounded(append(q.cues, &p), mostQueued)
}

// cancel forgets whatever a message takes back, if that had yet to happen when it came. So it may be announced again.
func (q *Queue) cancel(c Cue) {
	if s, _ := ParseSplice(c.Data); s.Timed && len(q.stretches) > 0 { // its own time may be that of what it cancels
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
	back, left := int64(beforeStart), 0
	if step := Since(q.reached, from); q.begun {
		if back = max(step, 0) + late; step < -leastJump {
			left = min(1, len(q.stretches))
		}
	}
	q.begun, q.reached = true, to
	i := slices.IndexFunc(q.stretches[left:], func(s stretch) bool { return s.holds(from) })
	if i >= 0 { // or else only the times can be gone by
		q.stretches = q.stretches[left+i:]
	}
	q.cues = slices.DeleteFunc(q.cues, func(c *placed) bool {
		at := Since(from, c.At)
		if i >= 0 && c.passed && c.stretch < q.stretches[0].number {
			at = 0
		} else if i >= 0 && c.stretch > q.stretches[0].number || at < -back || at >= Since(from, to) {
			return false
		}
		events = append(events, Event{c.Kind, duration(max(at, 0)), c.Data})
		return true
	})
	return events
}
