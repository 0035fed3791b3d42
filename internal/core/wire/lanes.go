package wire

// A lane is a standing request for one stripe of the base, which the parent has granted out of its upload.

import (
	"bytes"
	"encoding/binary"

	"layermesh/internal/core/stream"
)

// Lanes is all the lanes that a child wants of a parent. It rides in a [Request].
type Lanes struct {
	Turn    uint8 // counts these messages, so that the child can tell which one a Grant answers
	Placed  bool  // the child has a place, so it may take lanes from those that have none
	Whole   bool  // all its base is on lanes and on time, so it is in no hurry for adverts
	Stripes stream.Stripes
	From    uint32                   // the first segment for which the change holds
	Feeds   [stream.MaxStripes]uint8 // how many children it feeds with each stripe
}

func (m *Lanes) append(b []byte) []byte {
	b = be.AppendUint16(append(b, m.Turn, flagByte(m.Placed), flagByte(m.Whole)), uint16(m.Stripes))
	b = binary.AppendUvarint(b, uint64(m.From))
	return appendEach(b, m.Feeds)
}

func (r *reader) lanes() Lanes {
	m := Lanes{Turn: r.u8(), Placed: r.flag(), Whole: r.flag(), Stripes: stream.Stripes(r.u16()), From: r.seq()}
	m.Feeds = r.each()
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
	b = be.AppendUint16(append(b, m.Turn), uint16(m.Stripes))
	return appendEach(append(b, m.Room, fractionByte(m.Load)), m.Ages)
}

func (r *reader) grant() Grant {
	return Grant{Turn: r.u8(), Stripes: stream.Stripes(r.u16()), Room: r.u8(), Load: r.fraction(), Ages: r.each()}
}

// appendEach adds a byte for each stripe, up to the last that is not 0.
func appendEach(b []byte, each [stream.MaxStripes]uint8) []byte {
	used := bytes.TrimRight(each[:], "\x00")
	return append(append(b, byte(len(used))), used...)
}

func (r *reader) each() (each [stream.MaxStripes]uint8) {
	copy(each[:], r.take(r.upto(stream.MaxStripes)))
	return each
}
