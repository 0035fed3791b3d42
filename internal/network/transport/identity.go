package transport

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
)

const (
	proofContext = "layermesh proof\x00"
	offerContext = "layermesh offer\x00"
	proofLen     = 1 + addrLen + ed25519.PublicKeySize + ed25519.SignatureSize
	addrLen      = 8
	// A seal is an offer's serial number, a key, and its signature.
	sealLen   = serialLen + ed25519.PublicKeySize + ed25519.SignatureSize
	serialLen = 4

	// anonymousBit keeps the addresses that anyone can make apart from those that
	// the broadcaster gives out.
	anonymousBit mesh.Addr = 1 << 63
)

var be = binary.BigEndian

// Identity is an address and the key that proves the right to it.
type Identity struct {
	addr mesh.Addr
	key  ed25519.PrivateKey
}

// Anonymous makes a viewer's identity: a new key, and the address it hashes to.
func Anonymous() Identity {
	public, key, _ := ed25519.GenerateKey(nil) // the system's randomness cannot fail
	return Identity{addrOf(public), key}
}

// Vouched returns an identity on the word of the broadcaster, who may give out
// any address that is not anonymous. It is how the origin proves itself.
func Vouched(broadcaster ed25519.PrivateKey, addr mesh.Addr) Identity {
	return Identity{addr, broadcaster}
}

// IsAnonymous reports whether a is the kind of address that [Anonymous] makes.
func IsAnonymous(a mesh.Addr) bool { return a&anonymousBit != 0 }

func addrOf(key ed25519.PublicKey) mesh.Addr {
	sum := sha256.Sum256(key)
	return mesh.Addr(be.Uint64(sum[:])) | anonymousBit
}

// prove returns the message that claims the address on one pipe. The binding
// names that pipe, so that the proof is worthless on any other.
func (id Identity) prove(s stream.Identity, binding []byte) []byte {
	msg := be.AppendUint64([]byte{msgProof, wire.Version}, uint64(id.addr))
	msg = append(msg, id.key.Public().(ed25519.PublicKey)...)
	return append(msg, ed25519.Sign(id.key, claim(s, id.addr, binding))...)
}

// verify returns the address that a message proves, or 0 if it proves none.
func verify(s stream.Identity, binding, msg []byte) mesh.Addr {
	if len(msg) != 1+proofLen || msg[0] != msgProof || msg[1] < wire.Least {
		return 0
	}
	if addr := mesh.Addr(be.Uint64(msg[2:])); isSigned(s, addr, claim(s, addr, binding), msg[2+addrLen:]) {
		return addr
	}
	return 0
}

// isSigned reports whether a seal is on a text, and by a key that has the right to an address.
func isSigned(s stream.Identity, addr mesh.Addr, text, seal []byte) bool {
	key, signature := ed25519.PublicKey(seal[:ed25519.PublicKeySize]), seal[ed25519.PublicKeySize:]
	entitled := addr == addrOf(key) || key.Equal(s.Key) && !IsAnonymous(addr) && !addr.IsTracker()
	return entitled && ed25519.Verify(key, text, signature)
}

func claim(s stream.Identity, addr mesh.Addr, binding []byte) []byte {
	return append(be.AppendUint64(be.AppendUint64([]byte(proofContext), s.Tag()), uint64(addr)), binding...)
}

// seal returns what shows an offer to be this identity's, and meant for an address. Serial numbers count its dials from 1.
func (id Identity) seal(s stream.Identity, to mesh.Addr, serial uint32, offer signal) []byte {
	return slices.Concat(be.AppendUint32(nil, serial), id.key.Public().(ed25519.PublicKey), ed25519.Sign(id.key, offerClaim(s, id.addr, to, serial, offer)))
}

// serialOf returns an offer's serial number, or 0 if it was not sealed by the address that it is said to be from.
func serialOf(s stream.Identity, from, to mesh.Addr, offer signal) uint32 {
	if len(offer.seal) == sealLen {
		if serial := be.Uint32(offer.seal); isSigned(s, from, offerClaim(s, from, to, serial, offer), offer.seal[serialLen:]) {
			return serial
		}
	}
	return 0
}

// offerClaim leaves out the candidates, which a relay may thin.
func offerClaim(s stream.Identity, from, to mesh.Addr, serial uint32, offer signal) []byte {
	b := be.AppendUint64(be.AppendUint64(be.AppendUint64([]byte(offerContext), s.Tag()), uint64(from)), uint64(to))
	b = be.AppendUint32(be.AppendUint32(b, serial), offer.session)
	return appendText(appendText(append(b, offer.Fingerprint[:]...), offer.Ufrag), offer.Password)
}
