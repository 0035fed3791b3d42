package stream

import (
	"crypto/ed25519"
	"encoding/binary"
	"time"

	"layermesh/internal/core/mesh"
)

const noticeContext = "layermesh notice\x00"

// Notice is the broadcaster's word that, at a time, its feed had paused. It says nothing
// of any later time, so a replay misleads nobody.
type Notice struct {
	At        mesh.Time // on the origin's clock, in whole milliseconds
	Newest    Mark      // that the origin has announced since it started
	Signature [ed25519.SignatureSize]byte
}

// SignNotice returns a notice for the broadcast with the given key and name.
func SignNotice(key ed25519.PrivateKey, name string, at mesh.Time, newest Mark) Notice {
	n := Notice{At: at.Truncate(time.Millisecond), Newest: newest}
	copy(n.Signature[:], ed25519.Sign(key, n.signed(Identity{key.Public().(ed25519.PublicKey), name})))
	return n
}

// Issued reports whether a notice is the broadcaster's own, and of this broadcast.
func (id Identity) Issued(n Notice) bool {
	return len(id.Key) == ed25519.PublicKeySize && ed25519.Verify(id.Key, n.signed(id), n.Signature[:])
}

func (n Notice) signed(id Identity) []byte {
	be := binary.BigEndian
	b := be.AppendUint64(be.AppendUint64([]byte(noticeContext), id.Tag()), uint64(n.At.Milliseconds()))
	return be.AppendUint64(be.AppendUint32(b, n.Newest.Seq), uint64(n.Newest.Due.Milliseconds()))
}
