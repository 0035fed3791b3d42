package extras

import (
	"slices"
	"testing"
)

func TestAFieldOfAnUnknownKindIsPassedOver(t *testing.T) {
	lines := []int{432, 720, 1080}
	if got := Decode(append([]byte{99, 2, 1, 1}, Extras{lines}.Encode()...)); !slices.Equal(got.Lines, lines) {
		t.Errorf("got %+v", got)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(Extras{[]int{432, 720}}.Encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		if e := Decode(b); !slices.Equal(Decode(e.Encode()).Lines, e.Lines) {
			t.Errorf("%+v is not read back", e)
		}
	})
}
