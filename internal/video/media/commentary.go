package media

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"layermesh/internal/core/stream"
	"layermesh/internal/network/extras"
)

const (
	// soundBox is the box in which an encoder hands over a commentary, at the end of the base. It holds a language and
	// a name, each ended by a zero, and then the track. One with no track labels the main sound.
	soundBox = "lmst"
	// mostNameLen is in bytes, since every viewer fetches the names with every segment.
	mostNameLen = 60
	// mostTrackLen allows for 512 kbit/s in the longest segment.
	mostTrackLen = 4 << 20
)

var languageTag = regexp.MustCompile(`^[a-z]{2,3}(-[A-Za-z0-9]{1,8}){0,3}$`)

// Label is what viewers are told of a sound track.
type Label struct{ Language, Name string }

// MainLabel is that of a main sound which has been given none.
var MainLabel = Label{"und", "Main"}

// CheckLabels says what, if anything, is wrong with those of a main sound and its commentaries.
func CheckLabels(labels []Label) error {
	if len(labels) > 1+extras.MaxCommentaries {
		return fmt.Errorf("there are %d commentaries; the most is %d", len(labels)-1, extras.MaxCommentaries)
	}
	for i, l := range labels {
		switch {
		case !languageTag.MatchString(l.Language):
			return fmt.Errorf("%.40q is not a language's code; write one like es, cym or pt-BR", l.Language)
		case strings.TrimSpace(l.Name) == "" || len(l.Name) > mostNameLen || !utf8.ValidString(l.Name) || strings.ContainsFunc(l.Name, unicode.IsControl):
			return fmt.Errorf("%.80q cannot name a sound track; use one line of 1 to %d bytes, in UTF-8", l.Name, mostNameLen)
		case slices.ContainsFunc(labels[:i], func(other Label) bool { return other.Name == l.Name }):
			return fmt.Errorf("two sound tracks are named %q; give each a name of its own", l.Name)
		}
	}
	return nil
}

// Append adds a commentary to a base that is on its way to the origin. With no track, it labels the main sound.
func (l Label) Append(base, track []byte) []byte {
	body := slices.Concat([]byte(l.Language+"\x00"+l.Name+"\x00"), track)
	return slices.Concat(base, binary.BigEndian.AppendUint32(nil, uint32(boxHeadLen+len(body))), []byte(soundBox), body)
}

// SplitSounds takes out of a base what [Label.Append] has put in. The sounds begin with the main one, and the tracks with the first commentary.
// Both are empty unless there is a commentary. A base that is not video is left as it is.
func SplitSounds(base []byte) (rest []byte, sounds []extras.Sound, tracks [][]byte, err error) {
	if !bytes.Contains(base, []byte(soundBox)) || !IsVideo([][]byte{base}) {
		return base, nil, nil, nil
	}
	labels, left := []Label{MainLabel}, base
	for len(left) >= boxHeadLen {
		size := int64(binary.BigEndian.Uint32(left))
		if size < boxHeadLen || size > int64(len(left)) {
			break
		}
		box := left[:size]
		if left = left[size:]; string(box[4:boxHeadLen]) != soundBox {
			rest = append(rest, box...)
			continue
		}
		language, body, _ := bytes.Cut(box[boxHeadLen:], []byte{0})
		name, track, _ := bytes.Cut(body, []byte{0})
		if label := (Label{string(language), string(name)}); len(track) == 0 {
			labels[0] = label
		} else {
			labels, tracks = append(labels, label), append(tracks, track)
		}
	}
	if rest, err = append(rest, left...), CheckLabels(labels); err != nil || len(tracks) == 0 {
		return rest, nil, nil, err
	}
	for i, track := range append([][]byte{nil}, tracks...) {
		if i > 0 && !canStandIn(rest, track) {
			return nil, nil, nil, fmt.Errorf("the commentary %q must be AAC of up to %d bytes, with the rate, start and length of the main sound", labels[i].Name, mostTrackLen)
		}
		sounds = append(sounds, extras.Describe(labels[i].Language, labels[i].Name, track))
	}
	return rest, sounds, tracks, nil
}

// canStandIn reports whether a player could change between a commentary and the main sound, and leave no gap.
func canStandIn(base, track []byte) bool {
	_, main, mainErr := choose([][]byte{base})
	_, other, err := choose([][]byte{dub(base, track)})
	_, unreadable := NewReader(bytes.NewReader(track)).Next()
	return mainErr == nil && err == nil && unreadable == nil && len(track) <= mostTrackLen &&
		other.Scale == main.Scale && other.Start == main.Start && len(other.Samples) == len(main.Samples)
}

// Dubbed is [Layers] with the n'th commentary as the sound, counting from 1, if the segment has it.
func Dubbed(s stream.Segment, count, n int) [][]byte {
	layers := Layers(s, count)
	if n > 0 && n <= len(s.Annex) && count > 0 {
		layers[0] = dub(layers[0], s.Annex[n-1])
	}
	return layers
}

// dub puts a track straight after the base's pictures, which is where its sound is looked for.
func dub(base, track []byte) []byte {
	after := bytes.NewReader(base)
	NewReader(after).Next() // a base that is not video stays so
	at := len(base) - after.Len()
	return slices.Concat(base[:at], track, base[at:])
}
