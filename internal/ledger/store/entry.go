package store

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
)

// Entry describes one saved segment. All of it is in the file's name, so a
// damaged file still says which number it used and which bytes it should hold.
type Entry struct {
	Seq uint32
	Due mesh.Time // in whole milliseconds

	id  string // a digest of the encoder's name for the segment
	sum string // a digest of everything that the segment's manifest depends on
}

const entryName = "%010d-%d-%32s-%32s.seg"

func (e Entry) name() string { return fmt.Sprintf(entryName, e.Seq, e.Due.Milliseconds(), e.id, e.sum) }

func parseName(name string) (e Entry, ok bool) {
	_, err := fmt.Sscanf(name, entryName, &e.Seq, (*int64)(&e.Due), &e.id, &e.sum)
	e.Due *= time.Millisecond
	return e, err == nil && e.name() == name
}

// digest returns 128 bits of the chunks' SHA-256, in hexadecimal.
func digest(chunks ...[]byte) string {
	h := sha256.New()
	for _, chunk := range chunks {
		h.Write(chunk)
	}
	return fmt.Sprintf("%x", h.Sum(nil)[:16])
}

// encode returns a file's contents: the number of layers in one byte, the
// length of each in four, then the layers.
func encode(layers [][]byte) [][]byte {
	head := []byte{byte(len(layers))}
	for _, l := range layers {
		head = binary.BigEndian.AppendUint32(head, uint32(len(l)))
	}
	return append([][]byte{head}, layers...)
}

// decode is the reverse of encode. The layers alias the data.
func decode(data []byte) (layers [][]byte, ok bool) {
	if len(data) == 0 || data[0] > stream.MaxLayers || len(data) < 1+4*int(data[0]) {
		return nil, false
	}
	rest := data[1+4*int(data[0]):]
	for j := range int(data[0]) {
		n := binary.BigEndian.Uint32(data[1+4*j:])
		if uint64(n) > uint64(len(rest)) {
			return nil, false
		}
		layers, rest = append(layers, rest[:n:n]), rest[n:]
	}
	return layers, len(rest) == 0
}
