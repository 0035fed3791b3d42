package timed

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
	"time"
)

// A reminder is a box at the end of a base. It has the number of segments since an event, and then that event's own box.
const (
	ReminderType = "past"
	AgeLen       = 4
)

// Reminders yields the events that a base repeats, each with its age in segments.
func Reminders(base []byte) iter.Seq2[uint32, Event] {
	return func(yield func(uint32, Event) bool) {
		room := MostBytes
		for kind, body := range Boxes(base) {
			if kind != ReminderType || len(body) < AgeLen || len(body) > room {
				continue
			}
			room -= len(body)
			for _, event := range Events(body[AgeLen:]) {
				if !yield(binary.BigEndian.Uint32(body), event) {
					return
				}
			}
		}
	}
}

// LongestBreak is how long one lasts that has been given no end.
const LongestBreak = 20 * time.Minute

// mostKnown bounds the breaks that a viewer remembers. An encoder repeats no more.
const mostKnown = 32

// Latecomer finds the starts and ends of breaks that a viewer has missed. Its zero value is ready to use.
// The page has the same rule, in breaks.js.
type Latecomer struct {
	known []string // the data of the breaks that it has been told of, and has not seen end
}

// Missed takes the base of each segment that is played. It returns, once each, what was in a segment that was not played: the ends of
// breaks that the viewer knows of, and then the starts of those that last beyond this one. Their times are negative, being before this
// segment's first picture.
//
// An encoder's reminders count only within the segment's run, of which it is the count'th: before that, the encoder may have been
// stopped, or not on air. The earlier events are the origin's word for that time.
func (l *Latecomer) Missed(base []byte, length time.Duration, count uint32, earlier []Event) (missed []Event) {
	history := slices.Clone(earlier)
	for age, e := range Reminders(base) {
		if age < count {
			e.At -= time.Duration(age) * length
			history = append(history, e)
		}
	}
	history = append(history, Events(base)...)
	slices.SortStableFunc(history, func(a, b Event) int { return cmp.Compare(a.At, b.At) })

	open, ends := breaksOf(history)
	had := slices.Clone(l.known)
	for _, start := range had {
		end, ended := ends[start]
		told := slices.ContainsFunc(missed, func(e Event) bool { return bytes.Equal(e.Data, end.Data) })
		if ended && end.At < 0 && !told {
			missed = append(missed, end)
		}
	}
	for _, e := range history {
		l.known = slices.DeleteFunc(l.known, func(data string) bool { return data == string(e.Data) })
	}
	for _, b := range open.at(length) {
		if b.At < 0 && !slices.Contains(had, string(b.Data)) {
			missed = append(missed, b.Event)
		}
		l.known = append(l.known, string(b.Data))
	}
	l.known = l.known[max(len(l.known)-mostKnown, 0):]
	return missed
}

// adBreak is the event that began a break, and how long that is to last, or 0.
type adBreak struct {
	Event
	name   string
	length time.Duration
}

type adBreaks []adBreak

// breaksOf returns the breaks that some events begin and do not end. For the others it returns the end, by the data of the start.
func breaksOf(history []Event) (open adBreaks, ends map[string]Event) {
	ends = map[string]Event{}
	for _, e := range history {
		splice, tag := e.Splice(), Attributes(nil)
		name := fmt.Sprint(e.Kind, splice.ID)
		if e.Kind == DateRange {
			tag = ParseAttributes(string(e.Data))
			name = string(e.Kind) + tag.Get("ID")
		}
		named := func(b adBreak) bool { return b.name == name }
		i := slices.IndexFunc(open, named)
		switch {
		case splice.Way == In && i < 0: // some sources give a break's end an ID of its own
			for _, b := range open {
				ends[string(b.Data)] = e
			}
			open = nil
		case i >= 0 && (splice.Way == In || tag.Get("SCTE35-IN") != ""):
			ends[string(open[i].Data)] = e
			open = slices.DeleteFunc(open, named)
		case splice.Way == Out:
			delete(ends, string(e.Data))
			open = append(slices.DeleteFunc(open, named), adBreak{e, name, splice.Duration})
		case i >= 0:
			open[i].length = cmp.Or(tag.Seconds("DURATION"), open[i].length)
		}
	}
	return open, ends
}

// at returns those whose time has not run out by then.
func (open adBreaks) at(t time.Duration) adBreaks {
	return slices.DeleteFunc(open, func(b adBreak) bool { return b.At+cmp.Or(b.length, LongestBreak) <= t })
}
