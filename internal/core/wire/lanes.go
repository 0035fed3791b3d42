package wire

// A lane is a standing request for one stripe of the base, which the parent has granted out of its upload.

import (
	"encoding/binary"

	"layermesh/internal/core/stream"
)

// ByStripe is a number for each stripe. Only those that are not 0 take room in a message.
type ByStripe [stream.MaxStripes]uint8

// Stripes returns those.
func (m *ByStripe) Stripes() (stripes stream.Stripes) {
	for k, n := range m {
		if n != 0 {
			stripes |= stream.Stripe(k)
		}
	}
	return stripes
}

func (m *ByStripe) append(b []byte) []byte {
	stripes := m.Stripes()
	b = be.AppendUint16(b, uint16(stripes))
	for k := range stripes.All() {
		b = append(b, m[k])
	}
	return b
}

func (r *reader) byStripe() (m ByStripe) {
	for k := range stream.Stripes(r.u16()).All() {
		m[k] = r.u8()
	}
	return m
}

// Lanes is all the lanes that a child wants of a parent. It rides in a [Request].
type Lanes struct {
	Turn    uint8 // counts the changes, so that the child can tell which one a Grant answers
	Stripes stream.Stripes
	From    uint32   // the first segment for which the change holds
	Reach   ByStripe // how many viewers have each stripe by way of the child, or could
}

func (m *Lanes) append(b []byte) []byte {
	b = be.AppendUint16(append(b, m.Turn), uint16(m.Stripes))
	return m.Reach.append(binary.AppendUvarint(b, uint64(m.From)))
}

func (r *reader) lanes() Lanes {
	return Lanes{Turn: r.u8(), Stripes: stream.Stripes(r.u16()), From: r.seq(), Reach: r.byStripe()}
}

// AgeParts is how many parts of the delay the ages in a [Grant] are counted in.
const AgeParts = 200

// Grant is a parent's account of a child's lanes, and of what more it could have. It rides in an [Advert], with the report.
type Grant struct {
	Turn    uint8          // of the latest Lanes
	Stripes stream.Stripes // that it has granted
	Room    uint8          // how many more it would
	Load    float64        // the part of its upload that it has granted to all its children
	Ages    ByStripe       // how old the blocks of each stripe on offer are when they have left for this child
}

func (m *Grant) append(b []byte) []byte {
	b = be.AppendUint16(append(b, m.Turn), uint16(m.Stripes))
	return m.Ages.append(append(b, m.Room, fractionByte(m.Load)))
}

func (r *reader) grant() Grant {
	return Grant{Turn: r.u8(), Stripes: stream.Stripes(r.u16()), Room: r.u8(), Load: r.fraction(), Ages: r.byStripe()}
}
