package playlist

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net/url"
	"regexp"
	"strings"
	"time"
)

// addressing is a SegmentBase, a SegmentTemplate or a SegmentList.
type addressing struct {
	Scale  int64  `xml:"timescale,attr"`
	Length int64  `xml:"duration,attr"`
	Offset int64  `xml:"presentationTimeOffset,attr"`
	First  *int64 `xml:"startNumber,attr"`
	Media  string `xml:"media,attr"`
	Header string `xml:"initialization,attr"`
	// Complete is "false" if a segment may be fetched while it is being made.
	Complete string `xml:"availabilityTimeComplete,attr"`

	Initialization struct {
		Address string `xml:"sourceURL,attr"`
		Range   string `xml:"range,attr"`
	}
	SegmentURL []struct {
		Address string `xml:"media,attr"`
		Range   string `xml:"mediaRange,attr"`
	}
	Timeline []series `xml:"SegmentTimeline>S"`
}

// series is segments of one length.
type series struct {
	At      *int64 `xml:"t,attr"`
	Length  int64  `xml:"d,attr"`
	Repeats int64  `xml:"r,attr"` // if negative, for as long as there is time
}

// dashTrack is a representation, with all that it inherits.
type dashTrack struct {
	addressing
	base      *url.URL
	id        string
	bandwidth int64
}

// longestFilm is in segments, and is 18 hours of the shortest usual ones.
const longestFilm = 1 << 16

// A film is played for up to lastSpare beyond its stated length, which its packager may have rounded down.
const lastSpare = 250 * time.Millisecond

// window is the part of a period for which there are segments by now. Unless it is closed, the last is still being made.
type window struct {
	from, to span
	closed   bool
	most     int // of its segments that are listed
}

var errOneFile = errors.New("its manifest has neither a list nor a template of segments")

func newTrack(base *url.URL, levels ...element) (t dashTrack, err error) {
	t.base, t.Scale, t.First = base, 1, new(int64(1))
	for _, e := range levels {
		if t.id, t.bandwidth = e.ID, e.Bandwidth; e.ContentProtection != nil {
			return t, errors.New("its segments are protected; ask for a feed without DRM")
		} else if len(e.BaseURL) > 0 {
			t.base = t.beside(e.BaseURL[0])
		}
		for _, a := range []addressing{e.SegmentBase, e.SegmentList, e.SegmentTemplate} {
			t.Scale, t.Length, t.Offset, t.First = cmp.Or(a.Scale, t.Scale), cmp.Or(a.Length, t.Length), cmp.Or(a.Offset, t.Offset), cmp.Or(a.First, t.First)
			t.Media, t.Header, t.Initialization = cmp.Or(a.Media, t.Media), cmp.Or(a.Header, a.Initialization.Address, t.Header), cmp.Or(a.Initialization, t.Initialization)
			if t.SegmentURL = append(t.SegmentURL, a.SegmentURL...); a.Timeline != nil {
				t.Timeline = a.Timeline
			}
		}
	}
	if t.Media == "" && t.SegmentURL == nil {
		err = errOneFile
	}
	return t, err
}

// beside returns the base itself for a name that cannot be used.
func (t dashTrack) beside(name string) *url.URL {
	return cmp.Or(locate(t.base, strings.TrimSpace(name)), t.base)
}

// isForeseen reports whether only the clock says which segments there are.
func (t dashTrack) isForeseen() bool {
	return t.SegmentURL == nil && (t.Timeline == nil || t.Timeline[len(t.Timeline)-1].Repeats < 0)
}

var placeholder = regexp.MustCompile(`\$(\w*)(%0\d{1,2}d)?\$`)

