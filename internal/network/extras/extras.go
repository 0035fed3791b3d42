// Package extras is the format of [stream.Heading.Extras]: what a manifest tells a player of its segment, besides how to check it.
//
// It is a list of fields, each a byte for its kind, and then its bytes behind their length. A reader passes over kinds that it does not know.
package extras

import "encoding/binary"

// The kinds of field.
const (
	kindLines = 1
	kindSound = 2 // one for each track
)

// Extras is what a manifest says. Each part is optional.
type Extras struct {
	// Lines is the shorter side of each layer's picture, as far as they have one.
	// It lets a viewer be offered a quality that it has never fetched.
	Lines []int
	// Sounds is empty unless the segment has a choice of sound.
	Sounds []Sound
}

// Encode returns the bytes for a manifest.
func (e Extras) Encode() (b []byte) {
	var lines []byte
	for _, n := range e.Lines {
		lines = binary.BigEndian.AppendUint16(lines, uint16(n))
	}
	if lines != nil {
		b = appendField(append(b, kindLines), lines)
	}
	for _, s := range e.Sounds {
		b = appendField(append(b, kindSound), s.encode())
	}
	return b
}

// Decode returns as much as can be read of a manifest's extras.
func Decode(b []byte) (e Extras) {
	for len(b) > 0 {
		field, rest, whole := cutField(b[1:])
		if !whole {
			break
		}
		if b[0] == kindLines {
			for e.Lines = nil; len(field) >= 2; field = field[2:] {
				e.Lines = append(e.Lines, int(binary.BigEndian.Uint16(field)))
			}
		} else if b[0] == kindSound && len(e.Sounds) <= MaxCommentaries {
			e.Sounds = append(e.Sounds, decodeSound(field))
		}
		b = rest
	}
	return e
}

func appendField(b, field []byte) []byte {
	return append(binary.AppendUvarint(b, uint64(len(field))), field...)
}

func cutField(b []byte) (field, rest []byte, whole bool) {
	n, size := binary.Uvarint(b)
	if size <= 0 || n > uint64(len(b)-size) {
		return nil, nil, false
	}
	return b[size:][:n], b[size:][n:], true
}
