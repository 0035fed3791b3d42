package hls

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/video/timed"
)

// SCTE-35 and a source's date ranges become EXT-X-DATERANGE tags (RFC 8216, 4.3.2.7). They are in the
// segments. Later segments (reminder.go) and a bulletin (marks.go) repeat them for a server that missed those.

const (
	// mostRanges bounds a playlist's tags, since every television fetches it every second or two.
	mostRanges = 32
	// A range that has been given no end is listed for longestOpen.
	longestOpen = timed.LongestBreak
)

// dateRange is one tag. Several may have one ID, and then they have one start.
type dateRange struct {
	mark
	name       string // its ID at the source, which may be used again
	id         string
	start, end mesh.Time
	closed     bool // a later tag of that name is of another range
	attributes timed.Attributes
	longest    mesh.Time // the latest end that its range has ever been given
}

type ranges []dateRange

// add takes the next event, which may have no tag.
func (all *ranges) add(m mark) {
	at := (m.Date + m.At).Round(time.Millisecond)
	a := attributesOf(m.Event)
	r := dateRange{mark: m, name: a.Get("ID"), start: at, closed: a.Get("SCTE35-IN")+a.Get("SCTE35-CMD") != ""}
	if r.id = fmt.Sprint(r.name, "-", at.Milliseconds()); r.name == "" {
		return
	}
	isEnd := a.Get("SCTE35-IN") != "" && a.Get("SCTE35-OUT") == ""
	first, amends := all.amended(r.name, a)
	if amends {
		r.id, r.start, r.longest = first.id, first.start, first.longest
		if m.Kind == timed.SCTE35 {
			a = a.WithSeconds("DURATION", max(at-r.start, 0))
		}
	} else if isEnd { // its start was missed
		a = a.With("DURATION", "")
	}
	if !amends {
		r.id = all.unused(r.id)
	}
	if isEnd {
		r.longest = max(r.longest, all.endBreaks(r.name, at))
	}
	length := cmp.Or(a.Seconds("DURATION"), a.Seconds("PLANNED-DURATION"))
	if length == 0 && a.Get("SCTE35-OUT")+a.Get("END-ON-NEXT") != "" {
		length = longestOpen
	}
	r.end, r.attributes = max(r.start+length, at), a.With("ID", "").With("START-DATE", "").With("END-DATE", "")
	r.longest = max(r.longest, r.end)
	for i := range *all {
		if old := &(*all)[i]; old.id == r.id {
			if old.longest = r.longest; length > 0 || old.end < r.end {
				old.end = r.end
			}
		}
	}
	if len(*all) == mostRanges {
		all.makeRoom()
	}
	*all = append(*all, r)
}

// unused returns an ID that no other range has. Two signals may be for one frame.
func (all ranges) unused(id string) string {
	for n, plain := 2, id; slices.ContainsFunc(all, func(r dateRange) bool { return r.id == id }); n++ {
		id = fmt.Sprint(plain, "-", n)
	}
	return id
}

// endBreaks ends every open break of a name or, if there is none, of any name. That is what its end does for a viewer.
// It returns the latest end that any had been given: until then, whoever learns of one must learn of this too.
func (all ranges) endBreaks(name string, at mesh.Time) (longest mesh.Time) {
	isOpen := func(r dateRange) bool { return r.attributes.Get("SCTE35-OUT") != "" && r.end > at }
	isKnown := slices.ContainsFunc(all, func(r dateRange) bool { return isOpen(r) && r.name == name })
	for i, r := range all {
		if isOpen(r) && (r.name == name || !isKnown) {
			all[i].end, longest = at, max(longest, r.longest)
		}
	}
	return longest
}

// makeRoom forgets the range that ends first, so an open break outlasts any number of short ranges.
func (all *ranges) makeRoom() {
	first := slices.MinFunc(*all, func(a, b dateRange) int { return cmp.Compare(a.end, b.end) })
	*all = slices.DeleteFunc(*all, func(old dateRange) bool { return old.id == first.id })
}

// amended returns the last tag of a name, and whether some attributes add to its range without changing any that it has.
func (all ranges) amended(name string, a timed.Attributes) (last dateRange, amends bool) {
	var known timed.Attributes
	for _, r := range all {
		if r.name == name && r.id != last.id {
			last, known = r, r.attributes
		} else if r.name == name {
			last, known = r, slices.Concat(known, r.attributes)
		}
	}
	for _, one := range a.With("ID", "") {
		had := known.Get(one[0])
		if had != "" && had != a.Get(one[0]) {
			return last, false
		}
		amends = amends || had == ""
	}
	return last, amends && last.id != "" && !last.closed
}

// attributesOf returns those of an event's tag, or none if it has no tag.
func attributesOf(event timed.Event) (a timed.Attributes) {
	if event.Kind == timed.DateRange {
		return timed.ParseAttributes(string(event.Data))
	}
	splice, err := timed.ParseSplice(event.Data)
	if event.Kind != timed.SCTE35 || err != nil {
		return nil
	}
	if a = a.With("ID", fmt.Sprint("splice-", splice.ID)); splice.Way == timed.Out && splice.Duration > 0 {
		a = a.WithSeconds("PLANNED-DURATION", splice.Duration)
	}
	return a.With(map[timed.Way]string{timed.Out: "SCTE35-OUT", timed.In: "SCTE35-IN", "": "SCTE35-CMD"}[splice.Way], fmt.Sprintf("0x%X", event.Data))
}

// within returns those for a playlist of some segments, whose match comes after a number.
func (all ranges) within(listed []entry, after uint32) ranges {
	return slices.DeleteFunc(slices.Clone(all), func(r dateRange) bool {
		return r.Seq <= after || r.Seq > listed[len(listed)-1].seq || r.end < listed[0].date
	})
}

// tag returns the range's line of a playlist.
func (r dateRange) tag() string {
	dated := timed.Attributes{{"ID", `"` + r.id + `"`}, {"START-DATE", `"` + formatDate(r.start) + `"`}}
	return fmt.Sprintf("#EXT-X-DATERANGE:%s\n", append(dated, r.attributes...))
}
