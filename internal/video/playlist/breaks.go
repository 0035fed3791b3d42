package playlist

import (
	"cmp"
	"slices"
	"strings"
	"time"
)

// LongestBreak bounds one whose end is never marked. A longer mark is of a programme or a chapter.
const LongestBreak = 10 * time.Minute

// Cue is what a list says of advert breaks, at one file.
type Cue struct {
	// InBreak says that the list shows it to be in one. But the mark that began that may have slid out of the list: see [Breaks].
	InBreak bool

	begins time.Duration // a break of this length
	ends   bool          // one has, just before the file
}

// Breaks follows the cues of a listing's files. The zero value is outside any break.
type Breaks struct{ left time.Duration }

// Next takes each file once, in order, and reports whether it is in a break.
func (b *Breaks) Next(f File) bool {
	if f.begins > 0 || f.ends {
		b.left = f.begins
	}
	inside := b.left > f.Length/2
	b.left = max(b.left-f.Length, 0)
	return inside || f.InBreak
}

// hlsCues returns one for each of a list's entries.
func hlsCues(d *document, l list) []Cue {
	cues, i, begun := make([]Cue, len(l.entries)+1), 0, false
	for _, t := range d.tags {
		if t.name == "" {
			i = min(i+1, len(l.entries))
		} else if strings.Contains(t.name, "CUE") || t.name == "EXT-X-SCTE35" {
			cues[i].read(t, d.attributes(t.value))
		}
	}
	var breaks Breaks
	for i, e := range l.entries {
		for j := 0; j < i && cues[i].ends && !begun; j++ { // the list began in a break
			cues[j].InBreak = true
		}
		begun = begun || cues[i].ends || cues[i].begins > 0
		cues[i].InBreak = breaks.Next(fileOf(entry{length: e.length}, cues[i]))
	}
	l.markRanges(cues)
	return cues
}

// read takes one of the tags that packagers have made up.
func (c *Cue) read(t tag, a attributes) {
	switch {
	case t.name == "EXT-X-CUE-OUT-CONT", t.name == "EXT-X-CUE-SPAN", a["CUE-OUT"] == "CONT":
		c.InBreak = true
	case t.name == "EXT-X-CUE-IN", a["CUE-IN"] == "YES", a["TYPE"] == "SpliceIn":
		c.ends = true
	case t.name == "EXT-X-CUE-OUT", a["CUE-OUT"] == "YES", a["TYPE"] == "SpliceOut":
		length := decimal(cmp.Or(a["DURATION"], strings.Trim(t.value, `"`))) - decimal(a["ELAPSED"])
		c.begins = min(time.Duration(length*float64(time.Second)), LongestBreak)
		if c.begins <= 0 {
			c.begins = LongestBreak
		}
	}
}

// markRanges marks the entries that are within a date range of SCTE-35. Such a tag stays for as long as any of those.
func (l list) markRanges(cues []Cue) {
	type stretch struct{ from, to time.Time }
	starts, breaks := map[string]rangeStart{}, map[string]stretch{}
	for _, t := range l.ranges {
		id := t.Get("ID")
		event, start := t.resolve(starts[id])
		starts[id] = start
		if length := cmp.Or(t.Seconds("DURATION"), t.Seconds("PLANNED-DURATION"), LongestBreak); t.Get("SCTE35-OUT") != "" {
			breaks[id] = stretch{start.at, cmp.Or(parseDate(t.Get("END-DATE")), start.at.Add(min(length, LongestBreak)))}
		} else if was, known := breaks[id]; known && t.Get("SCTE35-IN") != "" {
			breaks[id] = stretch{was.from, event.at}
		}
	}
	for _, b := range breaks {
		for i, e := range l.entries {
			middle := e.date.Add(e.length / 2)
			cues[i].InBreak = cues[i].InBreak || !middle.Before(b.from) && middle.Before(b.to)
		}
	}
}

// eventStream is one of a period's.
type eventStream struct {
	Scheme string `xml:"schemeIdUri,attr"`
	Scale  int64  `xml:"timescale,attr"`
	Offset int64  `xml:"presentationTimeOffset,attr"`
	Event  []event
}

type event struct {
	At     int64 `xml:"presentationTime,attr"`
	Length int64 `xml:"duration,attr"`
}

// hasBreakAt reports whether an event of SCTE-35 covers a moment of a period.
func (e element) hasBreakAt(at time.Duration) bool {
	return slices.ContainsFunc(e.EventStream, func(s eventStream) bool {
		return strings.Contains(s.Scheme, "scte35") && slices.ContainsFunc(s.Event, func(ev event) bool {
			scale := float64(max(s.Scale, 1))
			since, length := at.Seconds()-float64(ev.At-s.Offset)/scale, float64(ev.Length)/scale
			return since >= 0 && since < length && length <= LongestBreak.Seconds()
		})
	})
}
