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
	"layermesh/internal/video/timed"
)

const (
	// soundBox is that in which an encoder hands over a commentary, at the end of the base. It holds a language and
	// a name, each ended by a zero, and then the track, if the feed had it. The first only labels the main sound.
	soundBox = "lmst"
	// MostNameLen is in bytes, since every viewer fetches the names with every segment.
	MostNameLen = 60
)

var languageTag = regexp.MustCompile(`^[a-z]{2,3}(-[A-Za-z0-9]{1,8}){0,3}$`)

// CheckLabel says what, if anything, is wrong with that of a track which follows some others.
func CheckLabel(l extras.Label, before []extras.Label) error {
	switch {
	case !languageTag.MatchString(l.Language):
		return fmt.Errorf("%.40q is not a language's code; write one like es, cy or pt-BR", l.Language)
	case strings.TrimSpace(l.Name) == "" || len(l.Name) > MostNameLen || !utf8.ValidString(l.Name) || strings.ContainsFunc(l.Name, unicode.IsControl):
		return fmt.Errorf("%.80q cannot name a track; use one line of 1 to %d bytes, in UTF-8", l.Name, MostNameLen)
	case slices.ContainsFunc(before, func(other extras.Label) bool { return other.Name == l.Name }):
		return fmt.Errorf("two tracks are named %q; give each a name of its own", l.Name)
	}
	return nil
}

// appendBox adds one whose body begins with a label.
func appendBox(base []byte, kind string, l extras.Label, rest []byte) []byte {
	body := slices.Concat([]byte(l.Language+"\x00"+l.Name+"\x00"), rest)
	return slices.Concat(base, binary.BigEndian.AppendUint32(nil, uint32(boxHeadLen+len(body))), []byte(kind), body)
}

func cutLabel(body []byte) (_ extras.Label, rest []byte) {
	language, body, _ := bytes.Cut(body, []byte{0})
	name, rest, _ := bytes.Cut(body, []byte{0})
	return extras.Label{Language: string(language), Name: string(name)}, rest
}

// AppendSound adds the next sound track to a base that is on its way to the origin.
func AppendSound(base []byte, l extras.Label, track []byte) []byte {
	return appendBox(base, soundBox, l, track)
}

// SplitSounds takes out of a base what [AppendSound] has put in. The sounds begin with the main one, and the
// tracks with the first commentary. Both are empty unless there is a commentary. A base that is not video is left as it is.
func SplitSounds(base []byte) (rest []byte, sounds []extras.Sound, tracks [][]byte, err error) {
	if !bytes.Contains(base, []byte(soundBox)) || !IsVideo([][]byte{base}) {
		return base, nil, nil, nil
	}
	var labels []extras.Label
	left := base
	for kind, body := range timed.Boxes(base) {
		box := left[:boxHeadLen+len(body)]
		if left = left[len(box):]; kind != soundBox {
			rest = append(rest, box...)
			continue
		}
		label, track := cutLabel(body)
		if err := checkSound(base, labels, label, track); err != nil {
			return nil, nil, nil, err
		}
		labels, sounds, tracks = append(labels, label), append(sounds, extras.Describe(label, track)), append(tracks, track)
	}
	if rest = append(rest, left...); len(sounds) < 2 {
		return rest, nil, nil, nil
	}
	return rest, sounds, tracks[1:], nil
}

func checkSound(base []byte, before []extras.Label, l extras.Label, track []byte) error {
	switch {
	case len(before) > extras.MaxCommentaries:
		return fmt.Errorf("it has over %d commentaries", extras.MaxCommentaries)
	case len(track) == 0:
	case len(before) == 0:
		return fmt.Errorf("its first %s box must have only the label of the main sound", soundBox)
	case !canStandIn(base, track):
		return fmt.Errorf("the commentary %.80q must be AAC, with the rate, start and length of the main sound", l.Name)
	}
	return CheckLabel(l, before)
}

// canStandIn reports whether a player could change between a commentary and the main sound, and leave no gap.
func canStandIn(base, track []byte) bool {
	_, main, mainErr := choose([][]byte{base})
	_, other, err := choose([][]byte{dub(base, track)})
	_, unreadable := NewReader(bytes.NewReader(track)).Next()
	return mainErr == nil && err == nil && unreadable == nil &&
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
