package playlist

import (
	"cmp"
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
	firm   bool          // no mark will move the end of its break, or of the one that it follows
	loose  bool          // it is in a date range whose end is only planned
}

// Breaks follows the cues of a listing's files. The zero value is outside any break.
type Breaks struct {
	left  time.Duration
	open  time.Duration // for which the last one may yet run, since its end has not been marked
	since time.Duration // its planned end
}

// Next takes each file once, in order, and reports whether it is in a break.
func (b *Breaks) Next(f File) bool {
	if f.begins > 0 || f.ends {
		b.left, b.open = f.begins, 0
	}
	if f.firm {
		b.open = 0
	} else if f.begins > 0 || f.loose {
		b.open = LongestBreak
	}
	inside := b.left > f.Length/2 || f.InBreak
	b.left, b.open = max(b.left-f.Length, 0), max(b.open-f.Length, 0)
	b.since += f.Length
	if inside {
		b.since = 0
	}
	return inside
}

// Overrun reports whether the last file may be of a break that has run over its plan, and by how much.
func (b *Breaks) Overrun() (time.Duration, bool) { return b.since, b.open > 0 && b.since > 0 }

// hlsCues returns one for each of a list's entries.
func hlsCues(d *document, l list) []Cue {
	cues, i := make([]Cue, len(l.entries)+1), 0
	for _, t := range d.tags {
		if t.name == "" {
			i = min(i+1, len(l.entries))
		} else if strings.Contains(t.name, "CUE") || t.name == "EXT-X-SCTE35" {
			cues[i].read(t, d.attributes(t.value))
		}
	}
	var breaks Breaks
	began := 0 // the list may begin in a break
	for i := range cues {
		if cues[i].ends {
			for j := began; j < i; j++ { // whatever was planned
				cues[j].InBreak = true
			}
			began = len(cues)
		}
		if cues[i].begins > 0 {
			began = i
		}
		if i < len(l.entries) {
			cues[i].InBreak = breaks.Next(fileOf(entry{length: l.entries[i].length}, cues[i]))
		}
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
	type stretch struct {
		from, to time.Time
		firm     bool
	}
	starts, breaks := map[string]rangeStart{}, map[string]stretch{}
	for _, t := range l.ranges {
		id := t.Get("ID")
		event, start := t.resolve(starts[id])
		starts[id] = start
		if length := cmp.Or(t.Seconds("DURATION"), t.Seconds("PLANNED-DURATION"), LongestBreak); t.Get("SCTE35-OUT") != "" {
			end := cmp.Or(parseDate(t.Get("END-DATE")), start.at.Add(min(length, LongestBreak)))
			breaks[id] = stretch{start.at, end, t.Get("END-DATE")+t.Get("DURATION") != ""}
		} else if was, known := breaks[id]; known && t.Get("SCTE35-IN") != "" {
			breaks[id] = stretch{was.from, event.at, true}
		}
	}
	for _, b := range breaks {
		for i, e := range l.entries {
			middle := e.date.Add(e.length / 2)
			if !middle.Before(b.from) && middle.Before(b.to) {
				cues[i].InBreak, cues[i].loose = true, !b.firm
			} else if b.firm && !middle.Before(b.to) && middle.Sub(b.to) < e.length {
				cues[i].firm = true
			}
		}
	}
}
