package tracks

import (
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"golang.org/x/crypto/chacha20poly1305"

	"layermesh/internal/core/stream"
)

// The mesh must not open to anyone what the CDN has closed, and nothing that an encoder can see shows that a CDN is open: it may
// go by countries, or by tokens in its paths. So each file travels under a key that is made from its own last bytes and its ETag. A viewer
// must fetch those from the CDN, as itself. One who is refused there, or given another variant, has only noise. See journal/the-lock.md.
//
// The key is from HKDF-SHA-256 (RFC 5869). The file is cut into records, and each is sealed by ChaCha20-Poly1305 (RFC 8439) with its number for a nonce.

const (
	// A range is bought in whole records, and each gains a tag. At recordLen, either costs about 0.4% of a usual file.
	recordLen = 4096
	sealedLen = recordLen + chacha20poly1305.Overhead
)

// File is one of a CDN's, as a viewer is given it.
type File struct {
	Name, ETag string
	Size       int
}

// Key locks and unlocks one file.
type Key struct{ aead cipher.AEAD }

// Key returns the file's, given its tail.
func (f File) Key(tail []byte) Key {
	// Neither can fail for a key of this length.
	key, _ := hkdf.Key(sha256.New, tail, nil, fmt.Sprintf("layermesh file\x00%s\x00%s\x00%d", f.Name, f.ETag, f.Size), chacha20poly1305.KeySize)
	aead, _ := chacha20poly1305.New(key)
	return Key{aead}
}

// Lock returns all of the file as it travels, and the extras of its manifest, given where its tail begins.
func (f File) Lock(plain []byte, tailAt int) (locked []byte, extras string) {
	locked = f.Key(plain[tailAt:]).Seal(plain, 0)
	return locked, stream.FileExtras(f.Name, len(locked)-tailAt-tailAt/recordLen*chacha20poly1305.Overhead)
}

// Seal locks some whole records, given the offset of the first in the file.
func (k Key) Seal(plain []byte, offset int) []byte {
	locked := make([]byte, 0, (len(plain)/recordLen+1)*sealedLen)
	nonce := make([]byte, chacha20poly1305.NonceSize)
	for at := 0; at < len(plain); at += recordLen {
		binary.BigEndian.PutUint64(nonce[4:], uint64((offset+at)/recordLen))
		locked = k.aead.Seal(locked, nonce, plain[at:min(at+recordLen, len(plain))], nil)
	}
	return locked
}

// Open unlocks a whole file.
func (k Key) Open(locked []byte) (plain []byte, err error) {
	plain = make([]byte, 0, len(locked))
	nonce := make([]byte, chacha20poly1305.NonceSize)
	for at := 0; at < len(locked) && err == nil; at += sealedLen {
		binary.BigEndian.PutUint64(nonce[4:], uint64(at/sealedLen))
		plain, err = k.aead.Open(plain, nonce, locked[at:min(at+sealedLen, len(locked))], nil)
	}
	return plain, err
}

// PlainOffset returns where in a file one of its locked bytes is from.
func PlainOffset(locked int) int {
	return locked/sealedLen*recordLen + min(locked%sealedLen, recordLen)
}

// Records returns the bytes of a file from which a range of its locked ones is made, and how many come before that range once they are sealed.
func Records(from, to, lockedSize int) (plainFrom, plainTo, spare int) {
	records := (to + sealedLen - 1) / sealedLen
	return from / sealedLen * recordLen, min(records*sealedLen, lockedSize) - records*chacha20poly1305.Overhead, from % sealedLen
}
