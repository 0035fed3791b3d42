package media_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"layermesh/internal/core/stream"
	"layermesh/internal/network/extras"
	"layermesh/internal/video/clip"
	"layermesh/internal/video/media"
	"layermesh/internal/video/media/mediatest"
)

var spanish = media.Label{Language: "es", Name: "Español"}

func TestCommentariesComeOutOfABaseAndLeaveItAsItWas(t *testing.T) {
	base := clip.Segment(0, clip.Ladder())[0]
	track, after := mediatest.Hush(t, base), media.Pad(nil, 20)
	rest, sounds, tracks, err := media.SplitSounds(append(spanish.Append(media.Label{Language: "en", Name: "English"}.Append(base, nil), track), after...))
	if err != nil || !bytes.Equal(rest, slices.Concat(base, after)) || len(tracks) != 1 || !bytes.Equal(tracks[0], track) {
		t.Fatalf("%d bytes and %d tracks; error %v", len(rest), len(tracks), err)
	}
	if !slices.Equal(extras.Names(sounds), []string{"English", "Español"}) || !sounds[1].Is(track) {
		t.Errorf("the manifest would say %+v", sounds)
	}
	t.Log("they add", len(extras.Extras{Sounds: sounds}.Encode()), "bytes to a manifest")
}

func TestACommentaryThatPlayersCouldNotUseIsRefused(t *testing.T) {
	base := clip.Segment(0, clip.Ladder())[0]
	track, five := mediatest.Hush(t, base), base
	for n := range 5 {
		five = media.Label{Language: "en", Name: fmt.Sprint(n)}.Append(five, track)
	}
	for name, c := range map[string]struct {
		base []byte
		want string
	}{
		"five":              {five, "the most is 4"},
		"one name twice":    {spanish.Append(spanish.Append(base, track), track), "two sound tracks are named"},
		"no language":       {media.Label{Language: `en",URI="x`, Name: "a"}.Append(base, track), "not a language's code"},
		"two lines":         {media.Label{Language: "en", Name: "a\n#EXT-X-ENDLIST"}.Append(base, track), "one line"},
		"a long name":       {media.Label{Language: "en", Name: strings.Repeat("é", 31)}.Append(base, track), "1 to 60 bytes"},
		"pictures":          {spanish.Append(base, base), "must be AAC"},
		"only padding":      {spanish.Append(base, media.Pad(nil, 20)), "must be AAC"},
		"another segment's": {spanish.Append(base, mediatest.Hush(t, clip.Segment(1, clip.Ladder())[0])), "start and length"},
	} {
		if _, _, _, err := media.SplitSounds(c.base); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func FuzzSplitSounds(f *testing.F) {
	base := tiny(f)[0]
	f.Add(spanish.Append(base, mediatest.Hush(f, base)))
	f.Fuzz(func(t *testing.T, base []byte) {
		rest, sounds, tracks, err := media.SplitSounds(base)
		if !bytes.Contains(base, []byte("lmst")) && (err != nil || !bytes.Equal(rest, base)) {
			t.Fatalf("a base with no commentary became %x; error %v", rest, err)
		}
		signed := extras.Extras{Lines: make([]int, stream.MaxLayers), Sounds: sounds}.Encode()
		for i, track := range tracks {
			if len(signed) > stream.MaxExtrasLen || !extras.Decode(signed).Sounds[i+1].Is(track) {
				t.Errorf("a manifest cannot vouch for commentary %d", i+1)
			}
		}
	})
}

func TestAnOpaqueBaseThatLooksLikeACommentaryIsLeftAsItIs(t *testing.T) {
	for _, base := range [][]byte{[]byte("\x00\x00\x00\x0clmstdata and more"), spanish.Append(media.Pad(nil, 20), nil), spanish.Append(nil, []byte("a score"))} {
		if rest, sounds, tracks, err := media.SplitSounds(base); err != nil || !bytes.Equal(rest, base) || sounds != nil || tracks != nil {
			t.Errorf("%q became %q; error %v", base, rest, err)
		}
	}
}
