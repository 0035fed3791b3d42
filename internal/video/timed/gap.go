package timed

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/abema/go-mp4"
)

// These kinds tell of pictures that were not broadcast. They are for the record, so [Events] leaves them out.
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
