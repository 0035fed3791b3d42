package playlist

import (
	"cmp"
	"encoding/base64"
	"slices"
	"strings"
	"time"

	"layermesh/internal/video/timed"
)

// breakStarts are SCTE-35's types of segmentation that begin a break, an advert or a place for one. The next number ends each.
var breakStarts = []int{0x22, 0x30, 0x32, 0x34, 0x36, 0x44, 0x46}

// eventStream is one of a period's.
type eventStream struct {
	Scheme string `xml:"schemeIdUri,attr"`
	Scale  int64  `xml:"timescale,attr"`
	Offset int64  `xml:"presentationTimeOffset,attr"`
	Event  []event
}

// event has a message of SCTE-35, in XML or in base 64.
type event struct {
	At     int64 `xml:"presentationTime,attr"`
	Length int64 `xml:"duration,attr"`

	Section spliceSection `xml:"SpliceInfoSection"`
	Signal  struct {
		Section spliceSection `xml:"SpliceInfoSection"`
		Binary  string
	}
	Data string `xml:"messageData,attr"`
	Text string `xml:",chardata"`
}

type spliceSection struct {
	SpliceInsert struct {
		Out           string `xml:"outOfNetworkIndicator,attr"`
		BreakDuration struct {
			Ticks string `xml:"duration,attr"`
		}
	}
	SegmentationDescriptor []struct {
		Type  string `xml:"segmentationTypeId,attr"`
		Ticks string `xml:"segmentationDuration,attr"`
	}
}

// splice returns the way and the planned length that the message gives, if any.
func (e event) splice() timed.Splice {
	coded := cmp.Or(e.Signal.Binary, e.Data, e.Text)
	if section, err := base64.StdEncoding.DecodeString(strings.TrimSpace(coded)); err == nil && len(section) > 0 {
		if s, err := timed.ParseSplice(section); err == nil {
			return s
		}
	}
	return cmp.Or(e.Section.splice(), e.Signal.Section.splice())
}

func (s spliceSection) splice() (found timed.Splice) {
	out := func(ticks string) timed.Splice {
		return timed.Splice{Way: timed.Out, Duration: span(decimal(ticks) / timed.Second).duration()}
	}
	switch s.SpliceInsert.Out {
	case "true", "1":
		return out(s.SpliceInsert.BreakDuration.Ticks)
	case "false", "0":
		return timed.Splice{Way: timed.In}
	}
	for _, d := range s.SegmentationDescriptor {
		if kind := int(decimal(d.Type)); slices.Contains(breakStarts, kind) {
			return out(d.Ticks)
		} else if slices.Contains(breakStarts, kind-1) {
			found.Way = timed.In
		}
	}
	return found
}

// mark is an event of SCTE-35, on its manifest's timeline.
type mark struct {
	at, length time.Duration
	way        timed.Way
}

// marks are a manifest's. One may cover several adverts' periods.
type marks []mark

// marks returns them, given when each period starts. A break with no planned length lasts until the next splice in.
func (e element) marks(starts []span) (all marks) {
	for i, period := range e.Period {
		for _, s := range period.EventStream {
			if !strings.Contains(s.Scheme, "scte35") {
				continue
			}
			for _, ev := range s.Event {
				scale, splice := span(max(s.Scale, 1)), ev.splice()
				at, length := starts[i]+span(ev.At-s.Offset)/scale, span(ev.Length)/scale
				all = append(all, mark{at.duration(), cmp.Or(length.duration(), splice.Duration), splice.Way})
			}
		}
	}
	slices.SortStableFunc(all, func(a, b mark) int { return cmp.Compare(a.at, b.at) })
	var next *mark // splice in
	for i, m := range slices.Backward(all) {
		if m.way == timed.In {
			next = &all[i]
		} else if m.way == timed.Out && m.length == 0 {
			all[i].length = m.until(next)
		}
	}
	return all
}

// until returns the length of a break that ends with a mark, if there is one.
func (m mark) until(end *mark) time.Duration {
	if end == nil || end.at == m.at {
		return LongestBreak
	}
	return min(end.at-m.at, LongestBreak)
}

// left returns for how long after a moment a break goes on.
func (all marks) left(at time.Duration) (left time.Duration) {
	for _, m := range all {
		if m.at <= at && m.length <= LongestBreak {
			left = max(left, m.at+m.length-at)
		}
	}
	return left
}

// cue returns that of a file, given when it begins.
func (all marks) cue(at, length time.Duration) Cue {
	middle := at + length/2
	if left := all.left(middle); left > 0 { // its period may go before it is over
		return Cue{InBreak: true, begins: left + length/2, firm: true}
	}
	var last mark
	for _, m := range all {
		if m.at <= middle {
			last = m
		}
	}
	return Cue{ends: last.way == timed.In && last.length == 0}
}
