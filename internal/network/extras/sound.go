package extras

import (
	"crypto/sha256"
	"encoding/binary"
	"strings"

	"layermesh/internal/core/stream"
)

// MaxCommentaries is how many sound tracks a segment may have besides the main one, and MaxSubtitles how many tracks of those.
const MaxCommentaries, MaxSubtitles = 4, 8

// Label is what viewers are told of a track.
type Label struct {
	Language string // a BCP 47 tag
	Name     string
}

// Sound describes one of a segment's sound tracks. The first is the main one, which is in the base and so has
// no size here. The others are commentaries, which travel outside the mesh, in [stream.Segment.Annex].
type Sound struct {
	Label
	Size   int // 0 for a commentary that the feed lacked during this segment
	digest [stream.DigestLen]byte
}

// Describe returns the description of a commentary's bytes.
func Describe(l Label, track []byte) Sound {
	s := Sound{Label: l, Size: len(track)}
	if sum := sha256.Sum256(track); s.Size > 0 {
		copy(s.digest[:], sum[:])
	}
	return s
}

// Is reports whether some bytes are the commentary that is described.
func (s Sound) Is(track []byte) bool { return s == Describe(s.Label, track) }

// Sounds returns a segment's tracks, or none unless it has a choice.
func Sounds(h stream.Heading) []Sound {
	if h.Format.Sliced { // its extras are a file's name
		return nil
	}
	return Decode(h.Extras).Sounds
}

// Commentaries returns all of those but the main one.
func Commentaries(h stream.Heading) []Sound {
	sounds := Sounds(h)
	return sounds[min(len(sounds), 1):]
}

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

// Assemble is [stream.Identity.Assemble] for a video that is followed by its commentaries.
func Assemble(id stream.Identity, manifest, video []byte) (stream.Segment, error) {
	seg, err := id.Assemble(manifest, video)
	if err != nil {
		return seg, err
	}
	for _, size := range seg.Sizes {
		video = video[size:]
	}
	for _, s := range Commentaries(seg.Heading) {
		if len(video) < s.Size || !s.Is(video[:s.Size]) {
			return stream.Segment{}, stream.ErrForged
		}
		seg.Annex, video = append(seg.Annex, video[:s.Size]), video[s.Size:]
	}
	return seg, nil
}

func (s Sound) encode() []byte {
	b := appendField(appendField(nil, []byte(s.Language)), []byte(s.Name))
	if s.Size == 0 {
		return b
	}
	return append(binary.AppendUvarint(b, uint64(s.Size)), s.digest[:]...)
}

func decodeSound(b []byte) Sound {
	language, b, _ := cutField(b)
	name, b, _ := cutField(b)
	s := Sound{Label: Label{string(language), string(name)}}
	if size, n := binary.Uvarint(b); size > 0 && size <= stream.MaxSegmentBytes && len(b) == n+len(s.digest) {
		s.Size = int(size)
		copy(s.digest[:], b[n:])
	}
	return s
}
