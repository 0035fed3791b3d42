package extras

import (
	"slices"
	"testing"
)

func TestAFieldOfAnUnknownKindIsPassedOver(t *testing.T) {
	lines := []int{432, 720, 1080}
	if got := Decode(append([]byte{99, 2, 1, 1}, Extras{Lines: lines}.Encode()...)); !slices.Equal(got.Lines, lines) {
		t.Errorf("got %+v", got)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(Extras{[]int{432, 720}, []Sound{Describe(Label{"en", "English"}, nil), Describe(Label{"ar", "العربية"}, []byte("sound"))}}.Encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		if e := Decode(b); !slices.Equal(Decode(e.Encode()).Lines, e.Lines) || !slices.Equal(Decode(e.Encode()).Sounds, e.Sounds) {
			t.Errorf("%+v is not read back", e)
		}
	})
}
