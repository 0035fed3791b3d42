package demux

import (
	"layermesh/internal/video/timeline"
	"layermesh/internal/video/ts"
)

// longestPES is more than a packet of sound can be.
const longestPES = 1 << 16

// voice is a sound track of a transport stream on its way to a decoder: the main sound, or a commentary.
type voice struct {
	track    *timeline.Track
	put      func(*Coding, []byte)
	coding   *Coding // of what is gathered
	gathered []byte
	shifter  ts.Shifter
	offset   int64 // see [transport.offset]

	at   int64   // of the last PES packet,
	body []byte  // and what it has had
	rate float64 // in ticks a byte, of the one before
}

// add takes the track's next packet, with any time and data that it completes.
func (v *voice) add(coding *Coding, packet []byte, stamp *ts.Stamp, data []byte) {
	if coding != v.coding {
		v.flush()
		v.coding = coding
	}
	if stamp != nil {
		at := stamp.Shown + v.offset
		v.track.Note(at, v.length(), v.flush)
		if step := at - v.at; step > 0 && step < longestStep/5 && len(v.body) > 0 {
			v.rate = float64(step) / float64(len(v.body))
		}
		v.at, v.body = at, v.body[:0]
	}
	if v.gathered = append(v.gathered, packet...); len(v.body) < longestPES {
		v.body = append(v.body, data...)
	}
}

// length returns that of the last PES packet. Most codecs but AAC keep to one rate.
func (v *voice) length() int64 {
	if length := adtsLength(v.body); length > 0 {
		return length
	}
	return int64(v.rate*float64(len(v.body)) + 0.5)
}

func (v *voice) flush() {
	if len(v.gathered) == 0 {
		return
	}
	put, coding, packets, offset := v.put, v.coding, v.gathered, v.offset
	v.gathered = nil
	v.track.Put(func(shift int64) {
		if moved := v.shifter.Append(nil, packets, shift+offset); len(moved) > 0 {
			put(coding, moved)
		}
	})
}
