package hls

import (
	"encoding/binary"
	"iter"
	"log/slog"
	"slices"
	"time"

	"layermesh/internal/video/timed"
)

// A reminder is a box at the end of a base. It has the number of segments since an event, and then that event's own box.
const (
	reminderType = "past"
	boxHeadLen   = 8
	ageLen       = 4
)

// Reminder is an encoder's way to repeat each splice and date range for as long as any server might list it. Its zero value is ready to use.
type Reminder struct {
	ranges ranges
	last   entry
}

// Append takes the base of each segment in turn, and adds reminders to it, in the room that its own events leave.
func (m *Reminder) Append(base []byte, length time.Duration) []byte {
	m.last = entry{seq: m.last.seq + 1, date: m.last.date + length}
	events := timed.Events(base)
	for _, event := range events {
		m.ranges.add(mark{m.last.seq, m.last.date, event})
	}
	since := m.last.date - time.Duration(listedOf(length))*length
	open := slices.DeleteFunc(slices.Clone(m.ranges), func(r dateRange) bool { return r.Seq == m.last.seq || r.longest < since })
	for be, room := binary.BigEndian, timed.MostBytes-len(boxes(events...)); ; open.makeRoom() {
		var b []byte
		for _, r := range open {
			box := boxes(r.Event)
			b = append(be.AppendUint32(b, uint32(boxHeadLen+ageLen+len(box))), reminderType...)
			b = append(be.AppendUint32(b, m.last.seq-r.Seq), box...)
		}
		if len(b) <= room {
			return append(base, b...)
		}
	}
}

// boxes returns those of events that have already fitted in a segment.
func boxes(events ...timed.Event) []byte {
	return timed.Append(nil, events, slog.New(slog.DiscardHandler))
}

// reminders yields the events that a base repeats, each with its age in segments.
func reminders(base []byte) iter.Seq2[uint32, timed.Event] {
	return func(yield func(uint32, timed.Event) bool) {
		room := timed.MostBytes
		for kind, body := range timed.Boxes(base) {
			if kind != reminderType || len(body) < ageLen || len(body) > room {
				continue
			}
			room -= len(body)
			for _, event := range timed.Events(body[ageLen:]) {
				if !yield(binary.BigEndian.Uint32(body), event) {
					return
				}
			}
		}
	}
}
