package wire

import (
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
)

// Notice carries the origin's signed word of a pause from parent to child.
type Notice stream.Notice

// Append implements the encoding.
func (m *Notice) Append(b []byte) []byte {
	b = appendInstant(appendInstant(append(b, byte(KindNotice)), m.At), m.Until)
	b = be.AppendUint32(be.AppendUint32(b, m.Clock), m.Newest.Seq)
	return append(appendInstant(b, m.Newest.Due), m.Signature[:]...)
}

// Decode implements the decoding.
func (m *Notice) Decode(f mesh.Frame) error {
	r := read(f, KindNotice)
	m.At, m.Until, m.Clock, m.Newest = r.instant(), r.instant(), r.u32(), stream.Mark{Seq: r.u32(), Due: r.instant()}
	for i := range m.Signature {
		m.Signature[i] = r.u8()
	}
	return r.end()
}
