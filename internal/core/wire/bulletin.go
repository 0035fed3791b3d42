package wire

import (
	"bytes"
	"crypto/ed25519"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
)

// Bulletin carries one of the broadcaster's signed documents, from a parent or a tracker.
type Bulletin stream.Bulletin

// MaxBulletinFrame is the length of the longest.
const MaxBulletinFrame = 1 + MaxAdditions + 1 + 8 + ed25519.SignatureSize + stream.MaxBulletinLen

// Append implements the encoding.
func (m *Bulletin) Append(b []byte) []byte {
	b = be.AppendUint64(append(b, byte(KindBulletin), byte(m.Topic)), m.Version)
	return append(append(b, m.Signature[:]...), m.Body...)
}

// Decode implements the decoding. The body is a copy.
func (m *Bulletin) Decode(f mesh.Frame) error {
	r := read(f, KindBulletin)
	m.Topic, m.Version = stream.Topic(r.u8()), r.u64()
	for i := range m.Signature {
		m.Signature[i] = r.u8()
	}
	r.require(len(r.rest) <= stream.MaxBulletinLen)
	m.Body, r.rest = bytes.Clone(r.rest), nil
	return r.end()
}
