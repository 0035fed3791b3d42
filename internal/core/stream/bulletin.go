package stream

import (
	"crypto/ed25519"
	"encoding/binary"
)

const bulletinContext = "layermesh bulletin\x00"

// MaxBulletinLen bounds a bulletin's body. Every viewer is sent each version.
const MaxBulletinLen = 8 << 10

// Topic says what a bulletin is about. A node passes on the newest of each, whether or not it can read it.
type Topic uint8

// The topics.
const (
	Servers   Topic = iota // the members, trackers and relays
	Programme              // what is on, and when
	Allowance              // what viewers may take from the CDN
	Marks                  // the dates of breaks that began before the latest discontinuity
	Tracks                 // for whom a stream that is carried as it is uses the mesh
	Topics    = 8          // how many a node keeps
)

// Bulletin is a short document that the broadcaster signs, and replaces when it changes.
type Bulletin struct {
	Topic Topic
	// Version rises with each change. It is the origin's time in milliseconds, so that it does so after a lost disk too.
	Version   uint64
	Body      []byte
	Signature [ed25519.SignatureSize]byte
}

// Sign returns the bulletin, signed for the broadcast with the given key and name.
func (b Bulletin) Sign(key ed25519.PrivateKey, name string) Bulletin {
	copy(b.Signature[:], ed25519.Sign(key, b.signed(Identity{key.Public().(ed25519.PublicKey), name})))
	return b
}

// Posted reports whether a bulletin is the broadcaster's own, and of this broadcast.
func (id Identity) Posted(b Bulletin) bool {
	return len(id.Key) == ed25519.PublicKeySize && b.Topic < Topics && len(b.Body) <= MaxBulletinLen && ed25519.Verify(id.Key, b.signed(id), b.Signature[:])
}

func (b Bulletin) signed(id Identity) []byte {
	be := binary.BigEndian
	return append(be.AppendUint64(append(be.AppendUint64([]byte(bulletinContext), id.Tag()), byte(b.Topic)), b.Version), b.Body...)
}
