package hls

import (
	"cmp"
	"encoding/json"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/video/timed"
)

// Tags follow from a set of dated events, whatever order those are learnt in. Within a run, any one segment dates all that it
// repeats. Dates jump between runs, by an amount that only the origin knows, so it signs the older ones in a bulletin.
// Viewers go by that too.

// mark is an event, with the number from which it is listed and the date of its segment.
type mark struct {
	Seq  uint32
	Date mesh.Time
	timed.Event
}

func (m mark) is(other mark) bool {
	return m.Seq == other.Seq && m.Date == other.Date && m.At == other.At && m.says(other)
}

func (m mark) says(other mark) bool { return slices.Equal(m.Data, other.Data) }

// Marks is the splices and date ranges of a broadcast. An origin and its relays each keep one. Its zero value is ready to use.
type Marks struct {
	ranges   ranges
	last     stream.Heading // that was read
	unbroken uint32         // how many were read in a row before that
	dates    []mesh.Time    // of the latest, as many as [reach] gives
	older    []mark         // what it repeats from before its run, as if that had had no gap
}

// Read takes the timed data of a segment's base, and what that repeats from segments of its run that were missed.
func (m *Marks) Read(h stream.Heading, base []byte) {
	if h.Run.Count == 0 {
		return
	}
	m.unbroken++
	if h.Seq != m.last.Seq+1 || m.last.Seq == 0 {
		m.unbroken = 0
	}
	m.last, m.older = h, nil
	e := entryOf(h, h.Run.Count)
	m.dates = append(m.dates[max(len(m.dates)+1-reach(h.Format), 0):], e.date)
	var found []mark
	for age, event := range timed.Reminders(base) {
		date := e.date - time.Duration(age)*e.length
		if age >= h.Run.Count {
			m.older = append(m.older, mark{firstOf(h), date, event})
		} else if age > m.unbroken { // an encoder that has lost count must not have it listed twice
			found = append(found, mark{e.seq - age, date, event})
		}
	}
	for _, event := range timed.Events(base) {
		found = append(found, mark{e.seq, e.date, event})
	}
	m.ranges = m.ranges.with(found)
}

// Post takes the body of a [stream.Marks] bulletin.
func (m *Marks) Post(body []byte) { m.ranges = m.ranges.with(decodeMarks(body)) }

// undated returns the events from before the run that are not known. Either they were missed, or their segments were never broadcast.
func (m *Marks) undated() []mark {
	return slices.DeleteFunc(slices.Clone(m.older), func(old mark) bool {
		return len(attributesOf(old.Event)) == 0 || slices.ContainsFunc(m.ranges, func(r dateRange) bool { return r.says(old) })
	})
}

// Bulletin takes the body that is signed, and returns the one that should replace it, or nil if it will do.
func (m *Marks) Bulletin(signed []byte) []byte {
	m.Post(signed)
	if m.last.Seq == 0 {
		return nil
	}
	open := m.carriedOver()
	body := open.encode()
	for len(body) > stream.MaxBulletinLen {
		open.makeRoom()
		body = open.encode()
	}
	had := decodeMarks(signed)
	lacked := slices.ContainsFunc(open, func(r dateRange) bool { return !slices.ContainsFunc(had, r.is) })
	if lacked || len(open) == 0 && len(had) > 0 { // every viewer is sent each version, so it is not trimmed a range at a time
		return body
	}
	return nil
}

// reach returns how many segments there are from the oldest that a relay lists to the origin's newest.
func reach(f stream.Format) int { return f.Window() + listedOf(f.Segment) + 1 }

// carriedOver returns the ranges that began before the run, and that a relay may still list or the encoder still repeats.
func (m *Marks) carriedOver() ranges {
	h, all := m.last, m.ranges.with(m.undated())
	var since mesh.Time
	if len(m.dates) == reach(h.Format) { // until then it cannot tell how far back a playlist goes
		since = m.dates[0]
	}
	carried := map[string]bool{}
	for _, r := range all {
		older := r.Seq < firstOf(h) || r.Date < h.Run.Due
		if older && (r.longest >= since || slices.ContainsFunc(m.older, r.says)) {
			carried[r.id] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(all), func(r dateRange) bool { return !carried[r.id] })
}

// with returns the ranges that follow from these ones' events and some more.
func (all ranges) with(more []mark) (next ranges) {
	marks := all.marks()
	for _, m := range more {
		if !slices.ContainsFunc(marks, m.is) {
			marks = append(marks, m)
		}
	}
	if len(marks) == len(all) {
		return all
	}
	slices.SortStableFunc(marks, func(a, b mark) int {
		return cmp.Or(cmp.Compare(a.Seq, b.Seq), cmp.Compare(a.Date+a.At, b.Date+b.At))
	})
	for _, m := range marks {
		next.add(m)
	}
	return next
}

func (all ranges) marks() []mark {
	marks := make([]mark, len(all))
	for i, r := range all {
		marks[i] = r.mark
	}
	return marks
}

func (all ranges) encode() []byte {
	// The page cannot read SCTE-35, so it is told what each says of a break.
	type explained struct {
		mark
		Way      timed.Way     `json:",omitzero"`
		ID       uint32        `json:",omitzero"`
		Duration time.Duration `json:",omitzero"`
	}
	marks := make([]explained, len(all))
	for i, r := range all {
		splice := r.Splice()
		marks[i] = explained{r.mark, splice.Way, splice.ID, splice.Duration}
	}
	body, _ := json.Marshal(marks) // numbers and bytes cannot fail
	return body
}

// Earlier returns the events of a bulletin's body that came before a segment's run, timed from that segment's first picture.
func Earlier(h stream.Heading, body []byte) (events []timed.Event) {
	for _, m := range decodeMarks(body) {
		if m.Date < h.Run.Due {
			m.At += m.Date - entryOf(h, h.Run.Count).date
			events = append(events, m.Event)
		}
	}
	return events
}

// decodeMarks returns none for a body that it cannot read.
func decodeMarks(body []byte) (marks []mark) {
	if json.Unmarshal(body, &marks) != nil {
		return nil
	}
	return marks
}
