package script

import (
	"testing"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
)

// A message that does not decode only gets its sender banned, so a story of those would test little.
func TestAStoryHasEveryKindOfMessageAndManyOfEachDecode(t *testing.T) {
	h := Fuzzer{Scene: NewScene(t), Show: Final(), Site: 7, rest: Noise(0, 1_000_000)}
	said, read := map[wire.Kind]int{}, map[wire.Kind]int{}
	for len(h.rest) > 0 {
		f := mesh.Frame{Head: h.message(Ann).Append(nil)}
		said[wire.KindOf(f)]++
		if _, err := Decode(f); err == nil {
			read[wire.KindOf(f)]++
		}
	}
	for kind := wire.KindAdvert; !wire.Unknown(mesh.Frame{Head: kind.Append(nil)}); kind++ {
		if kind != wire.KindPiggyback && 3*read[kind] <= said[kind] {
			t.Errorf("of %d messages of kind %d, %d decode", said[kind], kind, read[kind])
		}
	}
}
