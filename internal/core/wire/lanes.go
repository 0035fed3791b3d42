package wire

// A lane is a standing request for one stripe of the base, which the parent has granted out of its upload.

import (
	"encoding/binary"

	"layermesh/internal/core/stream"
)

// Lanes is all the lanes that a child wants of a parent. It rides in a [Request].
type Lanes struct {
	Turn    uint8 // counts these messages, so that the child can tell which one a Grant answers
	Placed  bool  // the child has a place, so it may take lanes from those that have none
	Stripes stream.Stripes
	From    uint32                   // the first segment for which the change holds
	Feeds   [stream.MaxStripes]uint8 // how many children it feeds with each of them
}

func (m *Lanes) append(b []byte) []byte {
	b = be.AppendUint16(append(b, m.Turn, flagByte(m.Placed)), uint16(m.Stripes))
	b = binary.AppendUvarint(b, uint64(m.From))
	for k := range m.Stripes.All() {
		b = append(b, m.Feeds[k])
	}
	return b
}

func (r *reader) lanes() Lanes {
	m := Lanes{Turn: r.u8(), Placed: r.flag(), Stripes: stream.Stripes(r.u16()), From: r.seq()}
	for k := range m.Stripes.All() {
		m.Feeds[k] = r.u8()
	}
	return m
}

// The ages in a [Grant] are in parts of the delay.
const (
	AgeParts = 200
	NoAge    = 0 // the stripe is not on offer
)

// Grant is a parent's account of a child's lanes, and of what more it could have. It rides in a [Report].
type Grant struct {
	Turn    uint8          // of the latest Lanes
	Stripes stream.Stripes // that it has granted
	Room    uint8          // how many more it would grant
	Load    float64        // the part of its upload that it has granted to all children
	// Ages is how old each stripe's blocks would be when they left for one more child.
	Ages [stream.MaxStripes]uint8
}

func (m *Grant) append(b []byte) []byte {
	ages := m.Ages[:]
	for len(ages) > 0 && ages[len(ages)-1] == NoAge {
		ages = ages[:len(ages)-1]
	}
	b = be.AppendUint16(append(b, m.Turn), uint16(m.Stripes))
	return append(append(b, m.Room, fractionByte(m.Load), byte(len(ages))), ages...)
}

func (r *reader) grant() Grant {
	m := Grant{Turn: r.u8(), Stripes: stream.Stripes(r.u16()), Room: r.u8(), Load: r.fraction()}
	copy(m.Ages[:], r.take(r.upto(stream.MaxStripes)))
	return m
}
