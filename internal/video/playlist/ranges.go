package playlist

import (
	"time"

	"layermesh/internal/video/timed"
)

// dateRange is an EXT-X-DATERANGE, as an event.
type dateRange struct {
	at         time.Time
	attributes string
}

// parseDate returns the zero time for one that cannot be read. ffmpeg writes no colon in the zone.
func parseDate(text string) time.Time {
	date, err := time.Parse(time.RFC3339, text)
	if err != nil {
		date, _ = time.Parse("2006-01-02T15:04:05Z0700", text)
	}
	return date.UTC()
}

// parseRange reads a tag. One that only ends a break is an event of that end, and any other is one of its start.
func parseRange(list string) dateRange {
	a := timed.ParseAttributes(list)
	at, end := parseDate(a.Get("START-DATE")), parseDate(a.Get("END-DATE"))
	if a = a.With("START-DATE", "").With("END-DATE", ""); !end.IsZero() && a.Get("DURATION") == "" {
		a = a.WithSeconds("DURATION", max(end.Sub(at), 0))
	}
	if a.Get("SCTE35-IN") != "" && a.Get("SCTE35-OUT") == "" && !at.IsZero() {
		at = at.Add(a.Seconds("DURATION"))
	}
	return dateRange{at, a.String()}
}

// events returns the list's date ranges that are for a segment, each once. One that is listed too late for its own segment comes
// with the next, but the first segment has only its own, and not all that is past.
func (f *Follower) events(e entry) (events []timed.Event) {
	told := map[dateRange]bool{}
	for _, r := range f.list.ranges {
		if e.date.IsZero() || !r.at.Before(e.date.Add(e.length)) || told[r] {
			continue
		}
		if told[r] = true; !f.told[r] && (f.told != nil || !r.at.Before(e.date)) {
			events = append(events, timed.Event{Kind: timed.DateRange, At: max(r.at.Sub(e.date), 0), Data: []byte(r.attributes)})
		}
	}
	f.told = told
	return events
}
