package timed

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/abema/go-mp4"
)

// These kinds tell which pictures were not broadcast. They are for the record, so [Events] leaves them out.
const gap, cut Kind = "gap", "cut"

// LeastCut is the shortest that is told of. It is more than a frame, by which two cuts of one source may differ.
const LeastCut = 50 * time.Millisecond

// Gap is a stretch of the source that was not broadcast.
type Gap struct {
	End    time.Duration // from its segment's first picture
	Length time.Duration // which may reach back into the segment before
	Cut    bool          // it takes no time in the broadcast; or else the last picture was repeated for as long
}

// GapEvent returns the event for the frame that follows some repeats of a picture, or a part of those.
func GapEvent(length time.Duration) Event { return lengthEvent(gap, length) }

// CutEvent returns the event for a frame before which so much of the source was left out.
func CutEvent(length time.Duration) Event { return lengthEvent(cut, length) }

func lengthEvent(kind Kind, length time.Duration) Event {
	return Event{Kind: kind, Data: binary.BigEndian.AppendUint32(nil, uint32(min(length.Milliseconds(), math.MaxUint32)))}
}

// Gaps returns those that a base tells of.
func Gaps(base []byte) (gaps []Gap) {
	eachBox(base, func(kind Kind, box *mp4.Emsg) {
		if kind.isRecord() && len(box.MessageData) == 4 {
			length := time.Duration(binary.BigEndian.Uint32(box.MessageData)) * time.Millisecond
			gaps = append(gaps, Gap{End: delta(box), Length: length, Cut: kind == cut})
		}
	})
	return gaps
}

func (k Kind) isRecord() bool { return k == gap || k == cut }

const (
	// A feed is steady after steadyPictures have come on time.
	steadyPictures = 8
	// One that is unsteady for longestSlip pictures has changed its rate, as from fields to frames.
	longestSlip = 25
)

// Slips tells the loss of a picture or two from a fall in a feed's rate, by whether it is soon steady again. Its zero value is ready.
type Slips struct {
	steady, unsteady int // pictures in a row
	missing          time.Duration
}

// IsSlip reports whether a step between two pictures, in frames, is more than jitter.
func IsSlip(frames float64) bool { return frames >= 1.6 }

// Next takes how much is missing before a picture, and whether that is known to have been lost. It returns what is now to be told of.
func (s *Slips) Next(missing time.Duration, sure bool) (lost time.Duration) {
	if s.steady++; sure {
		lost = missing
	} else if missing > 0 {
		s.steady, s.unsteady, s.missing = 0, s.unsteady+min(s.steady, steadyPictures), s.missing+missing
	}
	if s.steady == steadyPictures {
		if s.unsteady <= steadyPictures+longestSlip {
			lost += s.missing
		}
		s.unsteady, s.missing = 0, 0
	}
	return lost
}
