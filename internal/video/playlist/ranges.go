package playlist

import (
	"cmp"
	"strings"
	"time"

	"layermesh/internal/video/timed"
)

// dateRange is an EXT-X-DATERANGE, as an event.
type dateRange struct {
	at         time.Time
	attributes string
}

// parseDate returns the zero time for one that cannot be read. ffmpeg writes no colon in the zone, and one with no zone is taken to be in UTC.
func parseDate(text string) time.Time {
	for _, zone := range []string{"Z07:00", "Z0700", "Z07", ""} {
		if date, err := time.Parse("2006-01-02T15:04:05"+zone, strings.ToUpper(text)); err == nil {
			return date.UTC()
		}
	}
	return time.Time{}
}

// rangeTag is an EXT-X-DATERANGE as it is listed, with the date of its place in the list.
type rangeTag struct {
	timed.Attributes
	place time.Time
}

// rangeStart is what the earlier tags with one ID have said.
type rangeStart struct {
	at      time.Time
	isBreak bool // one has begun it, and not ended it too
}

// resolve returns a tag's event. One that ends a break is an event of that end, and any other is one of its start.
func (t rangeTag) resolve(start rangeStart) (dateRange, rangeStart) {
	at, end := cmp.Or(parseDate(t.Get("START-DATE")), start.at), parseDate(t.Get("END-DATE"))
	a, in, out := t.With("START-DATE", "").With("END-DATE", ""), t.Get("SCTE35-IN") != "", t.Get("SCTE35-OUT") != ""
	if start = (rangeStart{at, start.isBreak && at.Equal(start.at) || out && !in}); !end.IsZero() && !at.IsZero() && a.Get("DURATION") == "" {
		a = a.WithSeconds("DURATION", max(end.Sub(at), 0))
	}
	switch {
	case !in || out && !start.isBreak:
		return dateRange{at, a.String()}, start
	case at.IsZero() || a.Get("DURATION")+t.Get("START-DATE") == "":
		at = cmp.Or(end, t.place)
	default:
		at = at.Add(a.Seconds("DURATION"))
	}
	return dateRange{at, a.With("SCTE35-OUT", "").String()}, start
}

// events returns the list's date ranges that are for a segment, each once. One that is listed too late for its own segment comes
// with the next, but the first segment has only its own, and not all that is past.
func (f *Follower) events(e entry) (events []timed.Event) {
	told, starts := map[dateRange]bool{}, map[string]rangeStart{}
	for _, tag := range f.list.ranges {
		id := tag.Get("ID")
		r, start := tag.resolve(cmp.Or(starts[id], f.starts[id]))
		if starts[id] = start; e.date.IsZero() || !r.at.Before(e.date.Add(e.length)) || told[r] {
			continue
		}
		if told[r] = true; !f.told[r] && (f.told != nil || !r.at.Before(e.date)) {
			events = append(events, timed.Event{Kind: timed.DateRange, At: max(r.at.Sub(e.date), 0), Data: []byte(r.attributes)})
		}
	}
	f.told, f.starts = told, starts
	return events
}
