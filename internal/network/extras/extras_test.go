package extras

import (
	"reflect"
	"slices"
	"testing"
)

var sounds = []Sound{Describe("en", "English", nil), Describe("es-MX", "Español", []byte("gol")), Describe("en", "es", []byte("goal"))}

func TestAFieldOfAnUnknownKindIsPassedOver(t *testing.T) {
	lines := []int{432, 720, 1080}
	if got := Decode(append([]byte{99, 2, 1, 1}, Extras{Lines: lines}.Encode()...)); !slices.Equal(got.Lines, lines) {
		t.Errorf("got %+v", got)
	}
}

func TestOnlyItsOwnBytesPassForACommentary(t *testing.T) {
	got := Decode(Extras{Sounds: sounds}.Encode()).Sounds
	if !slices.Equal(got, sounds) || !got[1].Is([]byte("gol")) || got[1].Is([]byte("gul")) || got[1].Is([]byte("goal")) || got[0].Is(nil) {
		t.Errorf("got %+v", got)
	}
}

func TestATrackIsFoundByItsNameAndThenByItsLanguage(t *testing.T) {
	for choice, want := range map[string]int{"Español": 1, "es-MX": 1, "es": 2, "en": 0, "fr": -1, "": -1} {
		if got := Find(sounds, choice); got != want {
			t.Errorf("%q found %d, want %d", choice, got, want)
		}
	}
	if got := Find(sounds[:2], "es"); got != 1 {
		t.Errorf("a language with no region found %d", got)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(Extras{[]int{432, 720}, sounds}.Encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		if e := Decode(b); !reflect.DeepEqual(Decode(e.Encode()), e) || len(e.Sounds) > 1+MaxCommentaries {
			t.Errorf("%+v is not read back", e)
		}
	})
}
