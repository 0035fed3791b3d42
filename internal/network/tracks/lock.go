package tracks

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"layermesh/internal/core/stream"
)

// The mesh must not open to anyone what the CDN has closed, and nothing that an encoder can see shows that a CDN is open: it may
// go by countries, or by tokens in its paths. So each file travels under a key that is made from its own last bytes. A viewer
// must fetch those from the CDN, as itself, and one who is refused there has only noise. See journal/as-is-streams.md.

// TailLen is how many of a file's last bytes make its key.
const TailLen = stream.TailLen

// Key locks and unlocks one file, with AES-128 in counter mode.
type Key [16]byte

// NewKey returns that of a file, given its name, its whole size, and bytes that end with its last [TailLen], or are all of it.
func NewKey(name string, size int, tail []byte) Key {
	h := sha256.New()
	fmt.Fprintf(h, "layermesh file\x00%s\x00%d\x00", name, size)
	h.Write(tail[max(len(tail)-TailLen, 0):])
	return Key(h.Sum(nil))
}

// XOR locks or unlocks, in place, some bytes that begin at an offset in the file.
func (k Key) XOR(data []byte, offset int) {
	block, _ := aes.NewCipher(k[:]) // it cannot fail for a key of this length
	var counter, passed [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[8:], uint64(offset/aes.BlockSize))
	keys := cipher.NewCTR(block, counter[:])
	keys.XORKeyStream(passed[:], passed[:offset%aes.BlockSize])
	keys.XORKeyStream(data, data)
}
