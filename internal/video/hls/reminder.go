package hls

import (
	"encoding/binary"
	"log/slog"
	"slices"
	"time"

	"layermesh/internal/video/timed"
)

const boxHeadLen = 8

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
			b = append(be.AppendUint32(b, uint32(boxHeadLen+timed.AgeLen+len(box))), timed.ReminderType...)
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
