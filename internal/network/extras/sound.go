package extras

import (
	"crypto/sha256"
	"encoding/binary"
	"strings"
)

const (
	// MaxCommentaries is how many sound tracks a segment may have besides the main one.
	MaxCommentaries = 4

	digestLen = 16 // as for a block
	sizeLen   = 4
)

// Sound describes one of a segment's sound tracks. The first is the main one, which is in the base and so has
// no size here. The others are commentaries, which travel outside the mesh, in [stream.Segment.Annex].
type Sound struct {
	Language string // a BCP 47 tag
	Name     string // as the operator typed it
	Size     int
	digest   [digestLen]byte
}

// Describe returns the description of a commentary's bytes.
func Describe(language, name string, track []byte) Sound {
	s := Sound{Language: language, Name: name, Size: len(track)}
	if sum := sha256.Sum256(track); s.Size > 0 {
		copy(s.digest[:], sum[:])
	}
	return s
}

// Is reports whether some bytes are the commentary that is described.
func (s Sound) Is(track []byte) bool { return s.Size > 0 && s == Describe(s.Language, s.Name, track) }

// Find returns the track with a name or, failing that, the first in that language, or else -1. "es" finds "es-MX" too.
func Find(sounds []Sound, choice string) int {
	found := -1
	for i, s := range sounds {
		general, _, _ := strings.Cut(s.Language, "-")
		if s.Name == choice {
			return i
		} else if found < 0 && (s.Language == choice || general == choice) {
			found = i
		}
	}
	return found
}

// Names returns those of some tracks.
func Names(sounds []Sound) (names []string) {
	for _, s := range sounds {
		names = append(names, s.Name)
	}
	return names
}

func (s Sound) encode() []byte {
	b := appendField(appendField(nil, []byte(s.Language)), []byte(s.Name))
	if s.Size == 0 {
		return b
	}
	return append(binary.BigEndian.AppendUint32(b, uint32(s.Size)), s.digest[:]...)
}

func decodeSound(b []byte) Sound {
	language, b, _ := cutField(b)
	name, b, _ := cutField(b)
	s := Sound{Language: string(language), Name: string(name)}
	// A first byte of 0 keeps the size under 16 MiB.
	if len(b) == sizeLen+digestLen && b[0] == 0 && binary.BigEndian.Uint32(b) > 0 {
		s.Size, s.digest = int(binary.BigEndian.Uint32(b)), [digestLen]byte(b[sizeLen:])
	}
	return s
}
