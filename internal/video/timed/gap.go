package timed

import (
	"encoding/binary"
	"time"

	"github.com/abema/go-mp4"
)

// gap is the kind that tells of pictures which the source lost. It is for the record, so [Events] leaves it out.
const gap Kind = "gap"

// Gap is a time for which an encoder repeated the last picture, since its source had given no other.
type Gap struct {
	End    time.Duration // from its segment's first picture
	Length time.Duration // which may reach back into the segment before
}

// GapEvent returns the event for the frame that follows a gap, or a part of one.
func GapEvent(length time.Duration) Event {
	return Event{Kind: gap, Data: binary.BigEndian.AppendUint32(nil, uint32(length.Milliseconds()))}
}

// Gaps returns those that a base tells of.
func Gaps(base []byte) (gaps []Gap) {
	eachBox(base, func(kind Kind, box *mp4.Emsg) {
		if kind == gap && len(box.MessageData) == 4 {
			gaps = append(gaps, Gap{End: delta(box), Length: time.Duration(binary.BigEndian.Uint32(box.MessageData)) * time.Millisecond})
		}
	})
	return gaps
}
