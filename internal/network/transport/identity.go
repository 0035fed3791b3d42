package transport

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
)

const (
	proofContext = "layermesh proof\x00"
	proofLen     = 1 + addrLen + ed25519.PublicKeySize + ed25519.SignatureSize
	addrLen      = 8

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
	if len(msg) != 1+proofLen || msg[0] != msgProof || msg[1] != wire.Version {
		return 0
	}
	addr, rest := mesh.Addr(be.Uint64(msg[2:])), msg[2+addrLen:]
	key, signature := ed25519.PublicKey(rest[:ed25519.PublicKeySize]), rest[ed25519.PublicKeySize:]
	entitled := addr == addrOf(key) || key.Equal(s.Key) && !IsAnonymous(addr) && !addr.IsTracker()
	if !entitled || !ed25519.Verify(key, claim(s, addr, binding), signature) {
		return 0
	}
	return addr
}

func claim(s stream.Identity, addr mesh.Addr, binding []byte) []byte {
	return append(be.AppendUint64(be.AppendUint64([]byte(proofContext), s.Tag()), uint64(addr)), binding...)
}
