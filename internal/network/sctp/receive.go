package sctp

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
)

const (
	// window bounds the bytes that are kept behind a chunk that is missing.
	window = 1 << 20
	// partCost is the memory that such a chunk takes besides its bytes, with room for its list to grow.
	partCost = 96
	// usualParts is how many a message of several is expected to have: those of a slice of a block.
	usualParts = 4

	// SCTP usually acknowledges every second packet, which on a slow uplink under a fast download takes a third of it.
	// Here an acknowledgement rides with the next data that leaves. Failing that, it waits for ackHold after
	// a second packet, or for loneHold after a first, and stands for at most ackStretch of them.
	ackHold    = 20 * time.Millisecond
	loneHold   = 180 * time.Millisecond
	ackStretch = 10
	// ackLen is that of an acknowledgement with no gaps, and mostGaps bounds those that it lists.
	ackLen   = chunkHeader + ackHeader
	mostGaps = 64
)

// receiver puts messages together, and says what has arrived.
type receiver struct {
	begun   bool
	skipped bool            // the far end has given some message up
	through uint32          // the TSN up to which all have come
	next    [Streams]uint16 // the number of each stream's next message
	partial part            // the message that through is in the middle of, if it has data
	early   []part          // by TSN
	kept    int             // the bytes in those
	whole   []Message       // for the caller

	unacked int // packets
	ackAt   mesh.Time
}

// part is a chunk of data. An early one has none left once its message has been handed over.
type part struct {
	tsn            uint32
	stream, number uint16
	flags          byte
	binary         bool
	data           []byte
}

func (r *receiver) held() int { return r.kept + len(r.early)*partCost + cap(r.partial.data) }

func (r *receiver) take(now mesh.Time, flags byte, value []byte) error {
	if len(value) <= dataHeader || be.Uint16(value[4:]) >= Streams || flags&unordered != 0 {
		return ErrMisuse
	}
	p := part{be.Uint32(value), be.Uint16(value[4:]), be.Uint16(value[6:]), flags, be.Uint32(value[8:]) == binaryMessage, value[dataHeader:]}
	ahead := p.tsn - r.through
	if r.begun = true; ahead != 1 || len(r.early) > 0 || flags&ackAtOnce != 0 {
		r.ackAt = now
	}
	if ahead == 1 {
		r.through++
		return cmp.Or(r.join(&r.partial, p), r.catchUp())
	}
	i, known := slices.BinarySearchFunc(r.early, p.tsn, func(q part, tsn uint32) int { return cmp.Compare(int32(q.tsn-tsn), 0) })
	if !known && ahead > 0 && ahead <= mostChunks && r.kept+len(p.data) <= window {
		p.data = bytes.Clone(p.data)
		r.early, r.kept = slices.Insert(r.early, i, p), r.kept+len(p.data)
	}
	return nil
}

// join adds the next part to a message, and hands that over if it is whole. Text is dropped.
func (r *receiver) join(m *part, p part) error {
	if r.bygone(p) {
		return nil
	}
	first := m.data == nil
	if first != (p.flags&firstPart != 0) || !first && p.stream != m.stream || p.number != r.next[p.stream] || len(m.data)+len(p.data) > MaxMessage {
		return ErrMisuse
	}
	if first {
		m.stream, m.binary = p.stream, p.binary
		if p.flags&lastPart == 0 {
			m.data = make([]byte, 0, usualParts*(len(p.data)+2*ackLen))
		}
	}
	if m.data = append(m.data, p.data...); p.flags&lastPart != 0 {
		if r.next[p.stream]++; m.binary {
			r.whole = append(r.whole, Message{int(p.stream), m.data})
		}
		m.data = nil
	}
	return nil
}

// release joins early parts to a message.
func (r *receiver) release(m *part, parts []part) error {
	for i, p := range parts {
		if p.data != nil {
			if err := r.join(m, p); err != nil {
				return err
			}
			r.kept, parts[i].data = r.kept-len(p.data), nil
		}
	}
	return nil
}

// catchUp takes the early parts that no longer have a gap before them.
func (r *receiver) catchUp() error {
	n := 0
	for ; n < len(r.early) && r.early[n].tsn == r.through+1; n++ {
		r.through++
	}
	err := r.release(&r.partial, r.early[:n])
	if r.early = r.early[n:]; len(r.early) == 0 {
		r.early = nil
	}
	return err
}

// endPacket follows a packet that had data. It hands over the messages that wait only for the other stream's.
func (r *receiver) endPacket(now mesh.Time) error {
	switch r.unacked++; r.unacked {
	case 1:
		r.ackAt = min(r.ackAt, now+loneHold)
	case 2:
		r.ackAt = min(r.ackAt, now+ackHold)
	case ackStretch:
		r.ackAt = now
	}
	from := -1 // where a message begins whose turn it is
	for i, p := range r.early {
		if p.data != nil && p.flags&firstPart != 0 && p.number == r.next[p.stream] {
			from = i
		}
		if from >= 0 && p.flags&lastPart != 0 && p.tsn-r.early[from].tsn == uint32(i-from) {
			if err := r.release(&part{}, r.early[from:i+1]); err != nil {
				return err
			}
			from = -1
		}
	}
	return nil
}

func (r *receiver) appendAck(b []byte) []byte {
	start, gaps := len(b), 0
	b = be.AppendUint32(be.AppendUint32(be.AppendUint32(append(b, chunkAck, 0, 0, 0), r.through), uint32(window-r.kept)), 0)
	for i, p := range r.early {
		ahead := uint16(p.tsn - r.through)
		if i > 0 && p.tsn == r.early[i-1].tsn+1 {
			be.PutUint16(b[len(b)-2:], ahead)
		} else if gaps == mostGaps {
			break
		} else {
			b, gaps = be.AppendUint16(be.AppendUint16(b, ahead), ahead), gaps+1
		}
	}
	be.PutUint16(b[start+2:], uint16(len(b)-start))
	be.PutUint16(b[start+chunkHeader+8:], uint16(gaps))
	r.unacked, r.ackAt = 0, mesh.Never
	return b
}
