package wire

// The messages that only the origin's children send.

import (
	"crypto/ed25519"

	"layermesh/internal/core/mesh"
)

// Needs tells the origin what a child wants of it. Each takes the place of the last.
type Needs struct {
	// Standing is a standing request for each new manifest, and for so many bytes a second of the blocks that the origin offers it first.
	Standing float64
	// Holdings are the blocks that it cannot get elsewhere, or not in time, in increasing order of Seq.
	Holdings []Holding
}

// Append implements the encoding.
func (m *Needs) Append(b []byte) []byte {
	return appendHoldings(appendRate(append(b, byte(KindNeeds)), m.Standing), m.Holdings)
}

// Decode implements the decoding.
func (m *Needs) Decode(f mesh.Frame) error {
	r := read(f, KindNeeds)
	m.Standing, m.Holdings = r.rate(), r.holdings(m.Holdings)
	return r.end()
}

// Credential is a relay's word that an address in the mesh is its own. The transport proves who
// has an address, so a copy is of no use to anyone else. Relays that share a key keep separate addresses.
type Credential struct {
	Key       [ed25519.PublicKeySize]byte
	Signature [ed25519.SignatureSize]byte
}

// NewCredential signs an address, for the stream with the given tag. With no key it returns nil.
func NewCredential(key ed25519.PrivateKey, tag uint64, addr mesh.Addr) *Credential {
	if key == nil {
		return nil
	}
	m := new(Credential)
	copy(m.Key[:], key.Public().(ed25519.PublicKey))
	copy(m.Signature[:], ed25519.Sign(key, credentialText(tag, addr)))
	return m
}

// Proves reports whether the key signed that address for that stream.
func (m *Credential) Proves(tag uint64, addr mesh.Addr) bool {
	return ed25519.Verify(m.Key[:], credentialText(tag, addr), m.Signature[:])
}

func credentialText(tag uint64, addr mesh.Addr) []byte {
	return be.AppendUint64(be.AppendUint64([]byte("layermesh credential\x00"), tag), uint64(addr))
}

// Append implements the encoding.
func (m *Credential) Append(b []byte) []byte {
	return append(append(append(b, byte(KindCredential)), m.Key[:]...), m.Signature[:]...)
}

// Decode implements the decoding.
func (m *Credential) Decode(f mesh.Frame) error {
	r := read(f, KindCredential)
	if r.require(len(r.rest) == len(m.Key)+len(m.Signature)); r.more() {
		copy(m.Key[:], r.take(len(m.Key)))
		copy(m.Signature[:], r.take(len(m.Signature)))
	}
	return r.end()
}

// Vacancy tells the other members of a group that this one would take another child.
type Vacancy struct {
	Share float64 // of its upload that each child would then have, in bytes a second; 0 if no viewer has reached it
}

// Append implements the encoding.
func (m *Vacancy) Append(b []byte) []byte { return appendRate(append(b, byte(KindVacancy)), m.Share) }

// Decode implements the decoding.
func (m *Vacancy) Decode(f mesh.Frame) error {
	r := read(f, KindVacancy)
	m.Share = r.rate()
	return r.end()
}
