// Package timed carries a feed's timed data: SCTE-35, ID3, and a playlist's date ranges.
//
// A [Scanner] finds each in the feed, with its time there, and a [Queue] holds it until that picture comes.
// It then travels as an emsg box at the end of the segment's base, so it is signed, kept and replayed with the video.
package timed

import (
	"bytes"
	"encoding/binary"
	"iter"
	"log/slog"
	"math"
	"slices"
	"time"

	"github.com/abema/go-mp4"
)

// Kind is a kind of timed data.
type Kind string

// The kinds, and what each has as its data.
const (
	SCTE35    Kind = "scte35"    // a splice_info_section
	ID3       Kind = "id3"       // an ID3v2 tag
	DateRange Kind = "daterange" // the attributes of an EXT-X-DATERANGE: see [Attributes]
)

// MostBytes bounds a segment's events, with their boxes. Every viewer fetches them, and the usual base is about twelve times as long.
const MostBytes = 4 << 10

// schemes names the kinds in an emsg box. The first of each is the one that is written.
var schemes = map[Kind][]string{
	SCTE35:    {"urn:scte:scte35:2013:bin"},
	ID3:       {"https://aomedia.org/emsg/ID3", "https://developer.apple.com/streaming/emsg-id3"},
	DateRange: {"urn:layermesh:daterange"},
	gap:       {"urn:layermesh:gap"},
	cut:       {"urn:layermesh:cut"},
}

// Event is one piece of timed data.
type Event struct {
	Kind Kind
	At   time.Duration // from its segment's first picture
	Data []byte
}

// Append adds events to a base, as far as there is room. ID3 gives way to the others, which may begin or end a break.
func Append(base []byte, events []Event, log *slog.Logger) []byte {
	limit := len(base) + MostBytes
	for _, id3 := range []bool{false, true} {
		for _, e := range events {
			if (e.Kind == ID3) != id3 {
				continue
			} else if box := e.box(); len(base)+len(box) <= limit || e.Kind.isRecord() {
				base = append(base, box...)
			} else {
				log.Warn("timed data is left out, since a segment has no room for it", "kind", e.Kind, "most_bytes", MostBytes)
			}
		}
	}
	return base
}

// Splice returns what an event says of a break, if anything.
func (e Event) Splice() (s Splice) {
	switch e.Kind {
	case SCTE35:
		s, _ = ParseSplice(e.Data)
	case DateRange:
		s = ParseAttributes(string(e.Data)).splice()
	}
	return s
}

// box returns an emsg box of version 0 (ISO/IEC 23009-1, 5.10.3.3). Its fields repeat what a splice says, for players that do not read SCTE-35.
func (e Event) box() []byte {
	const perSecond, unknown = 10_000, math.MaxUint32
	ticks := func(d time.Duration) uint32 { return uint32(d / (time.Second / perSecond)) }
	splice := e.Splice()
	duration := uint32(unknown)
	if splice.Duration > 0 {
		duration = ticks(splice.Duration)
	}
	b := []byte("sizeemsg\x00\x00\x00\x00" + schemes[e.Kind][0] + "\x00" + string(splice.Way) + "\x00")
	for _, field := range []uint32{perSecond, ticks(e.At), duration, splice.ID} {
		b = binary.BigEndian.AppendUint32(b, field)
	}
	b = append(b, e.Data...)
	binary.BigEndian.PutUint32(b, uint32(len(b)))
	return b
}

// Events returns those of a base, in order of time.
func Events(base []byte) (events []Event) {
	room := MostBytes
	eachBox(base, func(kind Kind, box *mp4.Emsg) {
		if kind.isRecord() {
			return
		}
		room -= len(box.SchemeIdUri) + len(box.MessageData)
		if box.GetVersion() == 0 && room >= 0 {
			events = append(events, Event{kind, delta(box), box.MessageData})
		}
	})
	slices.SortStableFunc(events, func(a, b Event) int { return int(a.At - b.At) })
	return events
}

// delta returns the time of a box of version 0, from its segment's first picture.
func delta(box *mp4.Emsg) time.Duration {
	return time.Duration(box.PresentationTimeDelta) * time.Second / time.Duration(box.Timescale)
}

// eachBox finds the emsg boxes of known kinds.
func eachBox(boxes []byte, found func(Kind, *mp4.Emsg)) {
	for name, body := range Boxes(boxes) {
		if box := new(mp4.Emsg); name == "emsg" {
			_, err := mp4.Unmarshal(bytes.NewReader(body), uint64(len(body)), box, mp4.Context{})
			for kind, names := range schemes {
				if err == nil && box.Timescale > 0 && len(box.MessageData) > 0 && slices.Contains(names, box.SchemeIdUri) {
					found(kind, box)
				}
			}
		}
	}
}

// Boxes yields the type and the body of each of some MP4 boxes, up to any damage.
func Boxes(all []byte) iter.Seq2[string, []byte] {
	const headLen = 8
	return func(yield func(string, []byte) bool) {
		for rest := all; len(rest) >= headLen; {
			size := uint64(binary.BigEndian.Uint32(rest))
			if size < headLen || size > uint64(len(rest)) || !yield(string(rest[4:headLen]), rest[headLen:size]) {
				return
			}
			rest = rest[size:]
		}
	}
}
