package wire

import (
	"math"
	"testing"

	"layermesh/internal/core/mesh"
)

func TestTheLargestExperienceFitsInAHello(t *testing.T) {
	sent := Hello{Drawn: Drawn{Base: math.MaxUint64, Upper: math.MaxUint64, Replayed: math.MaxUint64}, Experience: Experience{Number: 9, Kind: 255, Bytes: [Carriers]int64{1e15, 1e15, 1e15, 1e15}}}
	for _, d := range sent.Experience.times() {
		*d = 2 * LongestExperience
	}
	sent.Previous = sent.Experience // for which there is then no room
	var got Hello
	if err := got.Decode(mesh.Frame{Head: sent.Append(nil)}); err != nil || got.Experience.Watched[7] != LongestExperience || got.Experience.Bytes[ByCDN] != 1000*mostKilobytes {
		t.Errorf("got %+v (%v)", got.Experience, err)
	}
}

func FuzzExperience(f *testing.F) {
	f.Add((&Tally{Returns: []Return{{Experience: Experience{Number: 1, Span: 7e9, Dark: 1e9, Bytes: [Carriers]int64{3e6}}}, {Unreached: true}}}).Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		var got, again Tally
		if got.Decode(mesh.Frame{Head: data}) != nil {
			return
		} else if err := again.Decode(mesh.Frame{Head: got.Append(nil)}); err != nil {
			t.Fatal(err)
		}
		for i, r := range got.Returns {
			if r != again.Returns[i] || r.Experience.Span > LongestExperience {
				t.Fatalf("%+v became %+v", r, again.Returns[i])
			}
		}
	})
}
