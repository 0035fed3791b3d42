package passthrough

import (
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"

	"layermesh/internal/video/ts"
)

// elementary is one track of a transport stream, as a run of bytes. Where its packets and segments were cut has no meaning.
type elementary struct {
	pes     ts.PES
	data    []byte // from the start of the first picture, or frame of sound, that is not yet done with
	marks   []mark
	count   byte // of the last packet
	counted bool
}

// mark is a place in the data at which a PES packet with times began or, if it has none, at which something was lost.
type mark struct {
	at    int
	stamp *ts.Stamp
}

// begin is called before each segment. Many packagers count the packets of each afresh.
func (e *elementary) begin(broken bool) {
	if e.counted = false; broken {
		*e = elementary{}
	}
}

func (e *elementary) add(packets []byte) {
	for b := range slices.Chunk(packets, ts.PacketLen) {
		p := ts.Parse(b)
		if len(p.Payload) == 0 {
			continue
		} else if e.counted && !p.Afresh && p.Count != (e.count+1)&0xf {
			e.marks = append(e.marks, mark{at: len(e.data)})
		}
		stamp, data := e.pes.Add(p)
		if stamp != nil {
			e.marks = append(e.marks, mark{len(e.data), stamp})
		}
		e.data, e.count, e.counted = append(e.data, data...), p.Count, true
	}
}

// stamp returns the last that is no later than a place, if it has not been taken, and forgets the marks up to there.
func (e *elementary) stamp(at int) (stamp *ts.Stamp) {
	for ; len(e.marks) > 0 && e.marks[0].at <= at; e.marks = e.marks[1:] {
		stamp = e.marks[0].stamp
	}
	return stamp
}

// lacks reports whether something was lost between the last stamp and a place.
func (e *elementary) lacks(until int) bool {
	i := slices.IndexFunc(e.marks, func(m mark) bool { return m.stamp == nil || m.at > until })
	return i >= 0 && e.marks[i].at <= until
}

func (e *elementary) forget(n int) {
	for len(e.marks) > 1 && e.marks[1].at <= n {
		e.marks = e.marks[1:]
	}
	for i := range e.marks {
		e.marks[i].at -= n
	}
	e.data = e.data[n:]
}

// adtsTrack is AAC in ADTS (ISO/IEC 13818-7, 6.2). mediacommon reads only a run of whole frames, with no checksums.
type adtsTrack struct {
	elementary
	timed  bool
	from   int64 // the last stamp
	frames int   // since then
}

var adtsRates = [16]int{96000, 88200, 64000, 48000, 44100, 32000, 24000, 22050, 16000, 12000, 11025, 8000, 7350}

// read takes all the frames that are whole.
func (t *adtsTrack) read(p *piece) {
	const headLen, sumLen = 7, 2
	at, lost := 0, false
	for h := t.data; len(h) >= headLen; h = t.data[at:] {
		s := sound{mpeg4audio.ObjectType(h[2]>>6 + 1), adtsRates[h[2]>>2&0xf], h[2]&1<<2 | h[3]>>6}
		head, size := headLen+sumLen*int(^h[1]&1), int(h[3]&3)<<11|int(h[4])<<3|int(h[5]>>5)
		isFrame := h[0] == 0xff && h[1]&0xf6 == 0xf0 && s.rate > 0 && size > head && h[6]&3 == 0
		if !isFrame {
			at, lost, t.timed = at+1, lost || t.timed, false
			continue
		} else if size > len(h) {
			break
		}
		if stamp := t.stamp(at); stamp != nil {
			t.from, t.frames, t.timed = stamp.Shown, 0, true
		}
		if t.lacks(at + size - 1) {
			at, lost, t.timed = at+1, true, false
			continue
		} else if t.timed {
			p.packets = append(p.packets, packet{at: t.from + s.packets(t.frames), data: h[head:size:size], sound: s})
		}
		at, t.frames = at+size, t.frames+1
	}
	if t.forget(at); lost {
		p.damaged++
	}
}