func (t dashTrack) piece(template, bytes string, number, at int64) sealed {
	p := piece{address: t.beside(placeholder.ReplaceAllStringFunc(template, func(word string) string {
		parts := placeholder.FindStringSubmatch(word)
		if n, isNumber := map[string]int64{"Number": number, "Time": at, "Bandwidth": t.bandwidth}[parts[1]]; isNumber {
			return fmt.Sprintf(cmp.Or(parts[2], "%d"), n)
		}
		return map[string]string{"RepresentationID": t.id, "": "$"}[parts[1]]
	})).String()}
	var first, last int64
	if _, err := fmt.Sscanf(bytes, "%d-%d", &first, &last); err == nil && first >= 0 && last >= first && last-first < mostLen {
		p.start, p.length = first, last-first+1
	}
	return sealed{piece: p}
}

// entries returns the latest, with their times from the start of the period.
func (t dashTrack) entries(w window) (entries []entry) {
	timeline := t.Timeline
	if timeline == nil {
		timeline = []series{{Length: t.Length, Repeats: int64(len(t.SegmentURL)) - 1, At: new(t.Offset)}}
		if t.SegmentURL != nil { // which slides
			*timeline[0].At += max(*t.First-1, 0) * t.Length
		}
	}
	var header sealed
	if t.Header != "" || t.Initialization.Range != "" {
		header = t.piece(t.Header, t.Initialization.Range, 0, 0)
	}
	seconds := func(ticks int64) span { return span(ticks) / span(t.Scale) }
	type slot struct{ index, at, length int64 }
	var slots []slot
	var index, at int64
	for i, s := range timeline {
		at = *cmp.Or(s.At, &at)
		skip, count, length := int64(0), s.Repeats+1, seconds(max(s.Length, 1))
		if s.Repeats < 0 && i+1 < len(timeline) && timeline[i+1].At != nil {
			count = int64(math.Ceil(float64(seconds(*timeline[i+1].At-at) / length)))
		} else if made := float64((w.to - seconds(at-t.Offset)) / length); s.Repeats < 0 {
			if skip, count = int64((w.from-seconds(at-t.Offset))/length), int64(made); w.closed {
				count = int64(math.Ceil(made - 1e-6))
			}
		}
		for n := max(skip, max(count, 0)-int64(w.most), 0); n < count; n++ {
			slots = append(slots[max(len(slots)-w.most, 0):], slot{index + n, at + n*s.Length, s.Length})
		}
		index, at = index+max(count, 0), at+max(count, 0)*s.Length
	}
	for _, s := range slots {
		name, bytes := t.Media, ""
		if s.index >= 0 && s.index < int64(len(t.SegmentURL)) {
			name, bytes = t.SegmentURL[s.index].Address, t.SegmentURL[s.index].Range
		} else if t.SegmentURL != nil {
			break
		}
		entries = append(entries, entry{data: t.piece(name, bytes, *t.First+s.index, s.at), header: header, length: seconds(s.length).duration(), at: seconds(s.at - t.Offset).duration()})
	}
	return entries
}

// offset returns the time in its media at which its period begins.
func (t dashTrack) offset() time.Duration {
	scale := max(t.Scale, 1)
	return time.Duration(t.Offset/scale)*time.Second + (span(t.Offset%scale) / span(scale)).duration()
}

// asOneSegment is for a file of subtitles that covers its period.
func (t *dashTrack) asOneSegment(length span) {
	t.Timeline = []series{{At: new(t.Offset), Length: int64(math.Ceil(float64(length) * float64(t.Scale)))}}
}

// place puts a period's entries on the presentation's clock, and leaves out any that lie outside it.
// If that would be all, its manifest has left out their offset, and they are taken as they are.
func (t dashTrack) place(entries []entry, start, end span, isLast bool) (within []entry) {
	for _, e := range entries {
		p := Placement{Placed: true, At: start.duration() + e.at, Offset: start.duration() - t.offset(), Skip: max(-e.at, 0)}
		if over := span((p.At + e.length).Seconds()) - end; over > 0 {
			p.Excess = over.duration()
		}
		isWithin := max(p.Skip, p.Excess) < e.length-time.Millisecond || e.length == 0
		if isLast && p.Excess < lastSpare {
			p.Excess = 0
		}
		if e.placement = p; isWithin {
			within = append(within, e)
		}
	}
	if len(within) == 0 {
		return entries
	}
	return within
}
